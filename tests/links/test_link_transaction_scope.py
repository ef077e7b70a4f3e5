"""Which other topics and links decide whether the end of a linked topic has whole transactions."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster, run_cluster
from support.links import Link, open_link, produce_records, read_contents
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until

SPLIT_ERROR = "a part of a transaction"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    (tmp_path / "target").mkdir()
    with run_cluster(tmp_path / "target", node_count=1) as cluster:
        yield cluster


@pytest.fixture
def middle(tmp_path: Path) -> Iterator[Cluster]:
    (tmp_path / "middle").mkdir()
    with run_cluster(tmp_path / "middle", node_count=1) as cluster:
        yield cluster


@pytest.fixture
def origin(tmp_path: Path) -> Iterator[Cluster]:
    (tmp_path / "origin").mkdir()
    with run_cluster(tmp_path / "origin", node_count=1) as cluster:
        yield cluster


def start_following(link: Link, partition_count: int, *options: str) -> None:
    link.create(*options)
    link.start_process()
    link.wait_for_partitions("state", ["following"] * partition_count)


def commit_records(source: Cluster, *partitions: tuple[str, int]) -> None:
    producer = start_producer(source, "writer")
    producer.begin_transaction()
    for topic, partition in partitions:
        producer.produce(topic, b"record", partition=partition)
    producer.commit_transaction(TIMEOUT_S)


def test_branch_over_a_cut_over_link_and_a_following_one_has_whole_transactions(
    origin: Cluster, cluster: Cluster
) -> None:
    with (
        open_link(origin, cluster, "debits") as first,
        open_link(origin, cluster, "credits") as second,
    ):
        for link in first, second:
            origin.create_topic(link.name, 1)
            start_following(link, 1)
        second.kill_processes()
        commit_records(origin, ("debits", 0), ("credits", 0))
        first.run_command("cutover")
        arguments = ["branch", "create", "audit", "--topics=debits,credits"]
        assert SPLIT_ERROR in cluster.attempt_command(*arguments).stderr
        cluster.run_command("fork", "create", "single", "--parent=debits")

        second.start_process()
        commit_records(cluster, ("debits", 0))
        wait_until(lambda: not cluster.attempt_command(*arguments).returncode, "the branch")
    assert len(read_contents(cluster, "audit:debits")) == 2
    assert len(read_contents(cluster, "audit:credits")) == 1


def test_continuous_fork_of_a_following_copy_is_refused_as_a_source(
    origin: Cluster, middle: Cluster, cluster: Cluster
) -> None:
    origin.create_topic("orders", 2)
    middle.create_topic("own", 1)
    with open_link(origin, middle, "orders") as first, open_link(middle, cluster, "last") as last:
        start_following(first, 2)
        for name, parent in ("live", "orders"), ("nested", "live"), ("own-live", "own"):
            middle.run_command("fork", "create", name, f"--parent={parent}", "--mode=continuous")
        middle.run_command("fork", "create", "severed", "--parent=orders")
        for name in "live", "nested":
            options = [f"--source={middle.bootstrap_servers}", f"--topics={name}"]
            assert "link orders instead" in last.get_error("create", *options)
        source_option = f"--source={middle.bootstrap_servers}"
        last.run_command("create", source_option, "--topics=orders,own-live,severed")


@pytest.mark.parametrize("is_branch", [False, True])
def test_continuous_fork_is_linked_without_access_to_its_parent(
    cluster: Cluster, tmp_path: Path, is_branch: bool
) -> None:
    (directory := tmp_path / "source").mkdir()
    with run_cluster(directory, is_secure=True, node_count=1) as source:
        source.create_topic("orders", 1)
        if is_branch:
            arguments = ["branch", "create", "pilot", "--topics=orders", "--mode=continuous"]
            config = source.run_command(*arguments)["kafka_config"]
            name, token = "orders", f"{config['sasl.username']}:{config['sasl.password']}"
        else:
            source.run_command("fork", "create", "live", "--parent=orders", "--mode=continuous")
            name = "live"
            token = source.run_command("user", "create", "link", "--role=agent")["token"]
            source.run_command("fork", "share", name, "--with=link")
        (token_path := directory / "link.token").write_text(token)
        options = [f"--source-ca-file={source.ca_file}", f"--source-token-file={token_path}"]
        options += [f"--source={source.bootstrap_servers}", f"--topics={name}"]
        cluster.run_command("link", "create", "copy", *options)
        assert read_contents(cluster, name) == {}


def test_topic_that_the_source_has_dropped_refuses_no_fork_of_another(
    origin: Cluster, cluster: Cluster
) -> None:
    origin.create_topic("orders", 2)
    origin.create_topic("other", 1)
    with open_link(origin, cluster, "orders") as link:
        start_following(link, 3, "--topics=other")
        origin.run_text_command("topic", "drop", "other")
        commit_records(origin, ("orders", 0), ("orders", 1))
        wait_until(lambda: read_contents(cluster, "orders"), "the first record")
        arguments = ["fork", "create", "draft", "--parent=orders"]
        wait_until(lambda: not cluster.attempt_command(*arguments).returncode, "the fork")
        assert len(read_contents(cluster, "draft")) == 2
        # The dropped topic can have had a part of the transaction.
        result = cluster.attempt_command("branch", "create", "both", "--topics=orders,other")
        assert SPLIT_ERROR in result.stderr


def test_only_forked_partitions_refuse_a_fork_of_a_continuous_fork(
    origin: Cluster, cluster: Cluster
) -> None:
    origin.create_topic("orders", 2)
    origin.create_topic("other", 1)
    with open_link(origin, cluster, "orders") as link:
        start_following(link, 3, "--topics=other")
        cluster.run_command("fork", "create", "live", "--parent=orders", "--mode=continuous")
        other_blocker, blocker = start_producer(origin, "other"), start_producer(origin, "blocker")
        write_value(other_blocker, "other", b"open")
        blocker.begin_transaction()
        blocker.produce("orders", b"open", partition=1)
        assert blocker.flush(TIMEOUT_S) == 0
        commit_records(origin, ("orders", 0), ("orders", 1))
        wait_until(lambda: read_contents(cluster, "orders"), "the first record")
        arguments = ["fork", "create", "draft", "--parent=live"]
        assert SPLIT_ERROR in cluster.attempt_command(*arguments).stderr

        blocker.abort_transaction(TIMEOUT_S)
        wait_until(lambda: not cluster.attempt_command(*arguments).returncode, "the fork")
        assert len(read_contents(cluster, "draft")) == 2
        # It fails if the transaction has timed out, and so has not blocked the confirmation.
        other_blocker.commit_transaction(TIMEOUT_S)


def test_open_transaction_in_a_topic_of_the_source_refuses_no_fork_of_a_chained_copy(
    origin: Cluster, middle: Cluster, cluster: Cluster
) -> None:
    origin.create_topic("orders", 1)
    middle.create_topic("other", 1)
    with open_link(origin, middle, "orders") as first, open_link(middle, cluster, "orders") as last:
        start_following(first, 1)
        start_following(last, 2, "--topics=other")
        blocker = start_producer(middle, "blocker")
        write_value(blocker, "other", b"open")
        commit_records(origin, ("orders", 0))
        # The first link confirms the transaction, and stops its samples.
        time.sleep(7)
        produce_records(origin, "orders", 1)
        wait_until(lambda: len(read_contents(cluster, "orders")) == 2, "the plain record")
        arguments = ["fork", "create", "draft", "--parent=orders"]
        wait_until(lambda: not cluster.attempt_command(*arguments).returncode, "the fork")
        assert len(read_contents(cluster, "draft")) == 2
        # It fails if the transaction has timed out, and so has not blocked the confirmation.
        blocker.commit_transaction(TIMEOUT_S)
