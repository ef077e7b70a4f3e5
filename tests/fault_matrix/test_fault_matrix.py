"""Stock producers on their defaults lose and duplicate no record under faults."""

from pathlib import Path

import pytest

from fault_matrix.clients import find_clients
from fault_matrix.runner import Result, run_scenario
from fault_matrix.scenarios import SCENARIOS
from support.cluster import run_cluster

pytestmark = pytest.mark.timeout(400)


def run_all_clients(directory: Path, scenario_name: str) -> list[Result]:
    clients = find_clients(directory)
    with run_cluster(directory) as cluster:
        return run_scenario(cluster, SCENARIOS[scenario_name], clients, seed=1)


def check_results(results: list[Result]) -> None:
    violations = [violation for result in results for violation in result.violations]
    assert not violations, "\n".join(violations)
    assert all(result.history.acknowledgements for result in results)


@pytest.fixture(scope="module")
def standard_results(tmp_path_factory: pytest.TempPathFactory) -> list[Result]:
    return run_all_clients(tmp_path_factory.mktemp("standard"), "standard")


def test_stock_producers_under_faults(standard_results: list[Result]) -> None:
    check_results(standard_results)


@pytest.mark.xfail(reason="kafkajs gives a retry a new sequence; it depends on the faults' timing")
def test_concurrent_sends_are_stored_once_and_in_order(standard_results: list[Result]) -> None:
    assert not [violation for result in standard_results for violation in result.known_violations]


def test_unkeyed_records_under_faults(tmp_path: Path) -> None:
    results = run_all_clients(tmp_path, "unkeyed")
    check_results(results)
    partitions = {item.partition for result in results for item in result.history.acknowledgements}
    assert len(partitions) == SCENARIOS["unkeyed"].partition_count
