"""Measures a local cluster on MinIO, with 30 ms added to each request.

    PYTHONPATH=tests python benchmarks/measure_object_store.py replay|replacement|uploads|soak

The results are in docs/operations/object-store.md.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import confluent_kafka

from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary, run_cluster
from support.object_store import BUCKET, FaultProxy, find_minio, run_minio
from support.usage import sum_metric, wait_until_evicted
from support.waiting import wait_until

PREFIX = "measured"
URL_SETTING = f"object_store_url=s3://{BUCKET}/{PREFIX}"
VALUE_BYTES = 10_000
SOAK_OPTIONS = (
    "--profile=freight --ingest-mb-s=1.5 --retention-ms=60000 --history-mb=200 --replay-mb=0.1 "
    "--fork-records=30 --fan-out=1 --agents=300 --idle-forks=30000 --control-s=10 --repeats=1"
)


def produce_history(cluster: Cluster, topic: str, size_mb: int, local_retention_ms: int) -> None:
    servers = cluster.storage_bootstrap_servers
    ConfluentClient(servers).create_topic(topic, 1, {"local.retention.ms": str(local_retention_ms)})
    producer = confluent_kafka.Producer({"bootstrap.servers": servers, "enable.idempotence": True})
    value = random.randbytes(VALUE_BYTES)
    for _ in range(size_mb // 10):
        # At most 80 MB/s, so that the nodes write no blobs.
        end_time = time.monotonic() + 0.125
        for _ in range(10_000_000 // VALUE_BYTES):
            producer.produce(topic, value)
        assert producer.flush(120) == 0
        time.sleep(max(0, end_time - time.monotonic()))


def measure_read_rate(servers: str, topic: str, size_mb: int) -> int:
    """Returns the MB/s of librdkafka on its defaults, from its assignment."""
    consumer = confluent_kafka.Consumer({"bootstrap.servers": servers, "group.id": "unused"})
    with contextlib.closing(consumer):
        consumer.get_watermark_offsets(confluent_kafka.TopicPartition(topic, 0), 30)
        start_time, next_offset = time.monotonic(), 0
        consumer.assign([confluent_kafka.TopicPartition(topic, 0, 0)])
        while next_offset < size_mb * 1_000_000 // VALUE_BYTES:
            for message in consumer.consume(100, 1):
                assert (message.offset(), len(message)) == (next_offset, VALUE_BYTES)
                next_offset += 1
        return round(size_mb / (time.monotonic() - start_time))


def replace_node(cluster: Cluster, node_id: int) -> float:
    """Erases a node, and returns the seconds from its start until the cluster is healthy."""
    cluster.kill_nodes([node_id])
    shutil.rmtree(cluster.get_all_nodes()[node_id].data_dir)
    time.sleep(3)
    start_time = time.monotonic()
    cluster.restart_nodes([node_id])
    wait_until(lambda: not cluster.get_status()["problems"], "a healthy cluster", 600)
    return round(time.monotonic() - start_time, 1)


def measure_replay(directory: Path, _: FaultProxy, arguments: argparse.Namespace) -> None:
    size_mb = arguments.size_mb
    with run_cluster(directory, [URL_SETTING], replay_node_count=1) as cluster:
        storage, replay = cluster.storage_bootstrap_servers, cluster.bootstrap_servers
        produce_history(cluster, "evicted", size_mb, 0)
        wait_until_evicted(cluster)
        produce_history(cluster, "local", size_mb, -1)
        ConfluentClient(storage).create_fork("fork", "evicted")
        for _repeat in range(arguments.repeats):
            rates = {
                name: measure_read_rate(storage, name, size_mb) for name in ["local", "evicted"]
            }
            replace_node(cluster, cluster.get_node().node_id)
            rates |= {name: measure_read_rate(replay, "fork", size_mb) for name in ["cold", "warm"]}
            print(f"replay in MB/s: {rates}", flush=True)


def measure_replacement(directory: Path, _: FaultProxy, arguments: argparse.Namespace) -> None:
    for settings in [[URL_SETTING], []]:
        # Without this limit, a small history is in the Raft log and needs no snapshot.
        with run_cluster(
            Path(tempfile.mkdtemp(dir=directory)), [*settings, "memory_limit_mb=256"]
        ) as cluster:
            for index in range(10):
                produce_history(cluster, f"topic-{index}", arguments.size_mb // 10, 0)
                if index in (0, 9):
                    time.sleep(5)
                    times = [replace_node(cluster, 3) for _ in range(arguments.repeats)]
                    size_mb = arguments.size_mb // 10 * (index + 1)
                    print(
                        f"replacement with {size_mb} MB, store={bool(settings)}: {times} s",
                        flush=True,
                    )


def measure_uploads(directory: Path, proxy: FaultProxy, arguments: argparse.Namespace) -> None:
    command = [str(get_binary()), "bench", "--json", "--profile=node", f"--data-dir={directory}"]
    command += ["--agents=0", "--idle-forks=0", "--history-mb=0", "--repeats=1", "--warmup-s=32"]
    for index, has_store in itertools.product(range(arguments.repeats), [False, True]):
        options = [
            f"--phase-s={arguments.duration_s}",
            *[f"--set={URL_SETTING}{index}"] * has_store,
        ]
        proxy.method_counts.clear()
        report = json.loads(
            subprocess.check_output([*command, *options], stderr=subprocess.DEVNULL)
        )
        sizes = proxy.store.list_objects(f"{PREFIX}{index}").values()
        print(f"store={has_store}: {summarize_report(report)}", end="; ")
        print(
            f"{len(sizes)} objects of {sum(sizes) // 10**6} MB; {dict(proxy.method_counts)}",
            flush=True,
        )


def summarize_report(report: Any) -> str:
    delivery = report["control"]["latencies"]["delivery"]
    core_count = report["control"]["server_cpu_cores"]
    return f"p50 {delivery['p50_ms']} ms, p99 {delivery['p99_ms']} ms, {core_count} cores"


def print_sample(cluster: Cluster, proxy: FaultProxy, label: str) -> None:
    nodes, status = cluster.storage_nodes, cluster.get_status()
    sizes = proxy.store.list_objects(PREFIX).values()
    page_counts = [
        Path(f"/proc/{node.pid}/statm").read_text().split()[1] for node in nodes.values()
    ]
    figures = {
        "disks": sum_metric(nodes, "disk_used_bytes"),
        "resident": sum(map(int, page_counts)) * os.sysconf("SC_PAGE_SIZE"),
        "live": status["object_store"]["stored_bytes"],
        f"{len(sizes)} objects": sum(sizes),
    }
    text = ", ".join(f"{name} {byte_count / 1e6:.0f} MB" for name, byte_count in figures.items())
    lag_ms = status["object_store"]["upload_lag_ms"]
    print(f"{label}: {status['fork_count']} forks, {text}, lag {lag_ms} ms", flush=True)


def run_soak(directory: Path, proxy: FaultProxy, arguments: argparse.Namespace) -> None:
    settings = [URL_SETTING, "local_retention_ms=10000", "object_deletion_delay_ms=30000"]
    with run_cluster(directory, [*settings, "segment_size_kb=512"], replay_node_count=1) as cluster:
        command = [
            str(get_binary()),
            "bench",
            *SOAK_OPTIONS.split(),
            f"--phase-s={arguments.duration_s}",
        ]
        command += [f"--bootstrap-server={cluster.storage_bootstrap_servers}"]
        command += [f"--agent-bootstrap-server={cluster.bootstrap_servers}"]
        with subprocess.Popen(command) as bench, contextlib.ExitStack() as cleanup:
            cleanup.callback(bench.terminate)
            for minute in itertools.count(1):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    bench.wait(60)
                    break
                print_sample(cluster, proxy, f"minute {minute}")
                if minute % 4 == 0:
                    node_id = minute // 4 % 3 + 1
                    cluster.kill_nodes([node_id])
                    if minute % 8 == 0:
                        shutil.rmtree(cluster.storage_nodes[node_id].data_dir)
                    cluster.restart_nodes([node_id])
        for index in range(4):
            print_sample(cluster, proxy, f"{index * 30} s after the last drop")
            time.sleep(30 * (index < 3))


def main() -> None:
    measurements = {
        "replay": measure_replay,
        "replacement": measure_replacement,
        "uploads": measure_uploads,
        "soak": run_soak,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--size-mb", type=int, default=2000, help="the history")
    parser.add_argument("--duration-s", type=int, default=30, help="of `uploads` and `soak`")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--store-directory", help="for MinIO's data; preferably another device")
    arguments = parser.parse_args()
    binary = find_minio() or parser.error("MinIO is not installed; see scripts/test")
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory(dir=arguments.store_directory) as store_directory,
        run_minio(binary, Path(store_directory)) as store,
        FaultProxy(store) as proxy,
    ):
        proxy.delay_s = 0.03
        variables = proxy.create_environment()
        os.environ.clear()
        os.environ.update(variables)
        measurements[arguments.measurement](Path(directory), proxy, arguments)


if __name__ == "__main__":
    main()
