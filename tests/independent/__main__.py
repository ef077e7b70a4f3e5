"""Run from `tests/`: python -m independent {run,record,check,mutate} --help"""

import argparse
import json
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

from independent.checker import check_history, count_operations
from independent.cluster import HTTP_PORT, NODE_IDS, LocalCluster
from independent.faults import FaultInjector
from independent.history import Recorder, load_history
from independent.lineage_checker import check_lineage_history, count_lineage_operations
from independent.lineage_workload import SUBDIRECTORY, run_lineage_workload
from independent.mutations import check_mutations
from independent.workload import run_workload

DEFAULT_BINARY = Path(__file__).parents[2] / "target/release/forklog"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m independent")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, inject faults, record and check")
    record = commands.add_parser("record", help="record clients of an existing cluster")
    check = commands.add_parser("check", help="check a recorded history")
    mutate = commands.add_parser("mutate", help="check that mutations of a history are detected")
    for command in (run, record, check, mutate):
        command.add_argument("--output-directory", type=Path, required=True)
    for command in (run, record):
        command.add_argument("--duration", type=float, default=240, help="seconds of load")
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--records-per-second", type=int, default=2000)
    record.add_argument("--bootstrap-server", required=True)
    run.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    run.add_argument("--base-port", type=int, default=28000, help="uses the next 15 ports")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    run.add_argument("--faults", nargs="+", default=[], help="default: all in faults.py")
    run.add_argument("--tmpfs", action="store_true", help="adds ENOSPC faults; requires root")
    return parser.parse_args()


def run_local_cluster(arguments: argparse.Namespace, directory: Path) -> LocalCluster:
    recorder = Recorder(directory, "faults")
    cluster = LocalCluster(
        arguments.binary, directory, arguments.base_port, arguments.set, recorder
    )
    with closing(cluster):
        if arguments.tmpfs:
            cluster.mount_tmpfs()
        try:
            cluster.wait_until_ready()
            servers, seed = cluster.bootstrap_servers, arguments.seed
            http_addresses = [cluster.get_address(HTTP_PORT, node_id) for node_id in NODE_IDS]
            with (
                run_workload(servers, directory, seed, arguments.records_per_second),
                run_lineage_workload(servers, http_addresses, directory, seed),
            ):
                injector = FaultInjector(cluster, arguments.seed)
                injector.run_faults(arguments.faults, arguments.duration)
        except TimeoutError as error:
            recorder.write_event("failure", message=str(error))
    return cluster


def report_violations(directory: Path) -> bool:
    """Prints the counts and the first violations of each promise. Returns True if none exist."""
    events = load_history(directory)
    violations = check_history(events)
    print(json.dumps(count_operations(events), indent=1))
    if (directory / SUBDIRECTORY).exists():
        lineage_events = load_history(directory / SUBDIRECTORY)
        print(json.dumps(count_lineage_operations(lineage_events), indent=1))
        lineage_events += [event for event in events if event["kind"] == "no_quorum"]
        for promise, messages in check_lineage_history(lineage_events).items():
            violations[f"{SUBDIRECTORY}/{promise}"] = messages
    for promise, messages in violations.items():
        print(f"VIOLATED {promise}: {len(messages)}", *messages[:5], sep="\n    ")
    print("FAIL" if violations else "PASS")
    return not violations


def main() -> bool:
    # An exception, unlike the default action, stops the nodes and unmounts their directories.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    directory = arguments.output_directory.resolve()
    if arguments.command == "check":
        return report_violations(directory)
    if arguments.command == "mutate":
        results = check_mutations(load_history(directory))
        print(json.dumps(results, indent=1))
        return all(results.values())
    directory.mkdir(parents=True)
    if arguments.command == "record":
        with run_workload(
            arguments.bootstrap_server, directory, arguments.seed, arguments.records_per_second
        ):
            time.sleep(arguments.duration)
        return True
    cluster = run_local_cluster(arguments, directory)
    has_passed = report_violations(directory)
    if has_passed:
        cluster.delete_data()
    return has_passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
