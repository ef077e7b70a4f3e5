#!/usr/bin/env python3
"""A librdkafka producer outlives its topic's name. Its first batch for the new topic does not
reach the log for 10 s, while the second does. The log accepts the second after three refusals,
and librdkafka then reports the first as delivered.

The proxy stands in for a librdkafka thread that stalls with the first batch: it sends that batch
to a missing topic, and returns a retriable error. No ordinary fault of a node or a link has that
effect.

--control: the name is not reused.
"""

import struct
import time

from confluent_kafka import Producer

from known_support import KafkaProxy, run_scenario

NOT_ENOUGH_REPLICAS = 19


class DivertingProxy(KafkaProxy):
    deadline = 0

    def inspect_request(self, frame, state):
        is_diverted = b"first-value" in frame and time.monotonic() < self.deadline
        return frame.replace(b"orders", b"ORDERS") if is_diverted else frame

    def rewrite_response(self, frame, state):
        if (index := frame.find(b"ORDERS")) >= 0:  # Produce versions 9 to 11, with one partition.
            frame = (
                frame[:index]
                + b"orders"
                + frame[index + 6 : index + 11]
                + struct.pack(">h", NOT_ENOUGH_REPLICAS)
                + frame[index + 13 :]
            )
        return super().rewrite_response(frame, state)


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    proxy, reports = DivertingProxy(cluster), {}
    producer = Producer(
        {
            "bootstrap.servers": proxy.bootstrap_servers,
            "enable.idempotence": True,
            "batch.num.messages": 1,
            "log_level": 0,
        }
    )

    def send_values(*values):
        for value in values:
            producer.produce(
                "orders",
                value,
                partition=0,
                on_delivery=lambda error, message: reports.update(
                    {message.value().decode(): error.name() if error else "delivered"}
                ),
            )
        assert producer.flush(60) == 0, "records are still queued after 60 s"

    send_values("earlier")
    if not is_control:
        cluster.run_json("topic", "drop", "orders")
        cluster.create_topic("orders", 1)
        time.sleep(1)
    proxy.deadline = time.monotonic() + 10
    send_values("first-value", "second-value")
    values = cluster.read_values("orders")
    del reports["earlier"]
    lost = [
        value for value, report in reports.items() if report == "delivered" and value not in values
    ]
    return lost, f"delivery reports {reports}; the log is {values}"


run_scenario(run_test, settings=["initial_shard_count=1"])
