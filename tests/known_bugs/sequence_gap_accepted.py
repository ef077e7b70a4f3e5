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

from known_support import build_batch, get_time_ms, log_message, run_scenario, wait_until


def run_test(cluster, is_control):
    failures = []
    for topic in ("same-log", "reused-name"):
        cluster.create_topic(topic, 1)
        connection = cluster.open_leader(topic)
        producer_id = connection.init_producer()["producer_id"]
        batches = [
            build_batch([(None, b"sequence-%d" % index, get_time_ms(), [])], producer_id, index)
            for index in range(3)
        ]
        wait_until(
            lambda: connection.produce(topic, 0, batches[0])["error"] == 0,
            20,
            "the first batch is stored",
        )
        if topic == "reused-name":
            cluster.run_json("topic", "drop", topic)
            cluster.create_topic(topic, 1)
            time.sleep(1)
        connection, errors, delayed_errors = cluster.open_leader(topic), [], []

        def retry_batch(batch, results, attempt_count):
            for _ in range(attempt_count):
                results.append(connection.produce(topic, 0, batch)["error"])
                if results[-1] == 0:
                    return
                time.sleep(0.15)

        retry_batch(batches[2], errors, 2 if is_control else 8)
        has_gap = errors[-1] == 0
        retry_batch(batches[1], delayed_errors, 8)
        retry_batch(batches[2], [], 8)
        log_message(
            f"{topic}: successor's error codes {errors}, delayed batch's {delayed_errors}, "
            f"log {cluster.read_values(topic)}"
        )
        failures += [topic] * has_gap
    return failures, f"a batch was acknowledged before its predecessor was stored in: {failures}"


run_scenario(run_test)
