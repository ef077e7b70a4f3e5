"""Loads three nodes of forklog or Apache Kafka with librdkafka, and prints one line for each rate.

    export PYTHONPATH=tests KAFKA_HOME=/opt/kafka
    python benchmarks/measure_ingest.py kafka --phase-s 60 50 100 200
    python benchmarks/measure_ingest.py forklog --phase-s 60 50 100 200

The generator is `forklog bench --profile ingest`, from a build with `--features librdkafka`.
"""

import argparse
import contextlib
import json
import os
import shlex
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from support.cluster import Cluster
from support.kafka_cluster import run_kafka

RETENTION_MS = 10_000
WARMUP_S = 3
KAFKA_JAVA_OPTIONS = "-XX:ActiveProcessorCount=8 -XX:+UseParallelGC -XX:+UseTransparentHugePages"
KAFKA_SETTINGS = {
    "num.replica.fetchers": 2,
    "num.network.threads": 4,
    "num.io.threads": 8,
    "socket.send.buffer.bytes": -1,
    "socket.receive.buffer.bytes": -1,
    "replica.socket.receive.buffer.bytes": -1,
    "broker.session.timeout.ms": 9000,
    "log.segment.bytes": 64 << 20,
    "log.retention.check.interval.ms": 1000,
    "log.initial.task.delay.ms": 0,
    "log.segment.delete.delay.ms": 1000,
}


@contextlib.contextmanager
def start_servers(system: str, settings: list[str]) -> Iterator[tuple[str, list[int]]]:
    """Yields the bootstrap servers and the process IDs."""
    overrides = dict(setting.split("=", 1) for setting in settings)
    with tempfile.TemporaryDirectory() as directory:
        if system == "kafka":
            os.environ.setdefault("_JAVA_OPTIONS", f"{KAFKA_JAVA_OPTIONS} -Xms2g -Xmx2g")
            with run_kafka(Path(directory), settings=KAFKA_SETTINGS | overrides) as kafka:
                yield kafka.bootstrap_servers, [process.pid for process in kafka.processes.values()]
        else:
            with contextlib.closing(Cluster(Path(directory), overrides)) as cluster:
                cluster.create_nodes(3)
                cluster.initialize()
                yield cluster.bootstrap_servers, [node.pid for node in cluster.nodes.values()]


def sum_written_bytes(process_ids: list[int]) -> int:
    texts = (Path(f"/proc/{process_id}/io").read_text() for process_id in process_ids)
    return sum(int(text.split("\nwrite_bytes: ")[1].split()[0]) for text in texts)


def measure_rate(command: list[str], rate_mb_s: float, phase_s: float) -> str:
    flags = [f"--ingest-mb-s={rate_mb_s}", f"--phase-s={phase_s}"]
    result = subprocess.run([*command, *flags], capture_output=True, text=True)
    if result.returncode:
        return f"failed: {result.stderr.strip()[-300:]}"
    phase = json.loads(result.stdout)["control"]
    delivery = phase["latencies"]["delivery"]
    return (
        f"p50={delivery['p50_ms']:.1f} p99={delivery['p99_ms']:.1f}"
        f" worst_5s_p99={max(phase['interval_p99_ms']):.0f}"
        f" scheduling_p99={phase['latencies']['scheduling_delay']['p99_ms']:.1f}"
        f" cores={phase['server_cpu_cores']:.1f}"
        f" generator_cores={phase['production_generator_cpu_cores']:.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("system", choices=["forklog", "kafka"])
    parser.add_argument("rates", nargs="+", type=float, metavar="MB_S")
    parser.add_argument("--generator", default="target/release/forklog")
    parser.add_argument("--flags", default="", help="further flags of the generator")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--phase-s", type=float, default=300)
    parser.add_argument("--jit-warmup-s", type=float, default=15, help="only for Kafka")
    arguments = parser.parse_args()
    with start_servers(arguments.system, arguments.set) as (servers, process_ids):
        command = [
            *(arguments.generator, "bench", "--profile=ingest", "--client=librdkafka", "--json"),
            *(f"--bootstrap-server={servers}", f"--server-pids={','.join(map(str, process_ids))}"),
            *(
                f"--retention-ms={RETENTION_MS}",
                f"--warmup-s={WARMUP_S}",
                *shlex.split(arguments.flags),
            ),
        ]
        if arguments.system == "kafka":
            measure_rate(command, 100, arguments.jit_warmup_s)
        for rate_mb_s in arguments.rates:
            start_bytes = sum_written_bytes(process_ids)
            summary = measure_rate(command, rate_mb_s, arguments.phase_s)
            ingest_bytes = rate_mb_s * 1e6 * (WARMUP_S + arguments.phase_s)
            summary += (
                f" writes={(sum_written_bytes(process_ids) - start_bytes) / ingest_bytes:.1f}x"
            )
            print(f"[{arguments.system} {rate_mb_s:g} MB/s] {summary}", flush=True)


if __name__ == "__main__":
    main()
