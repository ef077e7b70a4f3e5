"""Measures one compaction pass over a partition: its rate for each core of the nodes, their peak
memory, and the delivery latency of another topic before, during and after it.

Run it with PYTHONPATH=tests.
"""

import argparse
import bisect
import multiprocessing
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from support.cluster import Cluster, run_cluster
from support.memory import read_peak_memory_mb
from support.usage import sum_cpu_times_s, sum_metric
from support.waiting import TIMEOUT_S, wait_until

WRITER_COUNT = 4
CONTROL_DURATION_S = 10
# The scheduled time of a record, and its latency in milliseconds.
Sample = tuple[float, float]


def create_producer(servers: str, linger_ms: int) -> Producer:
    config = {"bootstrap.servers": servers, "enable.idempotence": True, "linger.ms": linger_ms}
    return Producer(config)


def write_keys(servers: str, writer_index: int, arguments: argparse.Namespace) -> None:
    """Writes each key once, and a fifth of them again."""
    producer, values = create_producer(servers, 50), random.randbytes(1 << 20)
    for index in range(writer_index, arguments.keys * 6 // 5, WRITER_COUNT):
        key = index if index < arguments.keys else random.randrange(arguments.keys)
        start = index % 1_000_000
        producer.produce("state", values[start : start + arguments.value_size], b"%012d" % key)
        while index % 1000 < WRITER_COUNT and len(producer) > 50_000:
            producer.poll(0.01)
    assert producer.flush(TIMEOUT_S) == 0


def measure_deliveries(servers: str, rate: int, stop_path: Path) -> list[Sample]:
    def receive_records() -> list[Sample]:
        consumer = Consumer({"bootstrap.servers": servers, "group.id": "reader"})
        consumer.assign([TopicPartition("events", 0, 0)])
        samples = []
        while (message := consumer.poll(TIMEOUT_S)) and (key := message.key()):
            samples.append((float(key), 1000 * (time.monotonic() - float(key))))
        return samples

    producer, send_time = create_producer(servers, 1), time.monotonic()
    with ThreadPoolExecutor() as executor:
        reception = executor.submit(receive_records)
        while not stop_path.exists():
            send_time += random.expovariate(rate)
            time.sleep(max(0, send_time - time.monotonic()))
            producer.produce("events", bytes(1000), repr(send_time))
            producer.poll(0)
        producer.produce("events", b"")
        return reception.result()


def measure_pass(cluster: Cluster) -> None:
    def read_total(name: str) -> float:
        return sum_metric(cluster.nodes, f"compaction_{name}_total")

    process_ids = [node.pid for node in cluster.nodes.values()]
    cluster.run_text_command("topic", "alter", "state", "--config=max.compaction.lag.ms=100")
    start_time, initial_cpu_s = time.monotonic(), sum_cpu_times_s(process_ids)
    wait_until(lambda: read_total("passes"), "the pass", timeout_s=600, interval_s=0.2)
    cpu_s, input_mb = sum_cpu_times_s(process_ids) - initial_cpu_s, read_total("input_bytes") / 1e6
    print(
        f"{input_mb:.0f} MB to {read_total('written_bytes') / 1e6:.0f} MB",
        f"in {time.monotonic() - start_time:.1f} s and {cpu_s:.1f} CPU s:",
        f"{input_mb / cpu_s:.0f} MB/s a core;",
        f"peak {max(map(read_peak_memory_mb, process_ids))} MiB",
    )


def print_latencies(samples: list[Sample], times: list[float]) -> None:
    for name, start, end in zip(["before", "during", "after"], times, times[1:], strict=False):
        period = samples[bisect.bisect(samples, (start,)) : bisect.bisect(samples, (end,))]
        times_ms = sorted(latency_ms for _, latency_ms in period)
        p50, p99 = (times_ms[int(share * len(times_ms))] for share in (0.5, 0.99))
        print(f"{name}: p50 {p50:.1f} ms, p99 {p99:.1f} ms, maximum {times_ms[-1]:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=10_000_000)
    parser.add_argument("--value-size", type=int, default=50)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--memory-limit-mb", type=int, default=8192)
    parser.add_argument("--rate", type=int, default=0, help="the other topic's records a second")
    arguments = parser.parse_args()
    settings = [f"memory_limit_mb={arguments.memory_limit_mb}", "initial_shard_count=1"]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), settings, node_count=arguments.nodes) as cluster,
        ProcessPoolExecutor(WRITER_COUNT, multiprocessing.get_context("spawn")) as pool,
    ):
        servers, stop_path = cluster.bootstrap_servers, Path(directory, "stop")
        cluster.create_topic("state", 1, "cleanup.policy=compact")
        cluster.create_topic("events", 1)
        writes = [pool.submit(write_keys, servers, i, arguments) for i in range(WRITER_COUNT)]
        for write in writes:
            write.result()
        # The pass takes only records that are older than its lag and the clocks' slack.
        time.sleep(CONTROL_DURATION_S)
        if not arguments.rate:
            return measure_pass(cluster)
        deliveries = pool.submit(measure_deliveries, servers, arguments.rate, stop_path)
        times = [time.monotonic() + 3, time.monotonic() + 3 + CONTROL_DURATION_S]
        time.sleep(3 + CONTROL_DURATION_S)
        measure_pass(cluster)
        times += [time.monotonic(), time.monotonic() + CONTROL_DURATION_S]
        time.sleep(CONTROL_DURATION_S)
        stop_path.touch()
        print_latencies(deliveries.result(), times)


if __name__ == "__main__":
    main()
