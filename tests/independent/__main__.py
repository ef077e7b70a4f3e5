"""Run from `tests/`: python -m independent {run,record,check,mutate} --help"""

import argparse
import json
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from independent import lifecycle_workload, lineage_workload, split_workload
from independent.checker import check_history, count_operations
from independent.cluster import LocalCluster
from independent.derived_checker import check_derived_history, count_derived_operations
from independent.derived_workload import run_derived_workload
from independent.faults import FaultInjector
from independent.history import Recorder, load_history
from independent.lifecycle_checker import check_lifecycle_history, count_lifecycle_operations
from independent.lineage_checker import check_lineage_history, count_lineage_operations
from independent.mutations import check_mutations
from independent.processes import SPAWNER
from independent.split_checker import check_split_history, count_split_operations
from independent.target import Target, retry_query
from independent.transaction_checker import check_transaction_history, count_transactions
from independent.transaction_workload import run_transaction_workload
from independent.workload import run_workload

DEFAULT_BINARY = Path(__file__).parents[2] / "target/release/forklog"
# By subdirectory: the functions that run the clients, check their history, and count its events.
SEPARATE_WORKLOADS = {
    "derived": (run_derived_workload, check_derived_history, count_derived_operations),
    "transactions": (run_transaction_workload, check_transaction_history, count_transactions),
    "splits": (split_workload.run_split_workload, check_split_history, count_split_operations),
}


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
        command.add_argument(
            "--workloads", nargs="+", choices=["default", *SEPARATE_WORKLOADS], default=["default"]
        )
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--records-per-second", type=int, default=2000)
        command.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    record.add_argument("--bootstrap-server", required=True, metavar="HOST:PORT,...")
    record.add_argument("--replay-bootstrap-server", default="", metavar="HOST:PORT,...")
    record.add_argument("--http-addresses", required=True, metavar="HOST:PORT,...")
    record.add_argument("--ca-file", type=Path, help="use TLS, and trust this authority")
    record.add_argument("--token-file", type=Path, help="USER:PASSWORD of an administrator")
    check.add_argument(
        "--no-quorum",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which no majority of any replicas was connected; repeatable",
    )
    run.add_argument("--secure", action="store_true", help="use TLS and authentication")
    run.add_argument("--base-port", type=int, default=28000, help="uses the next 27 ports")
    run.add_argument("--replay-nodes", type=int, choices=range(4), default=0)
    run.add_argument("--object-store", action="store_true", help="evict to a file:// store at once")
    run.add_argument("--follower-reads", action="store_true", help="give nodes and clients racks")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    run.add_argument("--faults", nargs="*", help="default: all in faults.py")
    volumes = run.add_mutually_exclusive_group()
    volumes.add_argument("--tmpfs", action="store_true", help="adds ENOSPC faults; requires root")
    volumes.add_argument("--power-loss", action="store_true", help="adds faults; requires root")
    run.add_argument("--previous-binary", type=Path, help="start with it, and upgrade under load")
    run.add_argument("--shift-clocks", action="store_true", help="adds a fault; requires cc")
    return parser.parse_args()


@contextmanager
def run_default_workloads(
    target: Target, arguments: argparse.Namespace, directory: Path
) -> Iterator[None]:
    stop_load = SPAWNER.Event()
    parameters = (target, directory, arguments.seed, stop_load)
    Recorder(directory, "clock").write_event("clock", unix_time=time.time())
    with (
        run_workload(*parameters, arguments.records_per_second),
        lineage_workload.run_lineage_workload(*parameters),
        lifecycle_workload.run_lifecycle_workload(*parameters),
    ):
        yield
        stop_load.set()


@contextmanager
def run_workloads(target: Target, arguments: argparse.Namespace, directory: Path) -> Iterator[None]:
    """Runs all clients during the `with` block, which must leave the cluster healthy."""
    with ExitStack() as stack:
        for name, (run_clients, _, _) in SEPARATE_WORKLOADS.items():
            if name in arguments.workloads:
                (directory / name).mkdir()
                stack.enter_context(run_clients(target, directory / name, arguments.seed))
        if "default" in arguments.workloads:
            stack.enter_context(run_default_workloads(target, arguments, directory))
        yield


