#!/usr/bin/env python3
"""A librdkafka producer writes a topic and a fork with `acks=0`. One record is postdated by an
hour. The fork is created again, with no fault or delay, and its records are dropped for 10 s.

--control: no record is postdated.
"""

import time

from confluent_kafka import Producer

from known_support import get_time_ms, run_scenario


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    cluster.run_json("fork", "create", "what-if", "--parent=orders")
    producer = Producer(cluster.get_librdkafka_config() | {"acks": 0, "linger.ms": 0})
    producer.produce("orders", b"early")
    producer.produce(
        "what-if", b"early", timestamp=get_time_ms() + (0 if is_control else 3_600_000)
    )
    producer.flush(10)
    time.sleep(0.5)
    cluster.run_json("fork", "drop", "what-if")
    cluster.run_json("fork", "create", "what-if", "--parent=orders")
    send_times, start_time = {}, time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < 14:
        value = str(len(send_times))
        send_times[value] = elapsed_s
        for name in "orders", "what-if":
            producer.produce(name, value)
        producer.poll(0)
        time.sleep(0.0003)
    producer.flush(10)
    time.sleep(2)
    topic_losses, fork_losses = (
        send_times.keys() - set(cluster.read_values(name)) for name in ("orders", "what-if")
    )
    last_loss_s = max((send_times[value] for value in fork_losses), default=0)
    return topic_losses or last_loss_s > 3, (
        f"of {len(send_times)} records each, the topic lacks {len(topic_losses)} and the fork "
        f"{len(fork_losses)}, the last of them sent {last_loss_s:.1f} s after its creation"
    )


run_scenario(run_test, storage_count=1)
