#!/usr/bin/env python3
"""Smaller differences from docs/security.md, docs/branches.md and docs/http-api.md, in plain use.

Arguments select checks by name; the default is all. --control leaves the trigger out of each.
"""

import sys
import time

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from leads_support import IS_CONTROL, DevCluster, log_message, poll_records, run_scenario


def create_fork(cluster, token, name, parent, **options):
    return cluster.call_checked(
        "POST", "/v1/forks", {"name": name, "parent": parent, **options}, token=token
    )


def check_fetch_after_revocation(cluster, alice, bob):
    """A waiting Fetch returns records that were appended 10 s after the revocation. Control: a
    wait of 500 ms."""
    carol = cluster.create_user("carol", "agent", "--read", "secret")
    create_fork(cluster, carol, "live", "secret", mode="continuous")
    create_fork(cluster, alice, "notes", "secret")
    consumers = {}
    for name, owner in (("live", carol), ("notes", alice)):
        cluster.run_command("fork", "share", name, "--with", "bob", token=owner)
        consumers[name] = cluster.create_consumer(
            bob, "g", fetch_wait_max_ms=500 if IS_CONTROL else 30000
        )
        consumers[name].assign([TopicPartition(name, 0, 0)])
        poll_records(consumers[name], 10, 10)
    time.sleep(1)
    cluster.run_command("user", "alter", "carol", "--read", "shipments")
    cluster.run_command("fork", "share", "notes", "--without", "bob", token=alice)
    time.sleep(10)
    cluster.append_values("secret", ["appended after the revocation"])
    cluster.append_values("notes", ["appended after the unsharing"], token=alice)
    records = [record for consumer in consumers.values() for record in poll_records(consumer, 2)[0]]
    return bool(records), f"bob received {records}"


def check_hidden_names(cluster, alice, bob):
    """A shared fork's description names a hidden fork and a hidden topic. Control: the fork is
    not shared."""
    create_fork(cluster, alice, "private-plan", "secret")
    create_fork(cluster, alice, "view", "private-plan")
    if not IS_CONTROL:
        cluster.run_command("fork", "share", "view", "--with", "bob", token=alice)
    create_fork(cluster, alice, "short-lived", "secret", lease_ms=3_600_000 if IS_CONTROL else 100)
    time.sleep(4)
    names = [
        (fork["parent_name"], fork["root_topic"])
        for fork in cluster.call_checked("GET", "/v1/forks", token=bob)["forks"]
        if fork["name"] == "view"
    ]
    message = cluster.call_http("GET", "/v1/forks/short-lived", token=bob)[1]["error"]["message"]
    return (
        bool(names) or "expired" in message,
        f"bob sees the parent and root {names}; for alice's unshared fork he gets {message!r}",
    )


def check_offset_ranges(cluster, alice, bob):
    """Any grant should show a topic's offset ranges. Control: the service also has --read."""
    token = cluster.create_user(
        "writer",
        "service",
        "--write",
        "shipments",
        *(["--read", "shipments"] if IS_CONTROL else []),
    )
    try:
        offsets = cluster.create_consumer(token, "g").get_watermark_offsets(
            TopicPartition("shipments", 0), timeout=10
        )
    except KafkaException as error:
        offsets = error.args[0].name()
    description = cluster.run_command(
        "topic", "describe", "shipments", token=token, is_checked=False
    )
    status = cluster.call_http("GET", "/v1/topics/shipments", token=token)[0]
    return isinstance(
        offsets, str
    ), f"ListOffsets: {offsets}; topic describe: {str(description)[:80]}; HTTP: {status}"


def check_copied_group(cluster, alice, bob):
    """`group describe` denies a group whose offsets OffsetFetch returns. Control: the group
    commits once."""
    partitions = [TopicPartition("shipments", 0, 4)]
    cluster.create_consumer(None, "router").commit(offsets=partitions, asynchronous=False)
    token = cluster.run_command(
        "branch", "create", "storm", "--topics", "shipments", "--copy-groups", "router", token=alice
    )["token"]
    consumer = cluster.create_consumer(token, "router")
    if IS_CONTROL:
        consumer.commit(offsets=partitions, asynchronous=False)
    offset = consumer.committed([TopicPartition("shipments", 0)], timeout=10)[0].offset
    description = cluster.run_command("group", "describe", "router", token=token, is_checked=False)
    return isinstance(
        description, str
    ), f"OffsetFetch: {offset}; group describe: {str(description)[:100]}"


def check_branch_promotion(cluster, alice, bob):
    """A branch cannot promote into its fork of a topic that accepts promotions. Control: a
    private topic."""
    token = cluster.run_command("branch", "create", "trial", "--topics", "shipments", token=alice)[
        "token"
    ]
    admin, parent = (
        AdminClient(cluster.get_kafka_config(token)),
        "private" if IS_CONTROL else "shipments",
    )
    admin.create_topics([NewTopic("private", 1, config={"fork.promote.enable": "true"})])[
        "private"
    ].result()
    create_fork(cluster, token, "scratch", parent)
    cluster.append_values("scratch", ["what-if"], token=token)
    status, body = cluster.call_http("POST", "/v1/forks/scratch/promote", {}, token=token)
    return status != 200, f"{status} {body.get('error', {}).get('message', '')}"


def check_inherited_quota(cluster, alice, bob):
    """A later user of a name is charged for the dropped user's forks. Control: another name."""
    grants = ("--read", "shipments", "--quota", "live_forks=2")
    token = cluster.create_user("dave", "agent", *grants)
    for name in ("dave-1", "dave-2"):
        create_fork(cluster, token, name, "shipments")
    cluster.run_command("user", "drop", "dave")
    token = cluster.create_user("erin" if IS_CONTROL else "dave", "agent", *grants)
    visible_count = len(cluster.call_checked("GET", "/v1/forks", token=token)["forks"])
    status, body = cluster.call_http(
        "POST", "/v1/forks", {"name": "dave-3", "parent": "shipments"}, token=token
    )
    return (
        status != 201,
        f"the new user sees {visible_count} forks, and its first creation gets {status} "
        f"{body.get('error', {}).get('message', '')}",
    )


def run_test(directory, cleanup):
    cluster = DevCluster(directory, cleanup)
    for name in ("shipments", "secret"):
        cluster.run_command(
            "topic", "create", name, "--partitions", 1, "--config", "fork.promote.enable=true"
        )
        cluster.append_values(name, [f"{name}-{index}" for index in range(10)])
    alice = cluster.create_user("alice", "agent", "--read", "shipments,secret")
    bob = cluster.create_user("bob", "agent", "--read", "shipments")
    checks = {
        name.removeprefix("check_"): check
        for name, check in globals().items()
        if name.startswith("check_")
    }
    failed_names = []
    for name in [argument for argument in sys.argv[1:] if argument != "--control"] or checks:
        has_failed, detail = checks[name](cluster, alice, bob)
        log_message("FAILED" if has_failed else "passed", f"{name}: {detail}")
        failed_names += [name] * has_failed
    return bool(failed_names), f"failed checks: {failed_names}"


run_scenario(run_test)
