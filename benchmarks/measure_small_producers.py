"""Delivery latency of many small librdkafka producers that reconnect and send bursts.

See "Small producers" in benchmarks/README.md.
"""

import argparse
import multiprocessing
import random
import struct
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

# The scheduled time, the producer's index and the record's number in that producer.
HEADER = struct.Struct(">dII")
RECORD_SIZE = 1000
PARTITION_COUNT = 100
PRODUCERS_PER_PROCESS = 50
RECORDS_PER_S = 10
BURST_INTERVAL_S = 10
BURST_RECORD_COUNT = 20
# A new producer asks for its ID after 500 ms, which is not the cluster's latency.
CONNECTION_TIME_S = 2
TIMEOUT_S = 30


def create_producer(servers: str, topic: str) -> Producer:
    producer = Producer({"bootstrap.servers": servers, "enable.idempotence": True, "linger.ms": 1})
    producer.list_topics(topic, TIMEOUT_S)
    time.sleep(CONNECTION_TIME_S)
    return producer


def send_records(arguments: argparse.Namespace, topic: str, first_index: int, start: float) -> int:
    """Returns the number of records that this process has sent."""
    servers, count, generator = arguments.bootstrap_server, 0, random.Random(first_index)
    with ThreadPoolExecutor(PRODUCERS_PER_PROCESS) as executor:
        slots = range(PRODUCERS_PER_PROCESS)
        producers = list(executor.map(lambda _: create_producer(servers, topic), slots))
        replacements: dict[int, Future[Producer]] = {}
        scheduled_time, burst_time = start, start + BURST_INTERVAL_S
        while scheduled_time < start + arguments.duration_s:
            scheduled_time += generator.expovariate(RECORDS_PER_S * len(slots))
            senders = [slot := generator.choice(slots)]
            if scheduled_time >= burst_time:
                senders, burst_time = [*slots] * BURST_RECORD_COUNT, burst_time + BURST_INTERVAL_S
            time.sleep(max(0, scheduled_time - time.monotonic()))
            if slot not in replacements:
                if generator.random() * RECORDS_PER_S * arguments.lifetime_s < 1:
                    replacements[slot] = executor.submit(create_producer, servers, topic)
            elif replacements[slot].done() and producers[slot].flush(0) == 0:
                executor.submit(producers[slot].close)
                producers[slot] = replacements.pop(slot).result()
            for slot in senders:
                count += 1
                value = HEADER.pack(scheduled_time, first_index + slot, count).ljust(RECORD_SIZE)
                producers[slot].produce(topic, value, generator.randbytes(4))
    assert all(producer.flush(TIMEOUT_S) == 0 for producer in producers)
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap-server", default="127.0.0.1:9092")
    parser.add_argument("--processes", type=int, default=6, help="each has 50 producers")
    parser.add_argument("--duration-s", type=float, default=180)
    parser.add_argument("--lifetime-s", type=float, default=30, help="the mean of a producer")
    arguments = parser.parse_args()
    config, topic = {"bootstrap.servers": arguments.bootstrap_server}, f"small-{time.time_ns()}"
    admin = AdminClient(config)
    admin.create_topics([NewTopic(topic, PARTITION_COUNT)])[topic].result(TIMEOUT_S)
    consumer = Consumer(config | {"group.id": topic})
    consumer.assign([TopicPartition(topic, index, 0) for index in range(PARTITION_COUNT)])
    start = time.monotonic() + 3 * CONNECTION_TIME_S
    latencies: dict[str, list[float]] = {"burst": [], "after_burst": [], "steady": []}
    last_numbers: dict[tuple[int, int | None], int] = {}
    with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor:
        counts = [
            executor.submit(send_records, arguments, topic, index * PRODUCERS_PER_PROCESS, start)
            for index in range(arguments.processes)
        ]
        received_count, end = 0, start + arguments.duration_s
        while (
            time.monotonic() < end
            or not all(count.done() for count in counts)
            or received_count < sum(count.result() for count in counts)
        ):
            assert time.monotonic() < end + TIMEOUT_S, "a record was not delivered"
            if (message := consumer.poll(0.1)) is None:
                continue
            assert not message.error(), message.error()
            scheduled_time, producer_index, number = HEADER.unpack_from(message.value() or b"")
            key = (producer_index, message.partition())
            assert number > last_numbers.get(key, 0), f"record {number} of {key} is out of order"
            last_numbers[key], received_count = number, received_count + 1
            burst_age = (scheduled_time - start) % BURST_INTERVAL_S
            phase = "burst" if burst_age < 0.5 else "after_burst" if burst_age < 2 else "steady"
            latencies[phase].append(1000 * (time.monotonic() - scheduled_time))
    consumer.close()
    admin.delete_topics([topic])[topic].result(TIMEOUT_S)
    for phase, values in latencies.items():
        values.sort()
        figures = (f"p{p}_ms={values[int(len(values) * p / 100)]:.1f}" for p in (50, 99, 99.9))
        print(phase, f"records={len(values)}", *(figures if values else ()))


if __name__ == "__main__":
    main()
