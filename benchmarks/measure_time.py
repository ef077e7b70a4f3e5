"""Runs `freight` with agents on one host, and prints where the storage nodes' time goes.

    PYTHONPATH=tests python benchmarks/measure_time.py target/release/forklog --ingest-mb-s 15

Each row has the median node, the node at the 90th percentile and the highest one. The client is
the built-in one, since librdkafka needs a thread for each of 400 consumers and 60 nodes.
"""

import argparse
import json
import mmap
import os
import resource
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from measure_host import Row, format_freight, start_cluster

from support.http import HttpClient

PROBE_COUNT = 1000
PAGE_BYTES = 4096
THREAD_NAMES = ["production", "replication", "links", "fork"]
APPEND = "forklog_production_append_seconds"


def measure_duration(operation: Callable[[], object]) -> str:
    durations_ms = []
    for _ in range(PROBE_COUNT):
        start_time = time.perf_counter()
        operation()
        durations_ms.append(1000 * (time.perf_counter() - start_time))
    percentiles = statistics.quantiles(durations_ms, n=100)
    return f"p50 {percentiles[49]:.3f} ms, p99 {percentiles[98]:.3f} ms"


def measure_synced_write() -> str:
    with tempfile.NamedTemporaryFile() as file, mmap.mmap(-1, PAGE_BYTES) as page:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        try:
            return measure_duration(lambda: os.pwrite(descriptor, page, 0))
        finally:
            os.close(descriptor)


def measure_round_trip() -> str:
    def echo_messages(connection: socket.socket) -> None:
        with connection:
            while message := connection.recv(PAGE_BYTES):
                connection.sendall(message)

    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as client,
    ):
        threading.Thread(target=echo_messages, args=[server.accept()[0]]).start()
        return measure_duration(lambda: (client.send(bytes(1000)), client.recv(PAGE_BYTES)))


def read_counters(node: Any) -> dict[str, float]:
    text = HttpClient(node["http_address"]).send_request("GET", "/metrics").body.decode()
    pairs = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    counters = {series: float(value) for series, value in pairs}
    counters["time"] = time.monotonic()
    process = Path(f"/proc/{node['pid']}")
    fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
    counters["user"], counters["kernel"] = (
        int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:13]
    )
    for name in THREAD_NAMES:
        counters[f"{name} running"] = counters[f"{name} runnable"] = 0
    for thread in (process / "task").iterdir():
        try:
            name = (thread / "comm").read_text().strip()
            running_ns, runnable_ns, _ = (thread / "schedstat").read_text().split()
        except (FileNotFoundError, ProcessLookupError):
            continue
        if name in THREAD_NAMES:
            counters[f"{name} running"] += int(running_ns) / 1e9
            counters[f"{name} runnable"] += int(runnable_ns) / 1e9
    return counters


def get_append_bound_ms(increases: dict[str, float], share: float) -> float:
    """Returns the upper bound of the first bucket that has `share` of the appends."""
    prefix = f'{APPEND}_bucket{{le="'
    return min(
        1000 * float(series.removeprefix(prefix).removesuffix('"}'))
        for series, count in increases.items()
        if series.startswith(prefix) and count >= share * increases[f"{APPEND}_count"]
    )


def summarize_node(before: dict[str, float], after: dict[str, float]) -> dict[str, float]:
    increases = {series: value - before.get(series, 0) for series, value in after.items()}
    duration_s, sync_s = increases["time"], increases["forklog_wal_sync_seconds_total"]
    append_count = increases[f"{APPEND}_count"]
    thread_times = [f"{name} {state}" for name in THREAD_NAMES for state in ("running", "runnable")]
    return {
        "append mean, ms": 1000 * increases[f"{APPEND}_sum"] / append_count,
        "append p50 below, ms": get_append_bound_ms(increases, 0.5),
        "append p99 below, ms": get_append_bound_ms(increases, 0.99),
        "appends a second": append_count / duration_s,
        "WAL sync mean, ms": 1000 * sync_s / increases["forklog_wal_syncs_total"],
        "WAL syncs a second": increases["forklog_wal_syncs_total"] / duration_s,
        "in WAL sync, %": 100 * sync_s / duration_s,
        **{
            f"{name}, % of a core": 100 * increases[name] / duration_s
            for name in ["user", "kernel", *thread_times]
        },
    }


def print_nodes(summaries: list[dict[str, float]]) -> None:
    slowest = max(summaries, key=lambda summary: summary["append mean, ms"])
    print("| Storage nodes | Median | 90% | Highest | The node with the slowest appends |")
    for label in slowest:
        values = sorted(summary[label] for summary in summaries)
        row = [values[len(values) // 2], values[len(values) * 9 // 10], values[-1], slowest[label]]
        print(f"| {label} | {' | '.join(f'{value:.4g}' for value in row)} |")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--ingest-mb-s", type=int, default=15)
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    print(f"synced write of 4 KiB: {measure_synced_write()}; round trip: {measure_round_trip()}")
    row = Row(
        f"--nodes {arguments.nodes} --replay-nodes 2 --set memory_limit_mb=512",
        "--profile freight --client builtin --history-mb 2000 --warmup-s 3 --control-s 10"
        f" --ramp-s 3 --phase-s 15 --ingest-mb-s {arguments.ingest_mb_s}",
        format_freight,
    )
    with start_cluster(arguments.binary, row) as cluster_path, tempfile.TemporaryFile() as output:
        nodes = json.loads(cluster_path.read_text())["nodes"]
        nodes = [node for node in nodes if node["node_id"] <= arguments.nodes]
        flags = [*row.generator_flags.split(), f"--cluster-file={cluster_path}", "--json"]
        samples = []
        with subprocess.Popen(
            [arguments.binary, "bench", *flags], stdout=output, stderr=subprocess.PIPE, text=True
        ) as process:
            for message in process.stderr or []:
                print(message, end="", flush=True)
                if message.startswith(("Measuring production with agents", "Letting")):
                    samples.append([read_counters(node) for node in nodes])
        if process.returncode:
            raise RuntimeError(f"`forklog bench` exited with {process.returncode}")
        output.seek(0)
        report = json.load(output)
    print(row.format_report(report))
    for phase in ("control", "agents"):
        for name, summary in report[phase]["latencies"].items():
            print(f"{phase} {name}: p50 {summary['p50_ms']:.1f} ms, p99 {summary['p99_ms']:.1f} ms")
    print({name: value for name, value in report["agents"].items() if name.endswith("cores")})
    print_nodes([summarize_node(*pair) for pair in zip(*samples, strict=True)])


if __name__ == "__main__":
    main()
