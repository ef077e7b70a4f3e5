"""What one machine spends during a run, and the round trips that it sees meanwhile."""

import collections
import contextlib
import http.client
import os
import random
import re
import shutil
import socket
import statistics
import threading
import time
import urllib.request
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PROBE_INTERVAL_S = 0.02
# The same as that of the percentiles in a report of `forklog bench`.
SAMPLE_INTERVAL_S = 5
REPORTED_THREAD_NAME_COUNT = 6
TCP_COUNTERS = {"InSegs": "segments_in", "OutSegs": "segments_out", "RetransSegs": "retransmits"}
GAUGES = [
    "leaders",
    "leaderless_shards",
    "under_replicated_shards",
    "object_upload_lag_seconds",
    "replay_backlog",
]


def read_machine_counters() -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    # The busiest interface counts, since a tunnel's bytes pass through several.
    interfaces = [line.split(":")[1].split() for line in lines if line.split()[0] != "lo:"]
    return {
        "busy_cores": (sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_S,
        "stolen_cores": ticks[7] / TICKS_PER_S,
        "mb_in": max((int(fields[0]) for fields in interfaces), default=0) / 1e6,
        "mb_out": max((int(fields[8]) for fields in interfaces), default=0) / 1e6,
        **{name: int(tcp[key]) for key, name in TCP_COUNTERS.items()},
    }


def read_thread_times() -> dict[tuple[str, str], float]:
    """Returns the CPU seconds by thread ID and name. The names lack their numbers."""
    times = {}
    for path in Path("/proc").glob("[0-9]*/task/*/stat"):
        # A thread can exit during the read, and its name need not be UTF-8.
        with contextlib.suppress(OSError, ValueError):
            prefix, fields = path.read_text().rsplit(")", 1)
            thread_id, name = prefix.split(" (", 1)
            ticks = sum(map(int, fields.split()[11:13]))
            times[thread_id, re.sub(r"[-\d]+$|/.*", "", name)] = ticks / TICKS_PER_S
    return times


def read_gauges(metrics_url: str) -> dict[str, float]:
    """Returns nothing for a node that does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(metrics_url, timeout=1) as response:
            text = response.read().decode()
    except (OSError, http.client.HTTPException):
        return {}
    pairs = re.findall(rf"^forklog_({'|'.join(GAUGES)}) (\S+)$", text, re.MULTILINE)
    return {name: float(value) for name, value in pairs}


def measure_interval(
    end_time: float, addresses: list[tuple[str, int]], stop: threading.Event
) -> dict[str, float]:
    """Returns rates a second. A round trip is a TCP handshake with one of `addresses`."""
    threads_before, before = read_thread_times(), read_machine_counters()
    start_time, round_trips_ms = time.monotonic(), []
    while time.monotonic() < end_time and not stop.wait(PROBE_INTERVAL_S):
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


def sample_machine(
    warmup_s: float,
    addresses: list[tuple[str, int]],
    metrics_url: str | None,
    data_directory: Path,
    stop: threading.Event,
) -> list[dict[str, float]]:
    """Returns the figures of each interval from the end of the warm-up until `stop`."""
    end_time, samples = time.monotonic() + warmup_s, []
    stop.wait(warmup_s)
    while not stop.is_set():
        end_time += SAMPLE_INTERVAL_S
        sample = measure_interval(end_time, addresses, stop)
        sample["disk_free_gb"] = shutil.disk_usage(data_directory).free / 1e9
        samples.append(sample | (read_gauges(metrics_url) if metrics_url else {}))
    return samples


def average_samples(
    samples: list[dict[str, float]], start_s: float, duration_s: float
) -> dict[str, float]:
    """`start_s` counts from the end of the warm-up."""
    start, count = (round(value / SAMPLE_INTERVAL_S) for value in (start_s, duration_s))
    values = group_values(samples[start : start + max(count, 1)])
    return {name: statistics.mean(series) for name, series in values.items()}


def group_values(figure_sets: list[dict[str, float]]) -> dict[str, list[float]]:
    values: dict[str, list[float]] = collections.defaultdict(list)
    for figures in figure_sets:
        for name, value in figures.items():
            values[name].append(value)
    return values


def format_figures(machines: list[dict[str, float]]) -> str:
    """Gives the median and the maximum of each figure that most of `machines` have."""

    def format_value(value: float) -> str:
        return f"{value:.0f}" if value >= 10 else f"{value:.2f}"

    return " ".join(
        f"{name}={format_value(statistics.median(samples))}/{format_value(max(samples))}"
        for name, samples in group_values(machines).items()
        if 2 * len(samples) > len(machines)
    )
