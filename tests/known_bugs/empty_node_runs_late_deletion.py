#!/usr/bin/env python3
"""A node that has no cluster map yet sends catalog commands without the guard against late
requests.

Node 2 restarts with an empty `data_dir` while its peer packets are dropped. aiokafka's
DeleteTopics waits on node 2, and the client gives up after 0.5 s. The retry on another node
succeeds, the name is created again, and 100 records are acknowledged. Node 2's link returns,
limited to 100 kB/s for 2.5 s, so the map of 1,000 topics arrives later than the controller's
report. The first request then deletes the new log.

--fork: the name is a fork instead of a production topic.
--control: node 2 keeps its `data_dir`.

Needs root, `unshare`, `ip`, `nft` and `setpriv`.
"""

import asyncio
import logging
import os
import shutil
import signal
import subprocess
import sys
import time

from aiokafka.admin import AIOKafkaAdminClient
from confluent_kafka.admin import AdminClient, NewTopic

from store_harness import IS_CONTROL, Cluster, HarnessError, log_message, run_scenario, wait_until

KIND = "fork" if "--fork" in sys.argv else "topic"
TRIAL_COUNT, TOPIC_COUNT, GROUP_ID = 5, 1000, 4242


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def replace_packet_filter(output_rules="", input_rule=""):
    run_nft(f"""add table ip node_link
    delete table ip node_link
    table ip node_link {{
        chain output {{
            type filter hook output priority 0;
            {output_rules}
        }}
        chain input {{
            type filter hook input priority 0;
            {input_rule}
        }}
    }}""")


async def create_admin_client(node):
    """The client takes the node that answers its Metadata request for the controller."""
    admin = AIOKafkaAdminClient(
        bootstrap_servers=node.kafka_address, client_id="first-request", request_timeout_ms=500
    )
    await admin.start()
    return admin


async def send_deletion(admin, name):
    try:
        outcome = (await admin.delete_topics([name])).topic_error_codes
    except Exception as error:
        outcome = repr(error)
    await admin.close()
    return outcome


def run_test(directory, cleanup):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    cluster = Cluster(directory / "cluster", {"initial_shard_count": 1, "memory_limit_mb": 256})
    cleanup.callback(cluster.stop_nodes)
    node, other_node, loop = cluster.nodes[2], cluster.nodes[1], asyncio.new_event_loop()
    # The packet filter recognizes node 2's sockets by their group ID.
    node.command_prefix = ["setpriv", f"--regid={GROUP_ID}", "--clear-groups"]
    ports = {
        node_id: member.peer_address.split(":")[1] for node_id, member in cluster.nodes.items()
    }
    outbound_match = f"meta skgid {GROUP_ID} tcp dport {{ {ports[1]}, {ports[3]} }}"
    cluster.start_nodes()
    cluster.wait_until_healthy()
    setup_client = AdminClient({"bootstrap.servers": other_node.kafka_address, "log_level": 0})
    topics = [
        NewTopic(f"logistics.warehouse-{index}.sensors.temperature.readings.v1", 1)
        for index in range(TOPIC_COUNT)
    ]
    for future in setup_client.create_topics([NewTopic("shipments", 1), *topics]).values():
        future.result()

    def run_command(*arguments):
        return cluster.run_command(*arguments, bootstrap_servers=other_node.kafka_address)

    def create_log(name):
        run_command(
            KIND,
            "create",
            name,
            *(["--partitions", 1] if KIND == "topic" else ["--parent", "shipments"]),
        )

    for trial_index in range(TRIAL_COUNT):
        name = f"log-{trial_index}"
        path = f"/v1/topics/{name}/partitions/0/records"
        create_log(name)
        admin = loop.run_until_complete(create_admin_client(node))
        node.stop_process(signal.SIGTERM)
        replace_packet_filter(
            f"tcp dport {ports[2]} meta mark set 1; {outbound_match} meta mark set 1",
            "meta mark 1 drop",
        )
        if not IS_CONTROL:
            shutil.rmtree(node.data_directory)
        time.sleep(1.1)
        node.start_process()
        wait_until(
            lambda: node.send_request("GET", "/healthz")[0] == 200, "/healthz", interval_s=0.02
        )
        start_time = time.monotonic()
        time.sleep(0.1)
        outcome = loop.run_until_complete(send_deletion(admin, name))
        run_command(KIND, "drop", name)
        create_log(name)
        status, response = other_node.send_request(
            "POST", path, {"records": [{"value": "new"}] * 100, "expected_offset": 0}
        )
        if status != 200 or "Time" not in str(outcome):
            raise HarnessError(
                f"the first request ended with {outcome}; the append has the status "
                f"{status}: {response}"
            )
        time.sleep(max(0, start_time + 1.2 - time.monotonic()))
        replace_packet_filter(
            f"{outbound_match} ct mark set 1",
            "ct mark 1 ct direction reply limit rate over 100 kbytes/second drop",
        )
        time.sleep(2.5)
        replace_packet_filter()
        wait_until(node.is_ready, "node 2")
        status, response = other_node.send_request("GET", f"{path}?limit=1000")
        log_message(
            f"trial {trial_index}: the first request: {outcome}; the read:",
            status,
            len(response["records"]) if status == 200 else response,
        )
        if status == 404:
            print(*run_command("audit").splitlines()[-4:], sep="\n")
            return (
                True,
                f"in trial {trial_index}, the recreated {KIND} and its 100 acknowledged "
                "records are gone",
            )
        if status != 200 or len(response["records"]) != 100:
            raise HarnessError("the read has an unexpected result")
        cluster.wait_until_healthy()
    return False, f"in {TRIAL_COUNT} trials, the recreated {KIND} kept its 100 records"


if os.environ.get("PARENT_NAMESPACE", os.readlink("/proc/self/ns/net")) == os.readlink(
    "/proc/self/ns/net"
):
    variables = os.environ | {"PARENT_NAMESPACE": os.readlink("/proc/self/ns/net")}
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], variables)
logging.disable()
run_scenario(run_test)
