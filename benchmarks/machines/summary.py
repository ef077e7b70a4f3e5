"""Merges and prints the results of one run."""

import json
import shlex
import subprocess
from pathlib import Path
from typing import Any

from .counters import format_figures
from .plan import ROLES, Run

LATENCIES = ["delivery", "acknowledgement", "scheduling_delay"]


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


def merge_reports(run: Run, reports: dict[int, str], directory: Path) -> bool:
    """Returns whether every check passed."""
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
        for phase in report["phases"]:
            if phase["kind"] in ("control", "agents"):
                print(f"  {format_phase(phase)}")
        print(f"  {format_machines(report, reports)}")
    print(f"  {((merge.stdout if run.system == 'relay' else '') + merge.stderr).strip()}")
    return merge.returncode == 0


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
    reports = {index: results[index]["report"] for index in generators}
    is_correct &= merge_reports(run, reports, directory)
    for role in ROLES:
        if indexes := [index for index in run.list_machines(role) if index in results]:
            print(f"  {role}: {format_figures([results[index]['figures'] for index in indexes])}")
    return is_correct
