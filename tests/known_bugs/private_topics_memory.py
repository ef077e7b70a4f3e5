#!/usr/bin/env python3
"""An agent's empty private topics with many partitions take gigabytes on each controller leader.

A branch's credential creates 1,000 private topics (the documented limit) of 100,000 partitions (the
documented limit), and appends nothing. The watchdog stands in for the kernel's out-of-memory
killer: it ends a node above 4 times memory_limit_mb. `--small` creates 200 topics, which stays
below the watchdog, and shows that other users' forks are refused. `--control` gives each topic
10 partitions.
"""

import sys
import time

from kafka.protocol.admin import CreateTopicsRequest

from stress_support import IS_CONTROL, Cluster, ProductionProbe, run_main

MEMORY_LIMIT_MB = 512
TOPIC_COUNT = 200 if "--small" in sys.argv else 999
PARTITION_COUNT = 10 if IS_CONTROL else 100_000


def main():
    with Cluster(
        f"memory_limit_mb={MEMORY_LIMIT_MB}", is_secure=True, max_rss_mb=4 * MEMORY_LIMIT_MB
    ) as cluster:
        cluster.run_cli("topic", "create", "shipments", "--partitions", "6")
        probe = ProductionProbe(cluster, "shipments", 6)
        token = cluster.create_user("planner", "--role", "agent", "--read", "shipments")["token"]
        status, branch = cluster.call_http(
            "POST", "/v1/branches", {"name": "storm", "topics": ["shipments"]}, token
        )
        assert status == 201, branch
        branch_token = branch.get("credential", branch)["token"]
        topic_type = CreateTopicsRequest.CreatableTopic
        topics = [
            topic_type(
                name=f"scratch-{index}",
                num_partitions=PARTITION_COUNT,
                replication_factor=-1,
                assignments=[],
                configs=[],
            )
            for index in range(TOPIC_COUNT)
        ]
        response = cluster.connect_kafka(0, branch_token).call(
            CreateTopicsRequest(version=5, topics=topics, timeout_ms=30_000)
        )
        print(
            "created:",
            sum(topic.error_code == 0 for topic in response.topics),
            "resident MB:",
            cluster.get_rss_mb(),
        )

        # Any drop, expiry or retention pass rebuilds the pin table.
        cluster.call_http("POST", "/v1/forks", {"name": "other", "parent": "shipments"}, token)
        print(
            "drop of another fork:", cluster.call_http("DELETE", "/v1/forks/other", token=token)[0]
        )
        start = time.monotonic()
        while time.monotonic() - start < 40:
            time.sleep(1)
            # A supervisor restarts the nodes. The agent sends nothing more.
            for node_id in cluster.list_dead_nodes():
                node = cluster.nodes[node_id - 1]
                cause = (
                    f"passed {cluster.max_rss_mb} MB"
                    if (node_id, node["pid"]) in cluster.killed_ids
                    else cluster.read_log(node_id)[-200:]
                )
                print(
                    f"{time.monotonic() - start:4.0f} s: node {node_id} restarts; it had "
                    f"ended: {cause.strip()}"
                )
                time.sleep(1)  # The killed process still holds its ports while its memory is freed.
                cluster.restart_node(node)
        probe.stop(2)
        print(
            "an administrator's new fork:",
            cluster.call_http(
                "POST", "/v1/forks", {"name": "late", "parent": "shipments"}, node_index=2
            )[0],
        )
        print("production appends:", probe.summarize(start))
        is_bug = max(cluster.peaks.values()) > MEMORY_LIMIT_MB
        return (
            is_bug,
            f"peak resident MB {cluster.peaks} with memory_limit_mb={MEMORY_LIMIT_MB}; "
            f"{len(cluster.killed_ids)} kills in 40 s",
        )


run_main(main)
