"""Times new librdkafka clients, each of which bootstraps from one node, while you cause a fault.

For each node, a task repeats: a new producer appends to every partition of a topic; that node
creates a fork; a new producer appends to every partition of the fork; a new consumer reads it.
"""

import argparse
import contextlib
import math
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from kafka.protocol.admin import CreateTopicsRequest

from support.clients import ConfluentClient
from support.raw import Connection

PARTITION_COUNT = 48
TASK_PAUSE_S = 0.5


def create_fork(address: str, name: str, parent: str) -> None:
    """Sends one request without retries, since a stock client would choose the node itself."""
    topic_type = CreateTopicsRequest.CreatableTopic
    configs = [topic_type.CreatableTopicConfig(name="fork.parent", value=parent)]
    topic = topic_type(name=name, num_partitions=-1, replication_factor=-1, configs=configs)
    with contextlib.closing(Connection(address)) as connection:
        request = CreateTopicsRequest(version=7, topics=[topic], timeout_ms=30_000)
        [result] = connection.call(request).topics
    assert result.error_code == 0, f"error {result.error_code}: {result.error_message}"


def run_tasks(address: str, topic: str, end_time: float) -> dict[str, list[float]]:
    """Returns the durations of each step. That of a failed step is infinite."""
    durations: dict[str, list[float]] = defaultdict(list)

    @contextlib.contextmanager
    def measure_step(step: str) -> Iterator[None]:
        start_time = time.monotonic()
        durations[step].append(math.inf)
        yield
        durations[step][-1] = time.monotonic() - start_time

    while time.monotonic() < end_time:
        client, name = ConfluentClient(address), f"fork-{uuid.uuid4().hex}"
        values = {partition: [name.encode()] for partition in range(PARTITION_COUNT)}
        try:
            with measure_step("topic appends"):
                records = client.produce_values(topic, values)
            with measure_step("fork creation"):
                create_fork(address, name, topic)
            with measure_step("fork appends"):
                records += client.produce_values(name, values)
            with measure_step("fork read"):
                assert set(records) <= set(client.read_topic(name)), "a record is missing"
            with measure_step("fork drop"):
                client.delete_topic(name)
        except Exception as error:
            print(f"{address} failed at {time.time():.1f}: {error}", flush=True)
        time.sleep(TASK_PAUSE_S)
    return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=40)
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="one for each node")
    arguments = parser.parse_args()
    addresses, topic = arguments.addresses, f"new-clients-{uuid.uuid4().hex[:8]}"
    ConfluentClient(addresses[0]).create_topic(topic, PARTITION_COUNT)
    end_time = time.monotonic() + arguments.duration_s
    with ThreadPoolExecutor(len(addresses)) as executor:
        results = list(executor.map(lambda address: run_tasks(address, topic, end_time), addresses))
    for address, durations_by_step in zip(addresses, results, strict=True):
        for step, durations in durations_by_step.items():
            worst_s = max(filter(math.isfinite, durations), default=math.inf)
            summary = f"{durations.count(math.inf)} of {len(durations)} failed"
            print(f"{address} {step}: {summary}, slowest success {worst_s:.2f} s")


if __name__ == "__main__":
    main()
