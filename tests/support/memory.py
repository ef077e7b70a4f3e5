"""A cluster whose peak memory and production traffic are checked while clients flood it."""

import contextlib
import os
import re
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.clients import ConfluentClient, ConfluentProducer
from support.cluster import NODE_COUNT, Cluster, run_cluster

MEMORY_LIMIT_MB = 256


def read_peak_memory_mb(pid: int) -> int:
    [size_kb] = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(size_kb) >> 10


def open_producer(cluster: Cluster, client_id: str = "service") -> ConfluentProducer:
    config = {"enable.idempotence": True, "message.max.bytes": 16_000_000, "client.id": client_id}
    return ConfluentProducer({"bootstrap.servers": cluster.bootstrap_servers, **config})


def run_concurrently(client_count: int, run_client: Callable[[int], None]) -> None:
    with ThreadPoolExecutor(client_count) as pool:
        list(pool.map(run_client, range(client_count)))


@contextlib.contextmanager
def create_memory_cgroups(count: int) -> Iterator[list[Path]]:
    """Creates none unless TEST_MEMORY_CGROUP names a writable cgroup with the memory controller."""
    parent = os.environ.get("TEST_MEMORY_CGROUP")
    paths = [Path(parent, f"forklog-{os.getpid()}-{index}") for index in range(count) if parent]
    with contextlib.ExitStack() as cleanup:
        for path in paths:
            path.mkdir()
            cleanup.callback(path.rmdir)
            name = "memory.max" if (path / "memory.max").exists() else "memory.limit_in_bytes"
            (path / name).write_text(str(MEMORY_LIMIT_MB << 20))
        yield paths


@contextlib.contextmanager
def run_memory_checked_cluster(directory: Path) -> Iterator[Cluster]:
    """A cluster with a production producer, whose outcomes and peak memory are checked."""
    with (
        create_memory_cgroups(NODE_COUNT) as cgroups,
        run_cluster(directory, [f"memory_limit_mb={MEMORY_LIMIT_MB}"]) as cluster,
    ):
        for cgroup, node in zip(cgroups, cluster.nodes.values(), strict=False):
            (cgroup / "cgroup.procs").write_text(str(node.pid))
        ConfluentClient(cluster.bootstrap_servers).create_topic("orders", 6)
        producer, is_finished = open_producer(cluster), threading.Event()

        def produce_orders() -> None:
            while True:
                for partition in range(6):
                    producer.send_value("orders", partition, bytes(100 + 10_000 * partition))
                producer.poll_outcomes()
                if is_finished.wait(0.1):
                    break
            producer.close()

        with ThreadPoolExecutor(1) as pool:
            production = pool.submit(produce_orders)
            try:
                yield cluster
            finally:
                is_finished.set()
            production.result()
        assert producer.acknowledged and producer.errors == []
        peaks_mb = [read_peak_memory_mb(node.pid) for node in cluster.nodes.values()]
        print(f"peak resident memory in MiB: {peaks_mb}")
        assert max(peaks_mb) <= MEMORY_LIMIT_MB
