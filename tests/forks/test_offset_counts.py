"""The counts in a fork's description and diff, which include offsets without records."""

from pathlib import Path

import forklog
import pytest

from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient
from support.releases import get_release_binary
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until


@pytest.mark.parametrize("suffix", ["offset_count", "record_count"])
def test_counts_of_offsets_have_their_name_and_that_of_release_0_4(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, suffix: str
) -> None:
    api.create_fork(fork, topic)
    for name in (topic, fork):
        producer = start_producer(cluster, name)
        producer.begin_transaction()
        producer.produce(name, "value", partition=0)
        producer.commit_transaction(TIMEOUT_S)
        path = f"/v1/topics/{name}"
        wait_until(
            lambda path=path: api.fetch_json("GET", path)["partitions"][0]["end_offset"] == 2,
            "the marker",
        )
    diffs = [
        api.fetch_json("GET", f"/v1/forks/{fork}/diff"),
        cluster.run_command("fork", "diff", fork),
    ]
    descriptions = [
        api.fetch_json("GET", f"/v1/forks/{fork}"),
        cluster.run_command("fork", "describe", fork),
    ]
    for diff, description in zip(diffs, descriptions, strict=True):
        assert (diff[f"fork_{suffix}"], diff[f"parent_{suffix}"]) == (2, 2)
        side = diff["partitions"][0]["fork"]
        assert (side[suffix], len(side["records"])) == (2, 1)
        assert description["partitions"][0][f"own_{suffix}"] == 2
    with forklog.Client(cluster.bootstrap_servers) as client:
        package_diff = client.get_fork(fork).get_diff()
    assert [getattr(package_diff, f"{side}_{suffix}") for side in ("fork", "parent")] == [2, 2]
    assert getattr(package_diff.partitions[0].fork, suffix) == 2


@pytest.mark.parametrize("is_node_old", [False, True])
def test_clients_read_the_offset_counts_of_the_other_release(
    tmp_path: Path, is_node_old: bool
) -> None:
    binaries = [get_binary(), get_release_binary("0.4")]
    with run_cluster(tmp_path, binary=binaries[is_node_old], node_count=1) as cluster:
        cluster.binary = binaries[not is_node_old]
        cluster.create_topic("orders", 1)
        api, value = cluster.open_failover_http(), '"offset_count":1'
        api.create_fork("draft", "orders")
        api.append_values("draft", [value])
        suffix = "offset_count" if is_node_old else "record_count"
        diff = cluster.run_command("fork", "diff", "draft")
        assert diff[f"fork_{suffix}"] == diff["partitions"][0]["fork"][suffix] == 1
        assert diff["partitions"][0]["fork"]["records"][0]["value"] == value
        description = cluster.run_command("fork", "describe", "draft")
        assert description["partitions"][0][f"own_{suffix}"] == 1
        with forklog.Client(cluster.bootstrap_servers) as client:
            package_diff = client.get_fork("draft").get_diff()
        assert package_diff.fork_offset_count == package_diff.partitions[0].fork.offset_count == 1
