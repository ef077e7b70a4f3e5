"""DeleteRecords needs a policy that deletes records, as in Kafka."""

import pytest

from support.cluster import Cluster
from support.http import HttpClient


@pytest.mark.parametrize(("policy", "expected_count"), [("compact", 2), ("compact,delete", 1)])
def test_delete_records_needs_the_policy_delete(
    cluster: Cluster, api: HttpClient, name: str, policy: str, expected_count: int
) -> None:
    cluster.create_topic(name, 1, f"cleanup.policy={policy}")
    api.append_records(name, [{"key": key, "value": "v"} for key in "ab"])
    result = cluster.attempt_command("topic", "delete-records", name, "--before=0:1")
    assert result.returncode == (policy == "compact"), result.stderr
    assert policy != "compact" or "cleanup.policy" in result.stderr
    assert len(api.read_values(name)) == expected_count
