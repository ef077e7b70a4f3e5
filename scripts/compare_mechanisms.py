"""Runs `forklog bench` with other isolation mechanisms disabled in each phase.

Usage: compare_mechanisms.py BINARY SEED VARIANT,... [BENCH FLAGS]. A variant is `none`, or
mechanisms joined by `+`. SEED shuffles the variants.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

MECHANISMS = [
    "queue", "refusal", "pacer", "pacerfb", "surplus", "charges", "credits", "disk", "diskfb",
    "stall", "higher", "heads", "slicing", "socket", "idle", "hostq", "inflight", "staged",
    "window", "recovery",
]  # fmt: skip


def format_latency(phase: dict[str, Any], name: str) -> str:
    latency = phase["latencies"].get(name)
    values = [latency["p50_ms"], latency["p99_ms"]] if latency else []
    return "/".join(f"{value:.{int(value < 30)}f}" for value in values) or "-"


def main() -> None:
    binary, seed, variant_list, *flags = sys.argv[1:]
    variants = variant_list.split(",")
    random.Random(seed).shuffle(variants)
    with tempfile.TemporaryDirectory() as directory:
        mask_path, report_path = Path(directory, "mask"), Path(directory, "report")
        with report_path.open("w") as report_file:
            process = subprocess.Popen(
                [binary, "bench", "--json", "--repeats", str(len(variants)), *flags],
                env={**os.environ, "EXPERIMENT_MASK_FILE": str(mask_path)},
                stdout=report_file,
                stderr=subprocess.PIPE,
                text=True,
            )
        remaining, line = iter(variants), ""
        for line in process.stderr or []:
            if "without agents" in line:
                names = set(next(remaining).split("+")) - {"none"}
                mask_path.write_text(str(sum(1 << MECHANISMS.index(name) for name in names)))
        if process.wait():
            print("failed:", line[-300:])
        report = json.loads(report_path.read_text() or '{"phases": []}')
    phases = [phase for phase in report["phases"] if phase["kind"] in ("control", "agents")]
    rows = zip(variants, phases[::2], phases[1::2], strict=False)
    for variant, control, agents in sorted(rows, key=lambda row: row[0]):
        print(
            variant[:18],
            format_latency(control, "delivery"),
            format_latency(agents, "delivery"),
            f"R{agents['replay_mb_s']:.0f} A{agents['fork_append_mb_s']:.0f}",
            f"F{agents['tasks_finished_per_s'] or agents['abuse_operations_per_s']:.1f}",
            "/".join(str(agents[f"tasks_{name}"]) for name in ("done", "refused", "failed")),
            format_latency(agents, "fork_first_record"),
            format_latency(agents, "task"),
            f"E{agents['production_errors']} G{agents['agent_generator_cpu_cores']:.0f}",
        )


if __name__ == "__main__":
    main()