def record_cluster(arguments: argparse.Namespace, directory: Path) -> None:
    token = arguments.token_file and arguments.token_file.read_text().strip()
    addresses = arguments.bootstrap_server, arguments.http_addresses.split(",")
    replay_servers = arguments.replay_bootstrap_server
    target = Target(arguments.binary, *addresses, arguments.ca_file, token, replay_servers)
    with run_workloads(target, arguments, directory):
        time.sleep(arguments.duration)
        retry_query(lambda: not target.get_readiness_errors() or None)


def run_local_cluster(arguments: argparse.Namespace, directory: Path) -> LocalCluster:
    recorder = Recorder(directory, "faults")
    cluster = LocalCluster(
        arguments.binary,
        directory,
        arguments.base_port,
        split_workload.SETTINGS * ("splits" in arguments.workloads) + arguments.set,
        recorder,
        arguments.replay_nodes,
    )
    with closing(cluster):
        if arguments.tmpfs:
            cluster.mount_tmpfs()
        if arguments.power_loss:
            cluster.mount_volumes()
        if arguments.secure:
            cluster.enable_security()
        if arguments.follower_reads:
            cluster.enable_racks()
        if arguments.object_store:
            cluster.enable_object_store()
        if arguments.shift_clocks:
            cluster.enable_clock_shifts()
        if arguments.previous_binary:
            cluster.previous_binaries = dict.fromkeys(
                cluster.all_node_ids, arguments.previous_binary
            )
        try:
            cluster.initialize()
            with run_workloads(cluster.target, arguments, directory):
                injector = FaultInjector(cluster, arguments.seed)
                injector.run_faults(arguments.faults, arguments.duration)
        except TimeoutError as error:
            recorder.write_event("failure", message=str(error))
    return cluster


def find_violations(
    directory: Path, no_quorum_intervals: list[list[float]]
) -> dict[str, list[str]]:
    """Also prints the counts."""
    events = load_history(directory)
    for start, end in no_quorum_intervals:
        [shift_s] = [e["end"] - e["unix_time"] for e in events if e["kind"] == "clock"]
        events.append({"kind": "no_quorum", "start": start + shift_s, "end": end + shift_s})
    faults = [event for event in events if event["kind"] in ("no_quorum", "full_disk")]
    if (directory / lineage_workload.SUBDIRECTORY).exists():
        violations = check_history(events)
        print(json.dumps(count_operations(events)))
    else:
        failures = [str(event) for event in events if event["kind"] == "failure"]
        violations = {"progress": failures} if failures else {}
    for name, check_events, count_events in [
        (lineage_workload.SUBDIRECTORY, check_lineage_history, count_lineage_operations),
        (lifecycle_workload.SUBDIRECTORY, check_lifecycle_history, count_lifecycle_operations),
        *((name, *functions) for name, (_, *functions) in SEPARATE_WORKLOADS.items()),
    ]:
        if (directory / name).exists():
            events = load_history(directory / name)
            print(name, json.dumps(count_events(events)))
            for promise, messages in check_events(events + faults).items():
                violations[f"{name}/{promise}"] = messages
    return violations


def report_violations(directory: Path, no_quorum_intervals: list[list[float]]) -> bool:
    """Prints the counts and the first violations of each promise. Returns True if none exist."""
    violations = find_violations(directory, no_quorum_intervals)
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
        return report_violations(directory, arguments.no_quorum)
    if arguments.command == "mutate":
        results = check_mutations(load_history(directory))
        print(json.dumps(results, indent=1))
        return all(results.values())
    directory.mkdir(parents=True)
    if arguments.command == "record":
        record_cluster(arguments, directory)
        return True
    cluster = run_local_cluster(arguments, directory)
    has_passed = report_violations(directory, [])
    if has_passed:
        cluster.delete_data()
    return has_passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
