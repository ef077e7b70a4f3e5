"""A base that release 0.4 has written lacks the highest timestamp of its input."""

import time
from pathlib import Path

from support.clocks import get_time_ms
from support.cluster import get_binary, run_cluster
from support.http import get_records_path
from support.releases import get_release_binary
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

TOPIC = "state"


def test_fork_at_a_time_before_a_tombstone_that_release_0_4_has_purged_is_refused(
    tmp_path: Path,
) -> None:
    with run_cluster(tmp_path, binary=get_release_binary("0.4"), node_count=1) as cluster:
        api = cluster.open_failover_http()
        cluster.create_topic(TOPIC, 1, "cleanup.policy=compact", "min.compaction.lag.ms=3600000")
        api.append_records(TOPIC, [{"key": key, "value": "1"} for key in ("kept", "deleted")])
        time_ms = get_time_ms() + 100
        time.sleep(0.2)
        producer = start_producer(cluster, TOPIC)
        producer.begin_transaction()
        producer.produce(TOPIC, None, "deleted")
        producer.commit_transaction(TIMEOUT_S)

        def list_keys() -> list[str]:
            return [
                item["key"] for item in api.fetch_json("GET", get_records_path(TOPIC))["records"]
            ]

        # A pass keeps its last offset, so it purges the tombstone only if it covers the marker.
        wait_until(lambda: len(list_keys()) == 3, "the transaction's marker")
        configs = [
            "min.compaction.lag.ms=0",
            "max.compaction.lag.ms=100",
            "delete.retention.ms=100",
        ]
        cluster.run_text_command("topic", "alter", TOPIC, *(f"--config={item}" for item in configs))
        wait_until(lambda: list_keys() == ["kept"], "the tombstone's removal", interval_s=0.2)

        cluster.stop_nodes([1])
        cluster.nodes[1].command[0] = str(get_binary())
        cluster.restart_nodes([1])
        wait_until(lambda: cluster.get_status()["protocol_version"] > 6, "the upgrade")
        response = api.send_request(
            "POST", "/v1/forks", {"parent": TOPIC, "timestamp": str(time_ms)}
        )
        assert response.status == 400 and b"the parent is compacted" in response.body, response.body

        fork = api.fetch_json("POST", "/v1/forks", {"parent": TOPIC, "timestamp": "-1ms"})
        assert api.read_values(fork["name"]) == ["1"]
