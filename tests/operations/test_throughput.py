"""The busiest topics, partitions and principals, in the command, the HTTP API and the metrics."""

import json
import re
from collections.abc import Iterator
from pathlib import Path

import confluent_kafka
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.waiting import TIMEOUT_S, wait_until

DASHBOARD_PATH = Path(__file__).parents[2] / "deploy/grafana-dashboard.json"
CLIENT_ID = 'ware"house'


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path) as cluster:
        yield cluster


def test_busiest_partition_and_principal_rank_first(cluster: Cluster) -> None:
    api = cluster.open_http(1)
    cluster.create_topic("orders", 3)
    api.create_fork("what-if", "orders")
    producer = confluent_kafka.Producer(
        {
            "bootstrap.servers": cluster.bootstrap_servers,
            "enable.idempotence": True,
            "client.id": CLIENT_ID,
        }
    )
    report = {}

    def has_all_traffic() -> bool:
        for partition, size in enumerate([100, 100_000, 10_000]):
            producer.produce("orders", bytes(size), partition=partition)
        assert producer.flush(TIMEOUT_S) == 0
        consumer.read_records(3)
        api.append_values("what-if", ["changed"])
        api.read_values("what-if")
        report.update(api.fetch_json("GET", "/v1/cluster/throughput?limit=2"))
        return (
            len(report["partitions"]) == 2
            and all(report["topics"][0]["bytes_per_second"].values())
            and [row["partition"] for row in report["partitions"]] == [1, 2]
        )

    with ConfluentClient(cluster.bootstrap_servers).open_consumer("orders", "orders") as consumer:
        wait_until(has_all_traffic, "a report with each kind of traffic", interval_s=0.2)
    assert [row["name"] for row in report["topics"]] == ["orders"]
    rates = {row["name"]: row["bytes_per_second"] for row in report["principals"]}[CLIENT_ID]
    topic_rates = report["topics"][0]["bytes_per_second"]
    # Each node rounds each row up.
    assert abs(rates["production_appended"] - topic_rates["production_appended"]) < 20
    assert rates["production_fetched"] == 0

    metrics = ""
    for node_id in cluster.nodes:
        with cluster.open_http(node_id).open_response("GET", "/metrics") as response:
            metrics += response.read().decode()
    labels = 'topic="orders",partition="1",class="production",direction="fetch"'
    assert f"forklog_partition_bytes_per_second{{{labels}}}" in metrics
    assert r'forklog_principal_bytes_per_second{principal="ware\"house",' in metrics
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    queries = " ".join(target["expr"] for panel in panels for target in panel["targets"])
    used_names = set(re.findall(r"\b(?:forklog|process)_\w+", queries))
    assert len(used_names) > 10
    assert used_names <= set(re.findall(r"^\w+", metrics, re.MULTILINE))

    assert api.send_request("GET", "/v1/cluster/throughput?limit=0").status == 400
    cluster.kill_nodes([3])
    assert cluster.run_command("cluster", "throughput", node_ids=[1])["missing_nodes"] == [3]
    assert "are not counted: 3" in cluster.run_text_command("cluster", "throughput", node_ids=[1])
