"""Latency of a fork's creation while its parent has plain appends or transactions, with librdkafka.

See "Forks" in docs/guide/committed-reads.md.
"""

import argparse
import multiprocessing
import time
from multiprocessing.synchronize import Event

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

VALUE = bytes(1000)
TIMEOUT_S = 30
WARMUP_S = 3


def write_records(
    servers: str, topic: str, partition_count: int, transactional_id: str | None, stop_event: Event
) -> None:
    """Writes one record to each partition, up to 100 times a second."""
    config = {"bootstrap.servers": servers, "enable.idempotence": True}
    producer = Producer(config | {"transactional.id": transactional_id})
    if transactional_id:
        producer.init_transactions(TIMEOUT_S)
    while not stop_event.wait(0.01):
        if transactional_id:
            producer.begin_transaction()
        for partition in range(partition_count):
            producer.produce(topic, VALUE, partition=partition)
        assert producer.flush(TIMEOUT_S) == 0
        if transactional_id:
            producer.commit_transaction(TIMEOUT_S)


def measure_creations(admin: AdminClient, topic: str, point: str, count: int) -> list[float]:
    latencies = []
    for index in range(count):
        config, name = {"fork.parent": topic}, f"{topic}-{point}-{index}"
        if point == "time":
            config["fork.timestamp"] = str(int(1000 * time.time()) - 1000)
        start_time = time.perf_counter()
        admin.create_topics([NewTopic(name, -1, config=config)])[name].result(TIMEOUT_S)
        latencies.append(1000 * (time.perf_counter() - start_time))
        admin.delete_topics([name])[name].result(TIMEOUT_S)
    return sorted(latencies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bootstrap-server", default="127.0.0.1:9092")
    parser.add_argument("--partitions", type=int, default=10)
    parser.add_argument("--producers", type=int, default=4)
    parser.add_argument("--count", type=int, default=200, help="of forks of each kind")
    arguments = parser.parse_args()
    admin = AdminClient({"bootstrap.servers": arguments.bootstrap_server})
    context = multiprocessing.get_context("spawn")
    for kind in ["plain", "transactional"]:
        topic, stop_event = f"{kind}-{time.time_ns()}", context.Event()
        admin.create_topics([NewTopic(topic, arguments.partitions)])[topic].result(TIMEOUT_S)
        target = (arguments.bootstrap_server, topic, arguments.partitions)
        ids = [None if kind == "plain" else f"{topic}-{i}" for i in range(arguments.producers)]
        writers = [
            context.Process(target=write_records, args=(*target, i, stop_event)) for i in ids
        ]
        for writer in writers:
            writer.start()
        try:
            time.sleep(WARMUP_S)
            for point in ["end", "time"]:
                values = measure_creations(admin, topic, point, arguments.count)
                figures = (f"p{p}_ms={values[len(values) * p // 100]:.2f}" for p in (50, 90, 99))
                print(kind, point, *figures)
        finally:
            stop_event.set()
        for writer in writers:
            writer.join()
            assert writer.exitcode == 0
        admin.delete_topics([topic])[topic].result(TIMEOUT_S)


if __name__ == "__main__":
    main()
