#!/usr/bin/env python3
"""Plots the servers' disk, memory and file descriptors during a benchmark run. Needs matplotlib."""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot, rcParams

# The title, the size of its unit, and the label of each field of a sample.
PANELS = [
    ("Disk of all nodes, GB", 1e9, {"disk_used_bytes": "used", "fork_held_bytes": "held by forks"}),
    ("Resident memory of the largest node, MiB", 2**20, {"max_node_resident_bytes": ""}),
    ("Resident memory of all nodes, MiB", 2**20, {"resident_bytes": ""}),
    ("File descriptors of all nodes", 1, {"open_descriptors": ""}),
]


def plot_report(report_path: Path, output_path: Path) -> None:
    samples = json.loads(report_path.read_text())["raw"]["measurements"]["server_samples"]
    if not samples:
        raise SystemExit(
            f"{report_path} has no samples: run forklog bench with --sample-interval-s"
        )
    node_count = max(sample["node_count"] for sample in samples)
    samples = [sample for sample in samples if sample["node_count"] == node_count]
    minutes = [sample["time_s"] / 60 for sample in samples]

    rcParams["svg.fonttype"] = "none"
    figure, grid = pyplot.subplots(2, 2, figsize=(10, 5.5), sharex=True, layout="constrained")
    for axes, (title, unit, labels) in zip(grid.flat, PANELS, strict=True):
        for field, label in labels.items():
            axes.plot(minutes, [sample[field] / unit for sample in samples], label=label)
        axes.set(title=title, xlim=(0, minutes[-1]), ylim=(0, axes.get_ylim()[1] * 1.15))
        axes.grid(alpha=0.3)
        if len(labels) > 1:
            axes.legend(loc="lower right")
    figure.supxlabel("Minutes")
    figure.savefig(output_path, metadata={"Date": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the output of forklog bench --json")
    parser.add_argument("output", type=Path, help="an .svg or .png file")
    arguments = parser.parse_args()
    plot_report(arguments.report, arguments.output)
