"""Runs the one-host rows of docs/performance.md against one server binary, and prints their lines.

    PYTHONPATH=tests python benchmarks/measure_host.py SERVER_BINARY [ROW ...]

Each row has a new `forklog dev` cluster in $TMPDIR, so that one generator can load any release.
The generator needs a build with `--features librdkafka`.
"""

import argparse
import contextlib
import json
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from support.cluster import find_free_base_port, load_dev_cluster, start_process
from support.waiting import wait_until

ROW_TIMEOUT_S = 240
# The nodes of each role have at most a third of the history on their disks as memory.
STORAGE_MEMORY_MB = 166
REPLAY_MEMORY_MB = 250
FREIGHT_FLAGS = (
    "--profile freight --history-mb 2000 --warmup-s 3 --control-s 8 --ramp-s 3 --phase-s 12"
)
FREIGHT_CLUSTER = f"--nodes 6 --set memory_limit_mb={STORAGE_MEMORY_MB}"
# The threads are those that `forklog server` starts on 32 cores.
NODE_SETTINGS = "--set balancing_enabled=false --set production_threads=4 --set fork_threads=8"
SIXTY_NODES = f"--nodes 60 --set initial_shard_count=480 --set memory_limit_mb=512 {NODE_SETTINGS}"


class Row(NamedTuple):
    cluster_flags: str
    generator_flags: str
    format_report: Callable[[Any], str]
    parent_directory: str | None = None


def format_freight(report: Any) -> str:
    control, agents = report["control"], report["agents"]

    def format_latency(phase: Any, name: str, statistic: str = "p99") -> str:
        return f"{phase['latencies'].get(name, {}).get(f'{statistic}_ms', float('nan')):.1f}"

    measurements = report["raw"]["measurements"]
    error_counts = (measurements[name]["count"] for name in ("violations", "production_errors"))
    return (
        f"p99={format_latency(control, 'delivery')}>{format_latency(agents, 'delivery')}"
        f" p50={format_latency(agents, 'delivery', 'p50')}"
        f" done={agents['tasks_done']}/{agents['tasks_started']} refused={agents['tasks_refused']}"
        f" replay={agents['replay_mb_s']:.0f}"
        f" create={format_latency(agents, 'narrow_fork_creation')}"
        f" first={format_latency(agents, 'fork_first_record')}"
        f" cores={agents['server_cpu_cores']:.1f} stolen={agents['generator_stolen_cores']:.1f}"
        f" errors={sum(error_counts)}"
    )


def format_node_load(report: Any) -> str:
    return (
        f"p50={report['delivery']['p50_ms']:.1f} p99={report['delivery']['p99_ms']:.1f}"
        f" cpu_us={report['cpu_us_per_record']:.0f} peers={report['raft_peers']:.0f}"
        f" stolen={report['stolen_cores']:.1f}"
    )


def format_forks(report: Any) -> str:
    depth_ratio = report["depth_1_median_read_mb_s"] / report["depth_64_median_read_mb_s"]
    memory_mb = [report[f"idle_{count}_forks_max_node_memory_mb"] for count in (0, 30000)]
    return (
        f"rate={report['rate_forks_per_s']:.0f} depth_64={depth_ratio:.2f}"
        f" memory_mb={memory_mb[0]:.0f}>{memory_mb[1]:.0f}"
        f" release_s={report['idle_30000_forks_release_s']:.1f}"
    )


def create_freight_row(client: str, replay_node_count: int) -> Row:
    cluster_flags = f"{FREIGHT_CLUSTER} --replay-nodes {replay_node_count}"
    return Row(cluster_flags, f"{FREIGHT_FLAGS} --client {client}", format_freight)


def create_node_row(cluster_flags: str, rate: int, parent_directory: str | None = None) -> Row:
    thread_count = 8 if rate > 25_000 else 4
    flags = f"--records-per-s {rate} --generator-threads {thread_count} --warmup-s 2 --phase-s 5"
    return Row(cluster_flags, f"node-load {flags}", format_node_load, parent_directory)


ROWS = {
    "builtin": create_freight_row("builtin", 0),
    "builtin-replay": create_freight_row("builtin", 2),
    "librdkafka": create_freight_row("librdkafka", 0),
    "librdkafka-replay": create_freight_row("librdkafka", 2),
    "node-500": create_node_row(f"--nodes 3 --set initial_shard_count=24 {NODE_SETTINGS}", 500),
    "node-25000": create_node_row(SIXTY_NODES, 25_000),
    "node-75000": create_node_row(SIXTY_NODES, 75_000),
    "node-75000-tmpfs": create_node_row(SIXTY_NODES, 75_000, "/dev/shm"),
    "forks": Row("--nodes 3", "forks --only depth,idle,rate --depths 1,64", format_forks),
}


@contextlib.contextmanager
def start_cluster(binary: str, row: Row) -> Iterator[Path]:
    """Yields the path of cluster.json."""
    with tempfile.TemporaryDirectory(dir=row.parent_directory) as directory:
        data_directory, log_path = Path(directory, "cluster"), Path(directory, "dev.log")
        cluster_path = data_directory / "cluster.json"
        options = [f"--data-dir={data_directory}", f"--base-port={find_free_base_port()}"]
        process = start_process([binary, "dev", *options, *row.cluster_flags.split()], log_path)
        with process, contextlib.ExitStack() as stack:
            stack.callback(process.terminate)
            wait_until(lambda: process.poll() is not None or cluster_path.exists(), "cluster.json")
            if process.poll() is not None:
                raise RuntimeError(log_path.read_text())
            cluster = stack.enter_context(contextlib.closing(load_dev_cluster(data_directory)))
            stack.callback(cluster.kill_nodes, cluster.storage_nodes)
            # `forklog dev --set` applies to both roles.
            cluster.kill_nodes(cluster.replay_nodes)
            for node in cluster.replay_nodes.values():
                node.update_settings(memory_limit_mb=REPLAY_MEMORY_MB)
            cluster.restart_nodes(cluster.replay_nodes)
            description = json.loads(cluster_path.read_text())
            for entry in description["nodes"]:
                entry["pid"] = cluster.get_all_nodes()[entry["node_id"]].pid
            cluster_path.write_text(json.dumps(description))
            yield cluster_path


def measure_row(server_binary: str, generator: str, row: Row) -> str:
    with start_cluster(server_binary, row) as cluster_path:
        flags = [*row.generator_flags.split(), f"--cluster-file={cluster_path}", "--json"]
        result = subprocess.run(
            [generator, "bench", *flags], capture_output=True, text=True, timeout=ROW_TIMEOUT_S
        )
    if result.returncode:
        raise RuntimeError(result.stderr)
    return row.format_report(json.loads(result.stdout))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("server_binary")
    parser.add_argument("rows", nargs="*", default=list(ROWS), help=", ".join(ROWS))
    parser.add_argument("--generator", default="target/release/forklog")
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    for name, row in [(name, ROWS[name]) for name in arguments.rows]:
        start_time = time.monotonic()
        try:
            summary = measure_row(arguments.server_binary, arguments.generator, row)
        except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
            summary = f"failed: {str(error).strip()[-300:]}"
        print(f"[{name}, {time.monotonic() - start_time:.0f} s] {summary}", flush=True)


if __name__ == "__main__":
    main()
