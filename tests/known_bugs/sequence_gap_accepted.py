#!/usr/bin/env python3
"""A producer's batch is delayed on its way, while its successor is retried. The log accepts the
successor across the gap, and then refuses the delayed batch for good. The script sends the
requests itself, with Produce version 8 and no software name.

same log: sequence 0 is stored, 1 is delayed, and 2 is sent up to 8 times.
reused name: the producer is older than the topic, sequence 1 is delayed, and 2 is sent up to 8
times.

--control: the delayed batch arrives after the successor's second refusal.
"""

import time

from support.cluster import Cluster
from support.raw import (
    Connection,
    ErrorCode,
    RawClient,
    build_batch,
    retry_request,
)
from support.scenario import Verdict, log_message, run_scenario


def retry_batch(connection: Connection, topic: str, batch: bytes, attempt_count: int) -> list[int]:
    """Returns the error code of each attempt, up to the first success."""
    error_codes = []
    for _ in range(attempt_count):
        result = connection.produce_batch(topic, batch, version=8, timeout_ms=3000)
        error_codes.append(result.error_code)
        if result.error_code == ErrorCode.NONE:
            break
        time.sleep(0.15)
    return error_codes


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    raw, failures = RawClient(cluster), []
    for topic in ("same-log", "reused-name"):
        cluster.create_topic(topic, 1)
        connection = raw.connect_leader(topic)
        producer_id = retry_request(connection.init_producer).producer_id
        batches = [build_batch([b"sequence-%d" % index], producer_id, index) for index in range(3)]
        errors = retry_batch(connection, topic, batches[0], 100)
        assert errors[-1] == ErrorCode.NONE, f"the first batch got the error codes {errors}"
        if topic == "reused-name":
            cluster.run_command("topic", "drop", topic)
            cluster.create_topic(topic, 1)
            time.sleep(1)
        connection = raw.connect_leader(topic)
        errors = retry_batch(connection, topic, batches[2], 2 if is_control else 8)
        has_gap = errors[-1] == ErrorCode.NONE
        delayed_errors = retry_batch(connection, topic, batches[1], 8)
        retry_batch(connection, topic, batches[2], 8)
        log_message(
            f"{topic}: successor's error codes {errors}, delayed batch's {delayed_errors}, "
            f"log {cluster.open_failover_http().read_values(topic)}"
        )
        failures += [topic] * has_gap
    return failures, f"a batch was acknowledged before its predecessor was stored in: {failures}"


run_scenario(run_test)
