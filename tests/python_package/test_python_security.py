"""The `forklog` package with TLS and credentials: branches, promotion and failover."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import forklog
import pytest
from confluent_kafka import Consumer, TopicPartition

from support.cluster import Cluster, run_cluster
from support.waiting import TIMEOUT_S


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path_factory.mktemp("python"), is_secure=True, replay_node_count=replay_node_count
    ) as cluster:
        yield cluster


@pytest.fixture
def admin(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[forklog.Client]:
    with monkeypatch.context() as patch:
        patch.setenv("FORKLOG_BOOTSTRAP_SERVER", cluster.bootstrap_servers)
        patch.setenv("FORKLOG_CA_FILE", cluster.ca_file)
        patch.setenv("FORKLOG_TOKEN_FILE", cluster.admin_token_file)
        client = forklog.Client()
    with client:
        yield client


@pytest.fixture
def agent(cluster: Cluster, name: str) -> Iterator[forklog.Client]:
    token = cluster.run_command("user", "create", name, "--role=agent", f"--read={name}")["token"]
    with forklog.Client(cluster.bootstrap_servers, token=token, ca_file=cluster.ca_file) as client:
        yield client


@pytest.fixture
def topic(cluster: Cluster, admin: forklog.Client, name: str) -> Iterator[forklog.Topic]:
    """A topic that accepts promotions, and has the record `a=loaded`."""
    cluster.run_command("topic", "create", name, "--config=fork.promote.enable=true")
    with admin.get_topic(name) as topic:
        topic.append_record("loaded", key="a")
        topic.flush()
        yield topic


def list_values(topic: forklog.Topic) -> list[bytes | None]:
    return [record.value for record in topic.replay_records()]


def test_wrong_credential_or_authority_is_reported(cluster: Cluster) -> None:
    cluster_token = Path(cluster.admin_token_file).read_text()
    for http_address in [None, cluster.get_node().http_address]:
        options = {"http_address": http_address, "ca_file": cluster.ca_file}
        with pytest.raises(forklog.PermissionDeniedError):
            forklog.Client(cluster.bootstrap_servers, token="admin:wrong", **options).list_topics()
        # TLS with the system's authorities, which have not signed the nodes' certificates.
        options = {"http_address": http_address, "kafka_config": {"security.protocol": "SASL_SSL"}}
        with pytest.raises(forklog.PermissionDeniedError, match="certificate"):
            forklog.Client(cluster.bootstrap_servers, token=cluster_token, **options).list_topics()


def test_administrator_promotes_the_fork_of_an_agent(
    admin: forklog.Client, agent: forklog.Client, topic: forklog.Topic
) -> None:
    with agent.fork(topic.name) as fork:
        fork.append_record("rerouted", key="b")
        with pytest.raises(forklog.PermissionDeniedError):
            fork.promote_records()
        reviewed = admin.get_fork(fork.name)
        assert reviewed.promote_records(dry_run=True).status == "ready"
        for _ in range(2):
            report = reviewed.promote_records(expected_record_count=1)
            assert report.partitions[0].promoted_ranges == [forklog.OffsetRange(1, 2)]
    assert list_values(topic) == [b"loaded", b"rerouted"]


def test_refused_promotion_names_its_conflicts(admin: forklog.Client, topic: forklog.Topic) -> None:
    with admin.fork(topic) as fork:
        fork.append_record("rerouted", key=b"\xff")
        topic.append_record("arrived", key=b"\xff")
        topic.flush()
        assert fork.promote_records(dry_run=True).status == "refused"
        with pytest.raises(forklog.PromotionError) as failure:
            fork.promote_records()
        assert failure.value.report.partitions[0].conflicts == [forklog.Conflict(b"\xff", 1, 1)]
        assert fork.promote_records(check="none").status == "promoted"


def test_branch_of_a_fork_copies_the_offsets_of_the_agents_own_group(
    agent: forklog.Client, topic: forklog.Topic
) -> None:
    with agent.fork(topic.name) as fork:
        with contextlib.closing(Consumer({**agent.kafka_config, "group.id": "router"})) as consumer:
            consumer.commit(offsets=[TopicPartition(fork.name, 0, 1)], asynchronous=False)
        with (
            agent.branch([fork.name], copy_groups=["router"]) as branch,
            contextlib.closing(Consumer({**branch.kafka_config, "group.id": "router"})) as consumer,
        ):
            assert consumer.committed([TopicPartition(fork.name, 0)], TIMEOUT_S)[0].offset == 1


def test_dropped_users_are_not_listed_or_counted_as_shares(
    cluster: Cluster, admin: forklog.Client, topic: forklog.Topic, name: str
) -> None:
    user_names = [f"{name}-{index}" for index in range(65)]
    for user_name in user_names:
        cluster.run_command("user", "create", user_name, "--role=agent")
    with admin.fork(topic) as fork:
        cluster.run_command("fork", "share", fork.name, "--with", ",".join(user_names[:64]))
        cluster.run_command("user", "drop", user_names[0])
        cluster.run_command("user", "create", user_names[0], "--role=agent")
        description = admin._api.send_request("GET", f"/v1/forks/{fork.name}")
        assert description["shared_with"] == user_names[1:64]
        cluster.run_command("fork", "share", fork.name, "--with", user_names[64])


def test_application_runs_on_a_branch(
    cluster: Cluster, agent: forklog.Client, topic: forklog.Topic
) -> None:
    cluster.run_command("group", "reset-offsets", "router", f"--topic={topic.name}", "--to=end")
    with agent.branch([topic.name], lease="10m", copy_groups=["router"]) as branch:
        branch.get_topic(topic.name).append_record("storm")
        assert list_values(branch.get_topic(topic.name)) == [b"loaded", b"storm"]
        branch.renew_lease("20m")

        config = {"group.id": "router", "group.protocol": "consumer", "enable.auto.commit": False}
        consumer = Consumer({**branch.kafka_config, **config})
        consumer.subscribe([topic.name])
        message = consumer.poll(TIMEOUT_S)
        assert (message.topic(), message.value()) == (topic.name, b"storm")
        assert consumer.commit(message, asynchronous=False) == [TopicPartition(topic.name, 0)]
        consumer.close()
    assert list_values(topic) == [b"loaded"]
    with pytest.raises(forklog.PermissionDeniedError):
        forklog.Client(kafka_config=branch.kafka_config).list_topics()


def test_fork_outlives_each_node(
    cluster: Cluster, agent: forklog.Client, topic: forklog.Topic
) -> None:
    expected = [b"loaded"]
    with agent.fork(topic.name) as fork:
        for node_id in cluster.nodes:
            cluster.kill_nodes([node_id])
            expected.append(b"without node %d" % node_id)
            fork.append_record(expected[-1])
            assert list_values(fork) == expected
            cluster.restart_nodes([node_id])


def test_service_replays_without_a_grant_for_any_group(
    cluster: Cluster, topic: forklog.Topic, name: str
) -> None:
    token = cluster.run_command("user", "create", name, "--role=service", f"--read={name}")["token"]
    with forklog.Client(cluster.bootstrap_servers, token=token, ca_file=cluster.ca_file) as client:
        assert list_values(client.get_topic(name)) == [b"loaded"]
