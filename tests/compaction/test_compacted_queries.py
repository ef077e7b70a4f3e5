"""Queries over a topic that is compacted while they run."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.http import HttpClient
from support.waiting import wait_until


def test_query_has_every_key_or_fails(
    cluster: Cluster, api: HttpClient, topic: str, name: str
) -> None:
    """The quota makes the scan of `topic` take 8 s, while each key of `state` is replaced."""
    state = f"{name}-state"
    cluster.create_topic(state, 1, "cleanup.policy=compact", "max.compaction.lag.ms=100")
    for _ in range(18):
        api.append_values(topic, [random.randbytes(25_000).hex() for _ in range(10)])
    options = ["--role=agent", "--read=*", "--quota=replay_mb_per_second=1"]
    token = cluster.run_command("user", "create", name, *options)["token"]
    sql = f"""SELECT (SELECT sum(length(value)) FROM "{topic}"),
        (SELECT count(DISTINCT key) FROM "{state}")"""
    records = [{"key": key, "value": "value"} for key in "abc"]
    api.append_records(state, records)
    with ThreadPoolExecutor() as executor:
        query = executor.submit(cluster.attempt_command, "query", sql, "--json", token=token)
        wait_until(
            lambda: api.append_records(state, records) and query.done(), "the query", interval_s=0.2
        )
    result = query.result()
    if result.returncode == 0:
        assert json.loads(result.stdout)["rows"] == [[9_000_000, 3]]
    else:
        assert f"partition 0 of {state} was compacted beyond" in result.stdout + result.stderr
