#!/usr/bin/env python3
"""`forklog group list` and ListGroups succeed without the groups whose shard has no leader.

--fault=kill (default): SIGKILL of one node of three, while both clients list in a loop.
--fault=term: SIGTERM and restart of one node. --fault=majority: SIGKILL of two nodes. --control:
no fault.
"""

import signal
import threading
import time

from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition

from clients_harness import get_option, run_cluster, run_main

GROUP_COUNT = 60


def check_listings(is_control):
    fault = None if is_control else get_option("fault", "kill")
    with run_cluster() as cluster:
        cluster.create_topic("shipments", 1)
        admin = cluster.get_admin_client()
        for index in range(GROUP_COUNT):
            offsets = ConsumerGroupTopicPartitions(
                f"group-{index}", [TopicPartition("shipments", 0, 0)]
            )
            (future,) = admin.alter_consumer_group_offsets([offsets]).values()
            assert not future.result(30).topic_partitions[0].error

        def count_with_command():
            result = cluster.run_command("group", "list", "--timeout", "5s", check=False)
            return None if isinstance(result, str) else len(result)

        def count_with_librdkafka():
            try:
                result = admin.list_consumer_groups(request_timeout=5).result()
            except Exception:
                return None
            return None if result.errors else len({group.group_id for group in result.valid})

        counters = {"forklog group list": count_with_command, "librdkafka": count_with_librdkafka}
        assert [count() for count in counters.values()] == [GROUP_COUNT] * 2
        counts, stop_event = {name: [] for name in counters}, threading.Event()

        def list_repeatedly(name):
            while not stop_event.wait(0.01):
                counts[name].append(counters[name]())

        threads = [threading.Thread(target=list_repeatedly, args=(name,)) for name in counters]
        for thread in threads:
            thread.start()
        if fault == "majority":
            cluster.stop_node(2)
            cluster.stop_node(3)
            time.sleep(20)
        else:
            for node_id in cluster.nodes:
                if fault:
                    cluster.stop_node(
                        node_id, signal.SIGKILL if fault == "kill" else signal.SIGTERM
                    )
                time.sleep(4)
                if fault:
                    cluster.restart_nodes(node_id)
                time.sleep(6)
        stop_event.set()
        summaries, has_bug = [], False
        for thread, (name, values) in zip(threads, counts.items(), strict=False):
            thread.join()
            short_counts = [count for count in values if count is not None and count < GROUP_COUNT]
            has_bug |= bool(short_counts)
            summaries.append(
                f"{name}: {len(short_counts)} of {len(values)} listings succeeded with fewer than "
                f"{GROUP_COUNT} groups (minimum {min(short_counts, default=GROUP_COUNT)}), "
                f"{values.count(None)} failed"
            )
        return has_bug, "; ".join(summaries)


run_main(check_listings)
