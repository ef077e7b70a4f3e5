"""Prints the hosts, separated by commas, from the least to the most CPU time lost to other tenants.

Start it on every machine. One virtual machine that loses half of its cores sets the p99 of a whole
run, so rent a few more than the plan needs, and leave the last of this list out of it.
"""

import argparse
import multiprocessing
import os
import socket
import sys
import time

from .barrier import Barrier
from .counters import read_machine_counters

# A crowded host delays each wake-up of a virtual CPU, which a load that never sleeps does not show.
BUSY_S, SLEEP_S = 0.0001, 0.0001


def generate_load(duration_s: float) -> None:
    end_time = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < end_time:
        while time.monotonic() < start_time + BUSY_S:
            pass
        time.sleep(SLEEP_S)


def measure_stolen_cores(duration_s: float) -> float:
    core_count = len(os.sched_getaffinity(0))
    before = read_machine_counters()["stolen_cores"]
    with multiprocessing.Pool(core_count) as pool:
        pool.map(generate_load, [duration_s] * core_count, chunksize=1)
    return (read_machine_counters()["stolen_cores"] - before) / duration_s


def main() -> None:
    parser = argparse.ArgumentParser(
        "python3 -m benchmarks.machines.rank_hosts", description=__doc__
    )
    parser.add_argument("--hosts", required=True, help="all machines, separated by commas")
    parser.add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    parser.add_argument("--port", type=int, default=9091, help="on which the last machine listens")
    parser.add_argument("--duration-s", type=float, default=4, help="of the load")
    arguments = parser.parse_args()
    hosts = arguments.hosts.split(",")
    address = (socket.gethostbyname(hosts[-1]), arguments.port)
    barrier = Barrier(address, arguments.index, len(hosts))
    barrier.wait_for_all()
    stolen_cores = barrier.wait_for_all(measure_stolen_cores(arguments.duration_s))
    indexes = sorted(stolen_cores, key=lambda index: stolen_cores[index])
    figures = (f"{hosts[index]}={stolen_cores[index]:.2f}" for index in indexes)
    print(f"stolen cores: {' '.join(figures)}", file=sys.stderr)
    print(",".join(hosts[index] for index in indexes))


if __name__ == "__main__":
    main()
