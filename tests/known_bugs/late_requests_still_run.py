#!/usr/bin/env python3
"""A request is delayed in its link, and runs after its sender has given up. The script delays a
request by opening the connection first and writing the request later. Each case has logs of its
own.

acks=0: an append for the old topic reaches the topic that was created again under its name.
pipelined: of two DeleteTopics for the old topic, the first is refused as late, and the second
deletes the new topic.
refused retry: an append is stored after its retry got the final error MESSAGE_TOO_LARGE.
promotion: a promotion without `expected_record_count` takes a record that was written after its
sender gave up.

--control: acks=-1; one DeleteTopics; no delayed attempt; `expected_record_count`.
"""

import time

from known_support import build_batch, get_time_ms, log_message, run_scenario


def run_test(cluster, is_control):
    failures = []

    def record_result(name, has_failed, detail):
        log_message(name + ":", "FAILED" if has_failed else "passed", detail)
        failures.extend([name] * bool(has_failed))

    def open_connection(topic, *configs):
        cluster.create_topic(topic, 1, *configs)
        connection = cluster.open_leader(topic)
        producer_id = connection.init_producer()["producer_id"]
        time.sleep(0.5)
        return connection, producer_id

    def recreate_topic(topic):
        cluster.run_json("topic", "drop", topic)
        cluster.create_topic(topic, 1)
        cluster.append_records(topic, 0, ["new"])
        time.sleep(0.5)

    connection, producer_id = open_connection("acks")
    recreate_topic("acks")
    connection.produce(
        "acks",
        0,
        build_batch([(None, b"for the old topic", get_time_ms(), [])], producer_id, 0),
        acks=-1 if is_control else 0,
    )
    time.sleep(1)
    values = cluster.read_values("acks")
    record_result("acks=0", values != ["new"], values)

    connection, _ = open_connection("pipelined")
    recreate_topic("pipelined")
    errors = []
    for _ in range(
        1 if is_control else 2
    ):  # The link delays the second request by 200 ms more than the first.
        errors.append(connection.delete_topic("pipelined")["error"])
        time.sleep(0.2)
    status = cluster.call_http("GET", "/v1/topics/pipelined")[0]
    record_result(
        "pipelined", status == 404, f"error codes {errors}; the new topic has the status {status}"
    )

    connection, producer_id = open_connection("refused")
    batch = build_batch([(None, b"x" * 5000, get_time_ms(), [])], producer_id, 0)
    cluster.run_json("topic", "alter", "refused", "--config", "max.message.bytes=1000")
    time.sleep(1)
    retry_error = cluster.open_leader("refused").produce("refused", 0, batch)["error"]
    assert retry_error == 10, f"the retry got error code {retry_error}"
    cluster.run_json("topic", "alter", "refused", "--reset", "max.message.bytes")
    time.sleep(1)
    if not is_control:
        connection.produce("refused", 0, batch)
    count = len(cluster.read_values("refused"))
    record_result(
        "refused retry", count, f"the retry got MESSAGE_TOO_LARGE; {count} records are stored"
    )

    cluster.create_topic("promoted", 1, "fork.promote.enable=true")
    cluster.run_json("fork", "create", "review", "--parent", "promoted")
    cluster.append_records("review", 0, ["reviewed"])
    http_connection = cluster.open_http(1)
    cluster.send_http(1, "GET", "/v1/forks/review", connection=http_connection)
    time.sleep(3)
    cluster.append_records("review", 0, ["not reviewed"])
    body = {"expected_record_count": 1} if is_control else {}
    cluster.send_http(
        1,
        "POST",
        "/v1/forks/review/promote",
        body,
        {"Forklog-Request-Id": "promotion-1"},
        connection=http_connection,
    )
    values = cluster.read_values("promoted")
    record_result("promotion", "not reviewed" in values, values)
    return failures, f"{len(failures)} of 4 late requests ran: {failures}"


run_scenario(run_test, settings=["initial_shard_count=1"])
