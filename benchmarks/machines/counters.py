"""What one machine spends during a run, and the round trips that it sees meanwhile."""

import collections
import contextlib
import os
import random
import re
import socket
import statistics
import threading
import time
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PROBE_INTERVAL_S = 0.02
REPORTED_THREAD_NAME_COUNT = 6
TCP_COUNTERS = {"InSegs": "segments_in", "OutSegs": "segments_out", "RetransSegs": "retransmits"}


def read_machine_counters() -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return {
        "busy_cores": (sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_S,
        "stolen_cores": ticks[7] / TICKS_PER_S,
        **{name: int(tcp[key]) for key, name in TCP_COUNTERS.items()},
    }


def read_thread_times() -> dict[tuple[str, str], float]:
    """Returns the CPU seconds by thread ID and name. The names lack their numbers."""
    times = {}
    for path in Path("/proc").glob("[0-9]*/task/*/stat"):
        with contextlib.suppress(OSError):
            prefix, fields = path.read_text().rsplit(")", 1)
            thread_id, name = prefix.split(" (", 1)
            ticks = sum(map(int, fields.split()[11:13]))
            times[thread_id, re.sub(r"[-\d]+$", "", name)] = ticks / TICKS_PER_S
    return times


def measure_machine(
    duration_s: float, addresses: list[tuple[str, int]], stop: threading.Event
) -> dict[str, float]:
    """Returns rates a second. A round trip is a TCP handshake with one of `addresses`."""
    threads_before, before = read_thread_times(), read_machine_counters()
    start_time, round_trips_ms = time.monotonic(), []
    while time.monotonic() < start_time + duration_s and not stop.wait(PROBE_INTERVAL_S):
        with socket.socket() as probe:
            probe.settimeout(1)
            probe_time = time.monotonic()
            probe.connect_ex(random.choice(addresses))
            round_trips_ms.append(1000 * (time.monotonic() - probe_time))
    if len(round_trips_ms) < 2:
        return {}
    after, elapsed_s = read_machine_counters(), time.monotonic() - start_time
    figures = {name: (after[name] - before[name]) / elapsed_s for name in after}
    percentiles = statistics.quantiles(round_trips_ms, n=100, method="inclusive")
    figures |= {"round_trip_p50_ms": percentiles[49], "round_trip_p99_ms": percentiles[98]}
    cores: dict[str, float] = collections.defaultdict(float)
    for key, cpu_s in read_thread_times().items():
        cores[f"cores:{key[1]}"] += (cpu_s - threads_before.get(key, 0)) / elapsed_s
    busiest_threads = sorted(cores.items(), key=lambda item: -item[1])
    return figures | dict(busiest_threads[:REPORTED_THREAD_NAME_COUNT])


def format_figures(machines: list[dict[str, float]]) -> str:
    """Gives the median and the maximum of each figure that most of `machines` have."""
    values: dict[str, list[float]] = collections.defaultdict(list)
    for figures in machines:
        for name, value in figures.items():
            values[name].append(value)

    def format_value(value: float) -> str:
        return f"{value:.0f}" if value >= 10 else f"{value:.2f}"

    return " ".join(
        f"{name}={format_value(statistics.median(samples))}/{format_value(max(samples))}"
        for name, samples in values.items()
        if 2 * len(samples) > len(machines)
    )
