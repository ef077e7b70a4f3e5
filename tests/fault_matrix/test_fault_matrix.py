"""Stock producers on their defaults lose and duplicate no record under faults."""

from pathlib import Path

import pytest

from fault_matrix.clients import find_clients
from fault_matrix.runner import run_scenario
from fault_matrix.scenarios import SCENARIOS
from support.cluster import run_cluster


@pytest.mark.timeout(400)
def test_stock_producers_under_faults(tmp_path: Path) -> None:
    clients = find_clients(tmp_path)
    with run_cluster(tmp_path) as cluster:
        results = run_scenario(cluster, SCENARIOS["standard"], clients, seed=1)
    violations = [violation for result in results for violation in result.violations]
    assert not violations, "\n".join(violations)
    assert all(result.history.acknowledgements for result in results)
