#!/usr/bin/env python3
"""A batch of 6 records is stored, and its response is lost. The producer sends some of those
records again in a new epoch, on a new connection, with the same timestamps. They must be refused
with INVALID_RECORD.

middle: it sends records 2 and 3.
split: it sends records 0 to 1, 2 to 3 and 4 to 5, and starts an epoch after each refusal.
repeated: it sends all 6 in epoch 1, and after the refusal in epoch 2. The manual permits that, so
it is only printed.

--control: each resend includes the stored batch's last record, and has a connection of its own.
"""

from known_support import build_batch, get_time_ms, log_message, run_scenario, wait_until


def run_test(cluster, is_control):
    records, results = [(None, b"value-%d" % index, get_time_ms(), []) for index in range(6)], {}
    cases = {"middle": [(2, 4)], "split": [(0, 2), (2, 4), (4, 6)], "repeated": [(0, 6), (0, 6)]}
    for topic, ranges in cases.items():
        cluster.create_topic(topic, 1)
        connection = cluster.open_leader(topic)
        producer_id = connection.init_producer()["producer_id"]
        wait_until(
            lambda: (
                connection.produce(topic, 0, build_batch(records, producer_id, 0))["error"] == 0
            ),
            20,
            "the batch is stored",
        )
        connection, errors = cluster.open_leader(topic), []
        for epoch, (start, end) in enumerate(ranges, 1):
            if is_control:
                connection, end = cluster.open_leader(topic), 6
            errors.append(
                connection.produce(
                    topic, 0, build_batch(records[start:end], producer_id, 0, epoch=epoch)
                )["error"]
            )
        results[topic] = len(cluster.read_values(topic)) - 6
        log_message(f"{topic}: error codes {errors}, {results[topic]} duplicates")
    return results["middle"] or results["split"], f"records stored twice: {results}"


run_scenario(run_test)
