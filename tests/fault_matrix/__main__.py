"""Runs scenarios, and prints a table for each. Exits with status 1 after a violation."""

import argparse
import re
import sys
from collections import Counter
from pathlib import Path

from fault_matrix.clients import find_clients
from fault_matrix.runner import Result, run_scenario
from fault_matrix.scenarios import SCENARIOS
from support.cluster import run_cluster

OUTCOMES = ["sent", "acknowledged", "no_offset", "failed", "fatal"]
ANOMALIES = ["missing", "wrong_offset", "unsent", "duplicated", "resequenced", "stalled"]


def print_results(results: list[Result]) -> None:
    print(f"{'':20}", *(f"{column:>7}" for column in OUTCOMES + ANOMALIES))
    errors: Counter[tuple[str, str]] = Counter()
    for result in results:
        history = result.history
        without_offset = [item for item in history.acknowledgements if item.offset < 0]
        cells = [history.sends, history.acknowledgements, without_offset, history.failures]
        cells += [history.fatal_errors, *(result.anomalies.get(kind, []) for kind in ANOMALIES)]
        pairs = zip(OUTCOMES + ANOMALIES, cells, strict=True)
        print(f"{result.topic:20}", *(f"{len(cell):{max(7, len(name))}}" for name, cell in pairs))
        fatal_messages = [f"fatal: {error.message}" for error in history.fatal_errors]
        for message in [*history.failures.values(), *fatal_messages]:
            errors[result.client_name, re.sub(r"\d+", "N", message)[:160]] += 1
    for (client_name, message), count in sorted(errors.items()):
        print(f"error: {client_name}: {count} of {message}")
    for result in results:
        for violation in result.violations:
            print(f"VIOLATION: {violation}")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m fault_matrix", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for logs and traces")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, help="default: all")
    parser.add_argument("--clients", nargs="+", help="default: all that are installed")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="one run for each")
    parser.add_argument("--old-binary", type=Path, help="the release that `upgrade` starts with")
    options = parser.parse_args()
    names = options.scenarios or [n for n in SCENARIOS if n != "upgrade" or options.old_binary]
    if "upgrade" in names and not options.old_binary:
        parser.error("the scenario `upgrade` needs --old-binary")
    output_directory = options.output_directory.resolve()
    if output_directory.exists():
        parser.error(f"output_directory {output_directory} already exists")
    output_directory.mkdir(parents=True)
    clients = find_clients(output_directory)
    if unknown_names := set(options.clients or []) - set(clients):
        parser.error(f"--clients {sorted(unknown_names)}: installed are {list(clients)}")
    clients = {name: clients[name] for name in options.clients or clients}

    violation_count = 0
    for seed in options.seeds:
        for name in names:
            print(f"\n{name}, seed {seed}", flush=True)
            directory = output_directory / f"{name}-{seed}"
            directory.mkdir()
            binary = options.old_binary if name == "upgrade" else None
            with run_cluster(directory, binary=binary) as cluster:
                results = run_scenario(cluster, SCENARIOS[name], clients, seed)
            print_results(results)
            violation_count += sum(len(result.violations) for result in results)
    print(f"\n{violation_count} violations")
    return 1 if violation_count else 0


sys.exit(main())
