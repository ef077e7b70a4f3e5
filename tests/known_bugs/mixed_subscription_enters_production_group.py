#!/usr/bin/env python3
"""The controller has lost its majority, while a shard still has one. A test consumer with
production's group ID subscribes to a topic and a fork. It must be refused, but it enters
production's group. It then takes partitions from the production consumer that starts later, and
a second one with that consumer's instance ID fences it.

--control: the controller is up.
"""

import struct
import threading
import time

from confluent_kafka import Consumer

from known_support import encode_array, encode_bytes, encode_string, log_message, run_scenario

PARTITION_COUNT = 10


def join_group(connection, group, instance_id, member_id=""):
    subscription = (
        struct.pack(">h", 0)
        + encode_array(map(encode_string, ["orders", "what-if"]))
        + encode_bytes(b"")
    )
    reply = connection.call(
        11,
        5,
        encode_string(group)
        + struct.pack(">ii", 30_000, 10_000)
        + encode_string(member_id)
        + encode_string(instance_id)
        + encode_string("consumer")
        + encode_array([encode_string("range") + encode_bytes(subscription)]),
    )
    _, error, generation = reply.read("ihi")
    _, _, member_id = (reply.read_string() for _ in range(3))
    members = reply.read_array(
        lambda: (reply.read_string(), reply.read_string(), reply.read_bytes())
    )
    return {
        "error": error,
        "generation": generation,
        "member_id": member_id,
        "members": [member[1] for member in members],
    }


def run_test(cluster, is_control):
    cluster.create_topic("orders", PARTITION_COUNT)
    cluster.run_json("fork", "create", "what-if", "--parent", "orders")
    cluster.wait_until_healthy()
    status = cluster.get_status()
    voters = set(status["controller_replicas"])
    survivors = next(
        [a, b]
        for shard in status["shards"]
        for a in shard["replicas"]
        for b in shard["replicas"]
        if a < b and 2 * len(voters & {a, b}) < len(voters)
    )
    for node_id in [] if is_control else set(cluster.node_ids) - set(survivors):
        cluster.stop_node(node_id)
    time.sleep(5)
    connection = cluster.open_kafka(survivors[0])
    group, node_id = next(
        (f"billing-{index}", result["node_id"])
        for index in range(100)
        if (result := connection.find_coordinator(f"billing-{index}"))["node_id"] in survivors
    )
    connection = cluster.open_kafka(node_id, client_id="what-if-test", timeout_s=40)
    first_join = join_group(connection, group, "test-0")
    log_message("JoinGroup of the mixed subscription:", first_join)

    errors = []
    consumer = Consumer(
        cluster.get_librdkafka_config(survivors)
        | {"group.id": group, "group.instance.id": "billing-0", "error_cb": errors.append}
    )
    consumer.subscribe(["orders"])

    def poll_consumer(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            if (message := consumer.poll(0.2)) is not None and message.error():
                errors.append(message.error())

    poll_consumer(4)
    second_join = join_group(
        connection, group, "test-0", first_join["member_id"] if first_join["error"] == 0 else ""
    )
    log_message("its next JoinGroup:", second_join)
    third_join = {}
    threading.Thread(
        target=lambda: third_join.update(
            join_group(cluster.open_kafka(node_id, timeout_s=40), group, "billing-0")
        ),
        daemon=True,
    ).start()
    poll_consumer(15)
    is_fenced = any("fenced" in error.str().lower() for error in errors)
    return first_join["error"] == 0 or is_fenced, (
        f"the mixed JoinGroup got error code {first_join['error']}; instances in its "
        f"generation: {second_join['members']}; production was fenced: {is_fenced}"
    )


run_scenario(run_test, storage_count=5, settings=["initial_shard_count=5"])
