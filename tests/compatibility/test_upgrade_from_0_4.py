"""A cluster of release 0.4 is upgraded node by node while it uses the features of that release."""

import itertools
import json
from pathlib import Path

from support import links
from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary, run_cluster
from support.loads import run_loads, wait_for_progress
from support.releases import get_release_binary
from support.transactions import (
    open_consumer,
    read_committed,
    send_offset,
    start_producer,
    write_value,
)
from support.waiting import TIMEOUT_S, wait_until

KEY_COUNT = 10


def check_compaction(cluster: Cluster, step: int) -> None:
    """Replaces each key of the topic `state`, and waits until only the new values remain."""
    values = [f"step-{step}-value-{index}" for index in range(30 * KEY_COUNT)]
    lines = "".join(f"{index % KEY_COUNT}:{value}\n" for index, value in enumerate(values))
    cluster.run_command("produce", "state", "--key-separator=:", input_text=lines)

    def is_compacted() -> bool:
        output = cluster.attempt_command("consume", "state", "--until-end", "--json").stdout
        return [json.loads(line)["value"] for line in output.splitlines()] == values[-KEY_COUNT:]

    wait_until(is_compacted, f"the compaction pass of step {step}", interval_s=0.5)


def test_transactions_compaction_links_and_split_shards(tmp_path: Path, cluster: Cluster) -> None:
    (tmp_path / "store").mkdir()
    settings = ["initial_shard_count=3", "segment_size_kb=64"]
    settings += [f"object_store_url=file://{tmp_path / 'store'}"]
    with (
        run_cluster(tmp_path, settings, binary=get_release_binary("0.4")) as upgraded,
        links.open_link(cluster, upgraded, "linked") as link,
    ):
        client = ConfluentClient(upgraded.bootstrap_servers)
        upgraded.create_topic("state", 1, "cleanup.policy=compact", "max.compaction.lag.ms=100")
        for topic in ("ledger", "pending"):
            upgraded.create_topic(topic, 1)
        links.create_topic(cluster, "linked", 2)
        link.create()
        link.start_process()
        producer, consumer = start_producer(upgraded, "ledger"), open_consumer(upgraded, "billing")
        open_producer = start_producer(upgraded, "pending", **{"transaction.timeout.ms": 600_000})
        committed_values: list[bytes] = []
        steps = itertools.count(1)

        def check_features() -> None:
            step = next(steps)
            write_value(producer, "ledger", b"aborted")
            send_offset(producer, consumer, "ledger", 0)
            producer.abort_transaction(TIMEOUT_S)
            committed_values.append(b"committed-%d" % step)
            write_value(producer, "ledger", committed_values[-1])
            send_offset(producer, consumer, "ledger", step)
            producer.commit_transaction(TIMEOUT_S)
            assert read_committed(upgraded, "ledger") == committed_values
            assert links.fetch_offset(upgraded, "billing", "ledger") == step
            upgraded.run_command("fork", "create", f"ledger-{step}", "--parent=ledger")
            assert read_committed(upgraded, f"ledger-{step}") == committed_values
            result = upgraded.run_command("query", "SELECT count(*) FROM ledger")
            assert result["rows"] == [[step]]

            check_compaction(upgraded, step)

            links.produce_records(cluster, "linked", 10, range(2))
            links.commit_offsets(cluster, "linked-group", "linked", {0: step})
            link.wait_for_equal_contents()
            wait_until(
                lambda: links.fetch_offset(upgraded, "linked-group", "linked") == step,
                f"the copied offset {step}",
            )

        with run_loads(client, "shipments", "what-if") as loads:
            for shard_id in "012":
                upgraded.run_text_command("cluster", "split-shard", shard_id, "--first-partition=3")
            wait_until(lambda: not upgraded.get_status()["moves"], "the end of the splits")
            write_value(open_producer, "pending", b"before the upgrade")
            check_features()
            for node_id, node in upgraded.nodes.items():
                assert upgraded.get_status()["protocol_version"] == 6
                upgraded.stop_nodes([node_id])
                node.command[0] = str(get_binary())
                upgraded.restart_nodes([node_id])
                upgraded.wait_until_healthy()
                wait_for_progress(loads)
                check_features()
            upgraded.binary = get_binary()
            wait_until(lambda: upgraded.get_status()["protocol_version"] == 7, "the upgrade")
            check_features()
            open_producer.produce("pending", b"after the upgrade")
            open_producer.commit_transaction(TIMEOUT_S)

        consumer.close()
        assert read_committed(upgraded, "pending") == [b"before the upgrade", b"after the upgrade"]
        for load in loads:
            load.check_records(client.read_topic(load.topic))
        for log_path in tmp_path.glob("*.log"):
            assert "panicked" not in log_path.read_text(), log_path
