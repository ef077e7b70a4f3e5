"""Edits and reruns that would need records which compaction has removed."""

from typing import Any

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.http import HttpClient
from support.links import commit_offsets
from support.waiting import wait_until


def test_edits_and_reruns_below_the_horizon_are_refused(
    cluster: Cluster, api: HttpClient, name: str
) -> None:
    cluster.create_topic(name, 1, "cleanup.policy=compact")
    commit_offsets(cluster, name, name, {0: 0})
    rerun: dict[str, Any] = {"copy_groups": [name], "rerun_topics": [name]}

    def has_branch_point() -> bool:
        rerun["timestamp"] = get_time_ms() - 1
        reply = api.send_request("POST", "/v1/branches", rerun).parse_json()
        return bool(reply.get("copied_group_count") == 1)

    def set_max_lag(lag_ms: int) -> None:
        cluster.run_command("topic", "alter", name, f"--config=max.compaction.lag.ms={lag_ms}")

    wait_until(has_branch_point, "a branch point", interval_s=0.5)
    api.append_records(name, [{"key": "a", "value": value} for value in ("a1", "a2")])
    set_max_lag(100)
    wait_until(lambda: api.read_values(name) == ["a2"], "compaction", interval_s=0.2)
    set_max_lag(3_600_000)

    # The fork would lack a1.
    edit = {"partition": 0, "offset": 1, "operation": "omit"}
    response = api.send_request("POST", "/v1/forks", {"parent": name, "edits": [edit]})
    assert (
        response.status == 400 and b"edits[0]: offset 1 of partition 0 is below 2" in response.body
    )
    response = api.send_request("POST", "/v1/branches", rerun)
    assert response.status == 400 and b"the rerun would skip input" in response.body

    record = {"key": "a", "value": "a3"}
    edit = {"partition": 0, "offset": 2, "operation": "insert", "record": record}
    api.create_fork(f"{name}-edited", name, edits=[edit])
    assert api.read_values(f"{name}-edited") == ["a2", "a3"]
