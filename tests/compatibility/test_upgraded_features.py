"""The features of protocol version 6 work on the topics, forks and users that release 0.3 wrote."""

import json
from collections.abc import Iterator

import confluent_kafka
import pytest

from support import links
from support.backups import back_up_cluster, restore_cluster
from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary, run_cluster
from support.loads import run_loads, wait_for_progress
from support.releases import get_release_binary
from support.transactions import read_committed
from support.waiting import TIMEOUT_S, wait_until

KEY_COUNT = 10
VALUES = [f"value-{index:04}-{'x' * 200}" for index in range(1000)]
PASSWORD = "0123456789abcdef"
TOPICS = ["state", "ledger", "orders", "routes", "bookings", "trimmed"]


def append_values(cluster: Cluster, name: str, values: list[str], **options: str) -> None:
    lines = "".join(f"{index % KEY_COUNT}:{value}\n" for index, value in enumerate(values))
    cluster.run_command("produce", name, "--key-separator=:", input_text=lines, **options)


def read_values(cluster: Cluster, name: str, **options: str) -> list[str]:
    output = cluster.run_text_command("consume", name, "--until-end", "--json", **options)
    return [json.loads(line)["value"] for line in output.splitlines()]


def write_old_content(cluster: Cluster) -> None:
    for topic in TOPICS:
        cluster.create_topic(topic, 1, "local.retention.ms=0", "fork.promote.enable=true")
        append_values(cluster, topic, VALUES)
        cluster.run_command("fork", "create", f"{topic}-fork", f"--parent={topic}")
        append_values(cluster, f"{topic}-fork", ["own"])
        cluster.run_command("fork", "create", f"{topic}-nested", f"--parent={topic}-fork")
        options = [f"--parent={topic}", "--mode=continuous"]
        cluster.run_command("fork", "create", f"{topic}-shadow", *options)
    cluster.create_topic("keyed", 4)
    links.delete_records(cluster, "trimmed", 0, len(VALUES))
    links.commit_offsets(cluster, "router", "orders", {0: len(VALUES)})
    options = ["--role=service", "--read=*", "--write=ledger", "--group=billing"]
    cluster.run_command(
        "user", "create", "billing", *options, "--password-stdin", input_text=PASSWORD
    )


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster with a store and a replay node that was upgraded node by node, under load."""
    directory, store = tmp_path_factory.mktemp("upgraded"), tmp_path_factory.mktemp("store")
    settings = ["initial_shard_count=3", "segment_size_kb=64", f"object_store_url=file://{store}"]
    binary = get_release_binary("0.3")
    with run_cluster(directory, settings, binary=binary, replay_node_count=1) as cluster:
        write_old_content(cluster)
        client = ConfluentClient(cluster.storage_bootstrap_servers)
        with run_loads(client, "shipments", "what-if") as loads:
            wait_until(lambda: any(store.glob("*/*/*")), "an upload")
            cluster.binary = get_binary()
            for node_id, node in cluster.get_all_nodes().items():
                cluster.stop_nodes([node_id])
                node.command[0] = str(get_binary())
                cluster.restart_nodes([node_id])
                wait_for_progress(loads)
            cluster.wait_until_healthy()
            wait_until(lambda: cluster.get_status()["protocol_version"] == 7, "the upgrade")
        for load in loads:
            load.check_records(client.read_topic(load.topic))
        yield cluster


def check_old_forks(cluster: Cluster, topic: str) -> None:
    for name in (f"{topic}-fork", f"{topic}-nested"):
        assert read_values(cluster, name) == [*VALUES, "own"]


def test_compaction_leaves_old_forks_unchanged(upgraded: Cluster) -> None:
    configs = ["--config=cleanup.policy=compact", "--config=max.compaction.lag.ms=100"]
    upgraded.run_command("topic", "alter", "state", *configs, "--config=compression.type=zstd")
    wait_until(
        lambda: read_values(upgraded, "state") == VALUES[-KEY_COUNT:], "the pass", interval_s=0.5
    )
    check_old_forks(upgraded, "state")
    assert read_values(upgraded, "state-shadow") == VALUES


def test_old_user_runs_transactions_once_it_has_the_grant(upgraded: Cluster) -> None:
    config = {
        "bootstrap.servers": upgraded.storage_bootstrap_servers,
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": "SCRAM-SHA-256",
        "sasl.username": "billing",
        "sasl.password": PASSWORD,
        "transactional.id": "billing",
    }
    with pytest.raises(confluent_kafka.KafkaException, match="TRANSACTIONAL_ID_AUTHORIZATION"):
        confluent_kafka.Producer(config).init_transactions(TIMEOUT_S)
    upgraded.run_command("user", "alter", "billing", "--transactional-id=billing")
    producer = confluent_kafka.Producer(config)
    producer.init_transactions(TIMEOUT_S)
    ends = {b"aborted": producer.abort_transaction, b"committed": producer.commit_transaction}
    for value, end_transaction in ends.items():
        producer.begin_transaction()
        producer.produce("ledger", value)
        assert producer.flush(TIMEOUT_S) == 0
        end_transaction(TIMEOUT_S)
    expected = [value.encode() for value in [*VALUES, "committed"]]
    for name in ("ledger", "ledger-shadow"):
        assert read_committed(upgraded, name) == expected
    check_old_forks(upgraded, "ledger")


def test_edited_fork_of_an_old_fork_is_compared_and_queried(upgraded: Cluster) -> None:
    edit = {"partition": 0, "offset": 5, "operation": "replace", "record": {"value": "edited"}}
    options = ["--parent=trimmed-nested", "--edits=-"]
    upgraded.run_command("fork", "create", "edited", *options, input_text=json.dumps(edit))
    assert read_values(upgraded, "edited") == [*VALUES[:5], "edited", *VALUES[6:], "own"]
    diff = upgraded.run_command("fork", "diff", "edited", "--content")
    assert (diff["changed_record_count"], diff["added_record_count"]) == (1, 0)
    result = upgraded.run_command("query", "SELECT count(*), sum(value = 'edited') FROM edited")
    assert result["rows"] == [[len(VALUES) + 1, 1]]
    upgraded.run_command("fork", "drop", "trimmed-fork", "--recursive")
    assert upgraded.attempt_command("fork", "describe", "edited").returncode == 1
    result = upgraded.attempt_command("fork", "create", "trimmed-nested", "--parent=trimmed")
    assert "retired" in result.stderr


def test_rerun_starts_an_old_group_where_it_was(upgraded: Cluster) -> None:
    options = ["--topics=routes", "--rerun=orders", "--copy-groups=router", "--at=-1s"]
    wait_until(
        lambda: upgraded.attempt_command("branch", "create", *options).returncode == 0,
        "the first branch point",
        interval_s=0.5,
    )
    append_values(upgraded, "orders", ["later"])
    token = upgraded.run_command("branch", "create", *options)["token"]
    assert read_values(upgraded, "orders", token=token) == [*VALUES, "later"]
    assert read_values(upgraded, "routes", token=token) == VALUES
    group = upgraded.run_command("group", "describe", "router", token=token)
    assert [item["committed_offset"] for item in group["offsets"]] == [len(VALUES)]


def test_promotion_of_an_old_fork_skips_conflicts(upgraded: Cluster) -> None:
    append_values(upgraded, "bookings-fork", ["conflicting", "promoted"])
    append_values(upgraded, "bookings", ["later"])
    upgraded.run_command("fork", "promote", "bookings-fork", "--skip-conflicts")
    assert read_values(upgraded, "bookings") == [*VALUES, "later", "promoted"]


def test_old_topic_takes_keyed_appends_once_it_has_a_partitioner(upgraded: Cluster) -> None:
    upgraded.run_command("topic", "alter", "keyed", "--partitioner=murmur2")
    records = [{"key": str(index), "value": value} for index, value in enumerate(VALUES)]
    api, headers = upgraded.open_failover_http(), {"Idempotency-Key": "first"}
    for _ in range(2):
        api.fetch_json("POST", "/v1/topics/keyed/records", {"records": records}, headers)
    assert sorted(read_values(upgraded, "keyed")) == VALUES


def test_link_copies_old_records(upgraded: Cluster, cluster: Cluster) -> None:
    with links.open_link(upgraded, cluster, "routes") as link:
        link.create()
        link.start_process()
        assert len(link.wait_for_equal_contents()) == len(VALUES)


def test_backup_of_the_upgraded_cluster_is_restored(upgraded: Cluster) -> None:
    expected = {topic: read_values(upgraded, f"{topic}-shadow") for topic in TOPICS}
    upgraded.stop_nodes(upgraded.get_all_nodes())
    restore_cluster(upgraded.directory, back_up_cluster(upgraded.directory))
    upgraded.restart_nodes(upgraded.storage_nodes)
    node_ids = upgraded.storage_nodes
    for topic, values in expected.items():
        assert read_values(upgraded, f"{topic}-shadow", node_ids=node_ids) == values
