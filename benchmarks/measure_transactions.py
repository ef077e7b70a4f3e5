"""Latency of a transaction's steps and of a plain append, with librdkafka.

See "Latency" in docs/guide/transactions.md.
"""

import argparse
import contextlib
import time
from collections import defaultdict
from collections.abc import Iterator

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

VALUE = bytes(1000)
TIMEOUT_S = 30
WARMUP_COUNT = 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap-server", default="127.0.0.1:9092")
    parser.add_argument("--partitions", type=int, default=10)
    parser.add_argument("--count", type=int, default=500, help="of transactions, and of appends")
    parser.add_argument("--pause-ms", type=float, default=10, help="before each step")
    arguments = parser.parse_args()
    servers, topic = {"bootstrap.servers": arguments.bootstrap_server}, f"commit-{time.time_ns()}"
    admin = AdminClient(servers)
    admin.create_topics([NewTopic(topic, arguments.partitions)])[topic].result(TIMEOUT_S)
    plain = Producer(servers | {"enable.idempotence": True})
    transactional = Producer(servers | {"transactional.id": topic})
    transactional.init_transactions(TIMEOUT_S)
    latencies: dict[str, list[float]] = defaultdict(list)

    @contextlib.contextmanager
    def measure_step(name: str) -> Iterator[None]:
        time.sleep(arguments.pause_ms / 1000)
        start_time = time.perf_counter()
        yield
        latencies[name].append(1000 * (time.perf_counter() - start_time))

    for index in range(WARMUP_COUNT + arguments.count):
        with measure_step("append"):
            plain.produce(topic, VALUE, partition=index % arguments.partitions)
            assert plain.flush(TIMEOUT_S) == 0
        with measure_step("add_and_append"):
            transactional.begin_transaction()
            for partition in range(arguments.partitions):
                transactional.produce(topic, VALUE, partition=partition)
            assert transactional.flush(TIMEOUT_S) == 0
        with measure_step("commit"):
            transactional.commit_transaction(TIMEOUT_S)
    admin.delete_topics([topic])[topic].result(TIMEOUT_S)
    for name, all_values in latencies.items():
        values = sorted(all_values[WARMUP_COUNT:])
        print(name, *(f"p{p}_ms={values[len(values) * p // 100]:.2f}" for p in (50, 90, 99)))


if __name__ == "__main__":
    main()
