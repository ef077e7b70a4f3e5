#!/usr/bin/env python3
"""Two of five nodes, which are the majority of one shard, are cut off from the other three. On
the controller's side a user is dropped, a password is reset and a grant is withdrawn; each
command succeeds. All three credentials still append and read on the other side, for as long as
the cut lasts.

--control: no link is cut.
"""

import time
import uuid

from known_support import log_message, run_scenario

DURATION_S = 100
USER_NAMES = ["dropped", "old-password", "withdrawn"]


def run_test(cluster, is_control):
    cluster.create_topic("payments", 5)
    cluster.wait_until_healthy()
    tokens = {
        name: cluster.run_json(
            "user", "create", name, "--role", "service", "--read", "payments", "--write", "payments"
        )["token"]
        for name in USER_NAMES
    }
    voters, metadata = (
        set(cluster.get_status()["controller_replicas"]),
        cluster.get_metadata("payments"),
    )
    partition, minority = next(
        (index, [leader, follower])
        for index, leader in metadata["leaders"].items()
        for follower in metadata["replicas"][index]
        if follower != leader and 2 * len(voters - {leader, follower}) > len(voters)
    )
    majority = [i for i in cluster.node_ids if i not in minority]
    log_message(f"controller voters {voters}, minority {minority}, partition {partition}")
    time.sleep(2)
    if not is_control:
        cluster.cut_links(minority, majority)
        time.sleep(4)
    cluster.run_json("user", "drop", "dropped", node_ids=majority)
    cluster.run_json("user", "reset-password", "old-password", node_ids=majority)
    cluster.run_json("user", "alter", "withdrawn", "--read", "", "--write", "", node_ids=majority)
    revocation_time, last_success_s, append_count = time.monotonic(), {}, 0
    path = f"/v1/topics/payments/partitions/{partition}/records"
    time.sleep(2)
    while (elapsed_s := time.monotonic() - revocation_time) < (15 if is_control else DURATION_S):
        for name, token in tokens.items():
            headers = {"Idempotency-Key": uuid.uuid4().hex}
            append_status = cluster.send_http(
                minority[0], "POST", path, {"records": [{"value": name}]}, headers, token
            )[0]
            read_status = cluster.send_http(minority[0], "GET", path, token=token)[0]
            append_count += append_status in (200, 201)
            if append_status in (200, 201) or read_status == 200:
                last_success_s[name] = round(elapsed_s)
        time.sleep(2)
    try:
        connection = cluster.open_kafka(minority[0], tokens["dropped"])
        log_message(
            "new Kafka connection of the dropped user fetched",
            len(connection.fetch("payments", partition, 0)["records"]),
            "records",
        )
    except OSError as error:
        log_message("new Kafka connection of the dropped user:", error)
    for node_id in cluster.node_ids:
        cluster.flush_rules(node_id)
    stored_count = len(cluster.read_values("payments", partition))
    return bool(last_success_s), (
        f"seconds from the revocation to the last successful append or read: {last_success_s}; "
        f"{append_count} appends acknowledged, {stored_count} stored"
    )


run_scenario(
    run_test,
    storage_count=5,
    is_secure=True,
    use_namespaces=True,
    settings=["initial_shard_count=5"],
)
