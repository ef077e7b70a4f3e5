"""Measures a link into a local cluster of three nodes: the rate of a first copy, or the time from
the scheduled send of a record to the source until a consumer of the copy receives it.

The source is a forklog node, or with KAFKA_HOME an Apache Kafka broker.
Run it with PYTHONPATH=tests.
"""

import argparse
import contextlib
import random
import tempfile
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from confluent_kafka import TopicPartition

from support.cluster import run_cluster
from support.kafka_cluster import KAFKA_HOME, run_kafka
from support.links import Link, Source, create_topic, open_consumer, open_link, open_producer
from support.usage import sum_cpu_times_s
from support.waiting import TIMEOUT_S, wait_until

TOPIC = "events"


@contextlib.contextmanager
def run_source() -> Iterator[Source]:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory)
        with run_kafka(path, 1) if KAFKA_HOME else run_cluster(path, node_count=1) as source:
            yield source


@contextlib.contextmanager
def create_link(source: Source) -> Iterator[Link]:
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), ["production_threads=2"]) as target,
        open_link(source, target, TOPIC) as link,
    ):
        target.wait_until_healthy()
        link.create()
        yield link


def iter_messages(cluster: Source, partition_count: int, record_count: int) -> Iterator[Any]:
    with open_consumer(cluster, "reader", fetch_queue_backoff_ms=5) as consumer:
        consumer.assign([TopicPartition(TOPIC, index, 0) for index in range(partition_count)])
        for _ in range(record_count):
            message = consumer.poll(TIMEOUT_S)
            assert not message.error(), message.error()
            yield message


def compute_checksum(cluster: Source, partition_count: int, record_count: int) -> int:
    messages = iter_messages(cluster, partition_count, record_count)
    return sum(hash((m.partition(), m.offset(), zlib.crc32(m.value()))) for m in messages)


def measure_first_copy(link: Link, process_count: int, record_count: int, size_mb: int) -> None:
    api, start_time = link.target.open_failover_http(), time.monotonic()
    node_ids = [node.pid for node in link.target.nodes.values()]
    initial_cpu_s = sum_cpu_times_s(node_ids)
    process_ids = [link.start_process().pid for _ in range(process_count)]
    wait_until(
        lambda: api.fetch_json("GET", f"/v1/topics/{TOPIC}")["record_count"] == record_count,
        "the first copy",
        interval_s=0.02,
    )
    print(
        f"{process_count} processes: {size_mb / (time.monotonic() - start_time):.0f} MB/s;",
        f"CPU seconds a GB: {sum_cpu_times_s(process_ids) * 1000 / size_mb:.2f} in the link,",
        f"{(sum_cpu_times_s(node_ids) - initial_cpu_s) * 1000 / size_mb:.2f} in the nodes",
    )


def measure_rates(source: Source, arguments: argparse.Namespace) -> None:
    create_topic(source, TOPIC, arguments.partitions)
    record_count = arguments.size_mb * 1_000_000 // arguments.record_size
    producer = open_producer(source, linger_ms=100, batch_num_messages=arguments.batch_records)
    for index in range(record_count):
        producer.produce(TOPIC, random.randbytes(arguments.record_size), str(index))
        while len(producer) > 50_000:
            producer.poll(0.01)
    assert producer.flush(TIMEOUT_S) == 0
    expected = compute_checksum(source, arguments.partitions, record_count)
    for process_count in arguments.processes:
        with create_link(source) as link:
            measure_first_copy(link, process_count, record_count, arguments.size_mb)
            assert compute_checksum(link.target, arguments.partitions, record_count) == expected


def measure_latency(link: Link, arguments: argparse.Namespace) -> None:
    warmup_count = 2 * arguments.rate
    record_count = warmup_count + arguments.duration_s * arguments.rate

    def receive_records() -> list[float]:
        cluster = link.source if arguments.read_source else link.target
        messages = iter_messages(cluster, arguments.partitions, record_count)
        return [1000 * (time.monotonic() - float(message.key())) for message in messages]

    producer, start_time = open_producer(link.source, linger_ms=1), time.monotonic()
    with ThreadPoolExecutor() as executor:
        reception = executor.submit(receive_records)
        for index in range(record_count):
            send_time = start_time + index / arguments.rate
            time.sleep(max(0, send_time - time.monotonic()))
            producer.produce(TOPIC, random.randbytes(arguments.record_size), repr(send_time))
            producer.poll(0)
        times_ms = sorted(reception.result()[warmup_count:])
    p50, p99 = (times_ms[int(share * len(times_ms))] for share in (0.5, 0.99))
    print(f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, maximum {times_ms[-1]:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["rate", "latency"])
    parser.add_argument("--processes", type=int, nargs="+", default=[1], help="one run for each")
    parser.add_argument("--partitions", type=int, default=12)
    parser.add_argument("--record-size", type=int, default=1000)
    parser.add_argument("--batch-records", type=int, default=1000, help="at most, for `rate`")
    parser.add_argument("--size-mb", type=int, default=700, help="for `rate`")
    parser.add_argument("--rate", type=int, default=5000, help="records a second, for `latency`")
    parser.add_argument("--duration-s", type=int, default=10, help="for `latency`")
    parser.add_argument("--read-source", action="store_true", help="the control for `latency`")
    arguments = parser.parse_args()
    if arguments.mode == "rate":
        with run_source() as source:
            return measure_rates(source, arguments)
    for process_count in arguments.processes:
        with run_source() as source:
            create_topic(source, TOPIC, arguments.partitions)
            with create_link(source) as link:
                for _ in range(process_count):
                    link.start_process()
                link.wait_for_partitions("state", ["following"] * arguments.partitions)
                measure_latency(link, arguments)


if __name__ == "__main__":
    main()
