"""Merges and prints the results of one run."""

import json
import shlex
import subprocess
from pathlib import Path
from typing import Any

from .counters import average_samples, format_figures, group_values
from .plan import ROLES, Run

LATENCIES = ["delivery", "acknowledgement", "scheduling_delay"]
MEASURED_PHASES = ["control", "agents"]


def format_phase(phase: dict[str, Any]) -> str:
    figures = [
        f"{name}_ms={latency['p50_ms']:.1f}/{latency['p99_ms']:.1f}/{latency['p999_ms']:.0f}"
        for name in LATENCIES
        if (latency := phase["latencies"].get(name))
    ]
    for name in ["interval_p99_ms", "interval_max_ms"]:
        figures.append(f"{name}={','.join(f'{value or 0:.0f}' for value in phase[name])}")
    return f"{phase['kind']}: {' '.join(figures)}"


def format_machines(report: dict[str, Any], reports: dict[int, str]) -> str:
    """Shows whether one machine sets the figures of the first control phase."""
    phases = (json.loads(text)["control"]["latencies"] for text in reports.values())
    generators = (f"{phase['delivery']['p99_ms']:.0f}" for phase in phases if "delivery" in phase)
    metric, means = "forklog_production_append_seconds", []
    for node in report["raw"]["measurements"]["phases"][1]["nodes"].values():
        if count := node["increases"].get(f"{metric}_count"):
            means.append(f"{1000 * node['increases'][f'{metric}_sum'] / count:.1f}")
    return f"p99_ms_by_generator={','.join(generators)} mean_append_ms_by_node={','.join(means)}"


def merge_reports(
    run: Run, reports: dict[int, str], directory: Path
) -> tuple[bool, list[tuple[str, float]]]:
    """Returns whether every check passed, and the phases after the warm-up with their durations."""
    phases: list[tuple[str, float]] = [("control", run.phase_s)]
    paths = [directory / f"report-{index}.json" for index in reports]
    for path, report in zip(paths, reports.values(), strict=True):
        path.write_text(report)
    arguments = ["merge"] if run.system == "relay" else ["bench", "merge", "--json"]
    command = [*shlex.split(run.client_command), *arguments, *map(str, paths)]
    merge = subprocess.run(command, capture_output=True, text=True)
    for path in paths:
        path.unlink()
    if run.system == "forklog" and merge.stdout:
        (directory / "report.json").write_text(merge.stdout)
        report = json.loads(merge.stdout)
        phases = [(phase["kind"], phase["duration_s"]) for phase in report["phases"][1:]]
        for phase in report["phases"]:
            if phase["kind"] in MEASURED_PHASES:
                print(f"  {format_phase(phase)}")
        print(f"  {format_machines(report, reports)}")
    print(f"  {((merge.stdout if run.system == 'relay' else '') + merge.stderr).strip()}")
    return merge.returncode == 0, phases


def print_machines(run: Run, results: dict[int, Any], phases: list[tuple[str, float]]) -> None:
    setup_times = group_values([result["setup_times"] for result in results.values()])
    if setup_times:
        steps = (f"{line} at {max(times):.0f} s" for line, times in setup_times.items())
        print(f"  setup: {'; '.join(steps)}")
    start_s = 0.0
    for kind, duration_s in phases:
        for role in ROLES if kind in MEASURED_PHASES else []:
            machines = [
                average_samples(results[index]["samples"], start_s, duration_s)
                for index in run.list_machines(role)
                if index in results
            ]
            if machines:
                print(f"  {kind}, {role}: {format_figures(machines)}")
        start_s += duration_s


def print_summary(run: Run, results: dict[int, Any], directory: Path) -> bool:
    """Returns whether every check passed. A server can be lost, but no generator or recorder."""
    clients = run.list_machines("production", "agent", "recorder")
    is_correct = all(index in results for index in clients)
    for index, role in enumerate(run.list_roles()):
        result = results.get(index)
        if result is None:
            print(f"  {role} {index} is lost")
        elif "error" in result:
            print(f"  {role} {index} failed with {result['error']}")
            is_correct = False
        elif role == "recorder" and "report" in result:
            report = json.loads(result["report"])
            del report["operations"]
            print(f"  recorder {index}: {json.dumps(report)}")
    generators = [index for index in run.list_machines("production", "agent") if index in results]
    reports = {index: results[index].pop("report") for index in generators}
    (directory / "machines.json").write_text(json.dumps(results))
    are_checks_passed, phases = merge_reports(run, reports, directory)
    print_machines(run, results, phases)
    return is_correct and are_checks_passed
