"""Runs `forklog bench --profile freight` in several layouts, and prints one line for each run.

    python benchmarks/measure_agents.py [--binaries A B] [--repeats 3] --flags='--phase-s 15' \
        -- '--nodes 6' '--nodes 6 --replay-nodes 2 --store'

A layout has flags of `forklog bench`, and `--store` for an object store in a temporary directory.
"""

import argparse
import json
import re
import resource
import shlex
import statistics
import subprocess
import tempfile
import threading
import urllib.request
from collections import Counter, defaultdict
from typing import Any

SAMPLE_INTERVAL_S = 1.0
# By the label in the output: the series, and its unit. The lowest, median and highest are printed.
GAUGES = {
    "work_limit_mb_s": ("forklog_fork_work_limit", 1e6),
    "disk_depth": ('forklog_disk_depth_limit{class="fork"}', 1),
    "backlog": ("forklog_replay_backlog", 1),
}
Samples = dict[str, list[float]]


def sample_gauges(ports: list[int], samples: Samples, stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_S):
        for port in ports:
            try:
                with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=1) as file:
                    lines = file.read().decode().splitlines()
            except OSError:
                continue
            values = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
            for label, (series, unit) in GAUGES.items():
                samples[label].append(float(values.get(series, 0)) / unit)


def run_benchmark(binary: str, flags: list[str], base_port: int) -> tuple[Any, Samples]:
    """Returns the report, and the gauges of six storage nodes while agents were measured."""
    samples: Samples = defaultdict(list)
    node_count = int(flags[flags.index("--nodes") + 1]) if "--nodes" in flags else 6
    ports = [base_port + node_count + index for index in range(min(node_count, 6))]
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output:
        if "--store" in flags:
            flags = [flag for flag in flags if flag != "--store"]
            flags += ["--set", f"object_store_url=file://{directory}"]
        command = [binary, "bench", "--profile", "freight", "--json", f"--base-port={base_port}"]
        messages, stop_event = [], threading.Event()
        with subprocess.Popen(
            command + flags, stdout=output, stderr=subprocess.PIPE, text=True
        ) as process:
            for message in process.stderr or []:
                messages.append(message)
                stop_event.set()
                if message.startswith("Measuring production with agents"):
                    stop_event = threading.Event()
                    threading.Thread(
                        target=sample_gauges, args=(ports, samples, stop_event)
                    ).start()
        stop_event.set()
        if output.tell() == 0:
            raise RuntimeError("".join(messages[-3:]).strip())
        output.seek(0)
        return json.load(output), samples


def format_values(values: list[float | None]) -> str:
    return "/".join("-" if value is None else f"{value:.{value < 100:d}f}" for value in values)


def format_run(report: Any, samples: Samples) -> str:
    control, agents = phases = report["control"], report["agents"]

    def get_latency(phase: Any, name: str, statistic: str) -> float | None:
        summary: dict[str, float] = phase["latencies"].get(name, {})
        return summary.get(f"{statistic}_ms")

    figures = {
        "p50": [get_latency(phase, "delivery", "p50") for phase in phases],
        "p99": [get_latency(phase, "delivery", "p99") for phase in phases],
        "max": [get_latency(phase, "delivery", "max") for phase in phases],
        "ack_p99": [get_latency(phase, "acknowledgement", "p99") for phase in phases],
        "5s_p99": control["interval_p99_ms"] + [None] + agents["interval_p99_ms"],
        "replay": [agents["replay_mb_s"]],
        "task": [get_latency(agents, "task", statistic) for statistic in ("p50", "p99")],
        "create": [get_latency(agents, "narrow_fork_creation", name) for name in ("p50", "p99")],
        "first": [get_latency(agents, "fork_first_record", name) for name in ("p50", "p99")],
        "cores": [
            agents[f"{name}_cpu_cores"]
            for name in ("server", "replay_node", "production_generator", "agent_generator")
        ],
        "stolen": [phase["generator_stolen_cores"] for phase in phases],
        **{
            label: [min(values), statistics.median(values), max(values)]
            for label, values in samples.items()
        },
    }
    counts = "/".join(str(agents[f"tasks_{name}"]) for name in ("done", "refused", "started"))
    measurements = report["raw"]["measurements"]
    errors = [
        f"{name}={measurements[name]['count']} ({measurements[name]['messages'][0][:120]})"
        for name in ("violations", "production_errors", "agent_errors", "fork_refusals")
        if measurements[name]["count"]
    ]
    pairs = [f"{name}={format_values(values)}" for name, values in figures.items()]
    return " ".join([f"done/refused/started={counts}", *pairs, *errors])


def format_counters(report: Any, pattern: str) -> str:
    """Returns the rate of each counter, summed over the nodes, in the phases with agents."""
    totals: Counter[str] = Counter()
    phases = zip(report["phases"], report["raw"]["measurements"]["phases"], strict=True)
    duration_s = 0.0
    for summary, measurements in phases:
        if summary["kind"] == "agents":
            duration_s += summary["duration_s"]
            for node in measurements["nodes"].values():
                prefix = "replay:" if node["is_replay_node"] else ""
                for series, increase in node["increases"].items():
                    totals[prefix + series.removeprefix("forklog_")] += increase
    selected = sorted(series for series in totals if re.search(pattern, series))
    return " ".join(f"{series}={totals[series] / duration_s:.4g}" for series in selected)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("layouts", nargs="+")
    parser.add_argument("--binaries", nargs="+", default=["target/release/forklog"])
    parser.add_argument("--flags", default="", help="flags of all layouts")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=13000)
    parser.add_argument("--counters", metavar="REGEX", help="also print these counters' rates")
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    for _ in range(arguments.repeats):
        for layout in arguments.layouts:
            for binary in arguments.binaries:
                flags = shlex.split(f"{arguments.flags} {layout}")
                name = f"{binary} {layout}" if len(arguments.binaries) > 1 else layout
                try:
                    report, samples = run_benchmark(binary, flags, arguments.base_port)
                except RuntimeError as error:
                    print(f"[{name}] failed: {error}", flush=True)
                    continue
                print(f"[{name}] {format_run(report, samples)}", flush=True)
                if arguments.counters:
                    print(format_counters(report, arguments.counters), flush=True)


if __name__ == "__main__":
    main()
