"""Runs a plan on several machines. Start it on each, with the same arguments except --index."""

import argparse
import configparser
import signal
import socket
import sys
import time
from pathlib import Path

from .barrier import Barrier
from .machine import BARRIER_PORT, Machine
from .plan import read_runs
from .summary import print_summary


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m benchmarks.machines", description=__doc__)
    parser.add_argument("plan", type=Path, help="an INI file with a section for each run")
    parser.add_argument("runs", nargs="*", help="the sections to run, in order (default: all)")
    parser.add_argument("--hosts", required=True, help="all machines, separated by commas")
    parser.add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    parser.add_argument("--base-port", type=int, default=9092, help="the first of the ports")
    parser.add_argument("--data-directory", type=Path, required=True, help="on the disk to measure")
    parser.add_argument("--output-directory", type=Path, required=True, help="for logs and reports")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="overrides every run's key"
    )
    arguments = parser.parse_args()
    try:
        hosts = [socket.gethostbyname(host) for host in arguments.hosts.split(",")]
        runs = read_runs(arguments.plan, arguments.runs, arguments.set, len(hosts))
    except (OSError, ValueError, configparser.Error) as error:
        parser.error(str(error))
    if not 0 <= arguments.index < len(hosts):
        parser.error(f"--index must be from 0 to {len(hosts) - 1}, but is {arguments.index}")
    # The exception ends this machine's process.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    barrier = Barrier((hosts[-1], arguments.base_port + BARRIER_PORT), arguments.index, len(hosts))
    data_directory = arguments.data_directory.resolve() / "forklog-machines" / str(arguments.index)
    is_correct = True
    for run in runs:
        start_time = int(max(barrier.wait_for_all(time.time()).values()))
        directory = arguments.output_directory.resolve() / f"{start_time}-{run.name}"
        machine = Machine(
            run, hosts, arguments.index, arguments.base_port, data_directory, directory, barrier
        )
        if results := machine.execute_run():
            is_correct &= print_summary(run, results, directory)
            sys.stdout.flush()
    return 0 if is_correct else 1


sys.exit(main())
