"""What `forklog cluster recover` keeps, drops and revokes."""

import json
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path

import forklog
import pytest

from support.cluster import Cluster, get_binary, run_cluster, start_process
from support.raw import Connection
from support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    settings = ["memory_limit_mb=256", "initial_shard_count=2"]
    with run_cluster(tmp_path, settings, is_secure=True) as cluster:
        # Node 2 is then part of every majority.
        cluster.kill_nodes([1])
        yield cluster


def connect_client(cluster: Cluster, token: str) -> forklog.Client:
    return forklog.Client(cluster.nodes[2].kafka_address, token=token, ca_file=cluster.ca_file)


def list_audit_events(cluster: Cluster, after_sequence: int) -> list[dict]:
    environment = {
        "FORKLOG_BOOTSTRAP_SERVER": cluster.bootstrap_servers,
        "FORKLOG_CA_FILE": cluster.ca_file,
        "FORKLOG_TOKEN_FILE": cluster.admin_token_file,
    }
    command = [get_binary(), "audit", f"--after={after_sequence}", "--json"]
    lines = subprocess.check_output(command, env=environment).splitlines()
    return [json.loads(line) for line in lines]


def recover_from_node_2(cluster: Cluster) -> list[dict]:
    groups = []

    def try_recovery() -> bool:
        arguments = [
            "cluster",
            "recover",
            "--lost-nodes=1,3",
            "--survivors=2",
            "--accept-data-loss",
        ]
        try:
            groups.extend(cluster.run_command(*arguments))
        except subprocess.CalledProcessError:
            return False
        return True

    wait_until(try_recovery, "the recovery")
    return groups


def test_snapshot_of_a_continuous_fork_survives(cluster: Cluster) -> None:
    cluster.run_command("topic", "create", "orders", "--partitions=1")
    cluster.run_command("fork", "create", "shadow", "--parent=orders", "--mode=continuous")
    token = Path(cluster.admin_token_file).read_text()
    with connect_client(cluster, token) as client:
        for name in ["orders", "shadow"]:
            with client.get_topic(name) as topic:
                topic.append_record(name)
    cluster.run_command("fork", "create", "snapshot", "--parent=shadow")
    # With this entry, node 2 stores that the snapshot's creation is committed.
    cluster.run_command("topic", "create", "later", "--partitions=1")
    cluster.kill_nodes([3])

    assert [group["dropped_fork_count"] for group in recover_from_node_2(cluster)] == [0, 0, 0]
    with connect_client(cluster, token) as client, client.get_topic("snapshot") as snapshot:
        assert [record.value for record in snapshot.replay_records()] == [b"orders", b"shadow"]


def test_recovery_closes_the_connections_of_a_branch(cluster: Cluster) -> None:
    cluster.run_command("topic", "create", "orders", "--partitions=1")
    config = cluster.run_command("branch", "create", "storm", "--topics=orders")["kafka_config"]
    connection = Connection(cluster.nodes[2].kafka_address, ca_file=cluster.ca_file)
    connection.authenticate(config["sasl.username"], config["sasl.password"])
    # With this entry, node 2 stores that the branch's creation is committed.
    cluster.run_command("topic", "create", "later", "--partitions=1")
    cluster.kill_nodes([3])
    recover_from_node_2(cluster)
    with pytest.raises((AssertionError, ConnectionError, ssl.SSLError)):
        wait_until(lambda: connection.fetch_partition("orders", 0) is None, "the disconnection")


def test_revocations_that_the_survivor_missed_still_hold(cluster: Cluster) -> None:
    cluster.run_command("topic", "create", "orders", "--partitions=1")
    reader = cluster.run_command("user", "create", "reader", "--role=agent", "--read=orders")
    cluster.run_command("fork", "create", "private", "--parent=orders")
    cluster.run_command("fork", "share", "private", "--with=reader")
    branch = cluster.run_command("branch", "create", "storm", "--topics=orders")
    commands = [
        (("fork", "describe", "private"), reader["token"]),
        (("topic", "describe", "orders"), branch["token"]),
    ]
    for arguments, token in commands:
        cluster.run_command(*arguments, token=token)
    # With this entry, node 2 stores that the branch's creation is committed.
    cluster.run_command("topic", "create", "later", "--partitions=1")
    cluster.restart_nodes([1])
    cluster.kill_nodes([2])
    cluster.run_command("fork", "share", "private", "--without=reader")
    cluster.run_command("branch", "drop", "storm")
    last_sequence = list_audit_events(cluster, 0)[-1]["sequence"]
    cluster.kill_nodes([1, 3])
    survivor = cluster.nodes[2]
    survivor.process = start_process(survivor.command, cluster.directory / "survivor.log")
    survivor.pid = survivor.process.pid

    recover_from_node_2(cluster)
    for arguments, token in commands:
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run_command(*arguments, token=token)
    events = list_audit_events(cluster, last_sequence)
    assert [(event["action"], event["resource"]) for event in events[:2]] == [
        ("fork.revoke", "private"),
        ("branch.revoke", "storm"),
    ]
