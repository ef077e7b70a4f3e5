"""A link from a source with transactions."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from confluent_kafka import TopicPartition

from support.cluster import Cluster, run_cluster
from support.http import create_random_value
from support.links import (
    Link,
    Source,
    create_topic,
    fetch_offset,
    open_consumer,
    open_link,
    open_producer,
    produce_records,
    read_contents,
)
from support.node import start_process
from support.releases import get_release_binary, upgrade_nodes
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until


def test_copy_has_only_committed_transactions(link: Link) -> None:
    source, name, generator = link.source, link.name, random.Random(1)
    create_topic(source, name, 2)
    link.create()
    producers = [open_producer(source, transactional_id=f"{name}-{index}") for index in range(3)]
    for producer in producers:
        producer.init_transactions(TIMEOUT_S)
    committed_count = 0
    for index in range(30):
        if index % 10 == 5:
            link.kill_processes()
            link.start_process()
        outcomes = {producer: generator.choice(["commit", "abort"]) for producer in producers}
        for producer in producers:
            producer.begin_transaction()
        for _, partition, producer in itertools.product(range(2), range(2), producers):
            # Transactions span several fetches.
            producer.produce(name, generator.randbytes(300_000), outcomes[producer], partition)
            producer.flush(TIMEOUT_S)
            committed_count += outcomes[producer] == "commit"
        for producer in generator.sample(producers, 3):
            getattr(producer, f"{outcomes[producer]}_transaction")(TIMEOUT_S)
    keys = [key for _, key, *_ in link.wait_for_equal_contents().values()]
    assert keys == [b"commit"] * committed_count

    producer.begin_transaction()
    producer.produce(name, b"open", partition=0)
    with open_consumer(source, name) as consumer:
        metadata = consumer.consumer_group_metadata()
        producer.send_offsets_to_transaction([TopicPartition(name, 1, 5)], metadata, TIMEOUT_S)
    producer.flush(TIMEOUT_S)
    assert "open transaction" in link.get_error("cutover", "--max-wait=5s")
    assert fetch_offset(link.target, name, name, 1) is None
    producer.commit_transaction(TIMEOUT_S)
    link.run_command("cutover")
    assert read_contents(link.target, name) == read_contents(source, name)
    assert fetch_offset(link.target, name, name, 1) == 5


@pytest.mark.parametrize("kind", ["fork", "branch"])
def test_end_of_a_copy_is_forked_only_with_whole_transactions(link: Link, kind: str) -> None:
    source, name, other_name = link.source, link.name, f"{link.name}-other"
    create_topic(source, name, 2)
    create_topic(source, other_name)
    second_topic = name if kind == "fork" else other_name
    second_partition = 1 if kind == "fork" else 0
    link.create(f"--topics={other_name}")
    link.start_process()
    link.wait_for_partitions("state", ["following"] * 3)
    # Its open transaction keeps the link from the second record of the committed one.
    blocker = start_producer(source, f"{name}-blocker")
    blocker.begin_transaction()
    blocker.produce(second_topic, b"open", partition=second_partition)
    assert blocker.flush(TIMEOUT_S) == 0
    producer = start_producer(source, name)
    producer.begin_transaction()
    producer.produce(name, b"debit", partition=0)
    producer.produce(second_topic, b"credit", partition=second_partition)
    producer.commit_transaction(TIMEOUT_S)
    wait_until(lambda: read_contents(link.target, name), "the first record", interval_s=0.1)

    selection = f"--parent={name}" if kind == "fork" else f"--topics={name},{other_name}"
    arguments = [kind, "create", f"{name}-copy", selection]
    assert "a part of a transaction" in link.target.attempt_command(*arguments).stderr
    link.target.run_command(
        "fork", "create", f"{name}-start", f"--parent={name}", "--offsets=0:0,1:0"
    )
    blocker.abort_transaction(TIMEOUT_S)
    wait_until(lambda: not link.target.attempt_command(*arguments).returncode, f"the {kind}")
    forks = [f"{name}-copy"] if kind == "fork" else [f"{name}-copy:{t}" for t in (name, other_name)]
    records = [record for fork in forks for record in read_contents(link.target, fork).values()]
    assert sorted(value for _, _, value, _ in records) == [b"credit", b"debit"]


@contextlib.contextmanager
def run_transactions(source: Source, *partitions: tuple[str, int]) -> Iterator[None]:
    """Each transaction writes its number to all `partitions`."""
    producer, stop_event = start_producer(source, partitions[0][0]), threading.Event()

    def write_transactions() -> None:
        for number in itertools.takewhile(lambda _: not stop_event.wait(0.02), itertools.count()):
            producer.begin_transaction()
            for topic, partition in partitions:
                producer.produce(topic, str(number), partition=partition)
            producer.commit_transaction(TIMEOUT_S)

    thread = threading.Thread(target=write_transactions)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def create_whole_copy(target: Cluster, *arguments: str) -> None:
    """Repeats the command only while the link has found no point with whole transactions."""

    def attempt_creation() -> bool:
        result = target.attempt_command(*arguments)
        if result.returncode and "the link is stopped or lags" not in result.stderr:
            pytest.fail(result.stderr)
        return not result.returncode

    wait_until(attempt_creation, "a point with whole transactions")


def check_whole_copies(target: Cluster, kind: str, *partitions: tuple[str, int]) -> None:
    """Each fork or branch has whole transactions, and all records that the copy had before it."""
    api, topics = target.open_failover_http(), sorted({topic for topic, _ in partitions})
    wait_until(lambda: all(api.read_values(*item) for item in partitions), "a record")
    selection = f"--parent={topics[0]}" if kind == "fork" else f"--topics={','.join(topics)}"
    for index in range(10):
        name = f"{topics[0]}-{index}"
        earlier_count = max(len(api.read_values(*item)) for item in partitions)
        arguments = [kind, "create", name, selection]
        create_whole_copy(target, *arguments)
        first, second = (
            api.read_values(name if kind == "fork" else f"{name}:{topic}", partition)
            for topic, partition in partitions
        )
        assert first == second and len(first) >= earlier_count


@pytest.mark.parametrize("kind", ["fork", "branch"])
def test_end_of_a_copy_is_forked_while_transactions_run(link: Link, kind: str) -> None:
    name, other_name = link.name, f"{link.name}-other"
    create_topic(link.source, name, 2)
    create_topic(link.source, other_name)
    partitions = [(name, 0), (name, 1) if kind == "fork" else (other_name, 0)]
    link.create(f"--topics={other_name}")
    link.start_process()
    with run_transactions(link.source, *partitions):
        check_whole_copies(link.target, kind, *partitions)


def commit_transfer(source: Source, debit: tuple[str, int], credit: tuple[str, int]) -> None:
    producer = start_producer(source, debit[0])
    producer.begin_transaction()
    producer.produce(debit[0], b"debit", partition=debit[1])
    producer.produce(credit[0], b"credit", partition=credit[1])
    producer.commit_transaction(TIMEOUT_S)


def test_branch_over_two_links_has_whole_transactions(link: Link) -> None:
    source, target, name, other_name = link.source, link.target, link.name, f"{link.name}-other"
    with open_link(source, target, other_name) as other_link:
        for item in (link, other_link):
            create_topic(source, item.name)
            item.create("--groups=none")
            item.start_process()
            item.wait_for_partitions("state", ["following"])
        other_link.kill_processes()
        commit_transfer(source, (name, 0), (other_name, 0))
        link.wait_for_equal_contents()
        arguments = ["branch", "create", f"{name}-copy", f"--topics={name},{other_name}"]
        assert "a part of a transaction" in target.attempt_command(*arguments).stderr
        other_link.start_process()
        wait_until(lambda: not target.attempt_command(*arguments).returncode, "the branch")
        assert len(read_contents(target, f"{name}-copy:{other_name}")) == 1


def check_copy_of_a_copy(link: Link, tmp_path: Path, upgrades_middle: bool = False) -> None:
    source, name = link.source, link.name
    create_topic(source, name, 2)
    link.create()
    with run_cluster(tmp_path, node_count=1) as third, open_link(link.target, third, name) as last:
        last.create()
        for item in (link, last):
            item.start_process()
            item.wait_for_partitions("state", ["following"] * 2)
        blocker = start_producer(source, f"{name}-blocker", **{"transaction.timeout.ms": 600_000})
        blocker.begin_transaction()
        blocker.produce(name, b"open", partition=1)
        assert blocker.flush(TIMEOUT_S) == 0
        commit_transfer(source, (name, 0), (name, 1))
        wait_until(lambda: read_contents(third, name), "the first record", interval_s=0.1)
        arguments = ["fork", "create", f"{name}-copy", f"--parent={name}"]
        assert "a part of a transaction" in third.attempt_command(*arguments).stderr
        if upgrades_middle:
            third.run_command("fork", "create", "exact", f"--parent={name}", "--offsets=0:1,1:0")
            upgrade_nodes(link.target)
            assert "a part of a transaction" in third.attempt_command(*arguments).stderr
        blocker.abort_transaction(TIMEOUT_S)
        wait_until(lambda: not third.attempt_command(*arguments).returncode, "the fork")
        assert len(read_contents(third, f"{name}-copy")) == 2


def test_copy_of_a_copy_is_forked_only_with_whole_transactions(link: Link, tmp_path: Path) -> None:
    check_copy_of_a_copy(link, tmp_path)


def test_copy_of_a_copy_in_release_0_4_is_forked_only_with_whole_transactions(
    source: Source, name: str, tmp_path_factory: pytest.TempPathFactory
) -> None:
    directory, binary = tmp_path_factory.mktemp("middle"), get_release_binary("0.4")
    with (
        run_cluster(directory, binary=binary, node_count=1) as middle,
        open_link(source, middle, name) as link,
    ):
        check_copy_of_a_copy(link, tmp_path_factory.mktemp("third"), upgrades_middle=True)


@pytest.mark.parametrize("is_cut_over", [False, True])
def test_copy_of_a_writable_topic_in_release_0_4_is_forked(
    second_cluster: Cluster, target: Cluster, name: str, tmp_path: Path, is_cut_over: bool
) -> None:
    with (
        run_cluster(tmp_path, binary=get_release_binary("0.4"), node_count=1) as middle,
        open_link(middle, target, name) as link,
    ):
        create_topic(second_cluster if is_cut_over else middle, name, 2)
        commit_transfer(second_cluster if is_cut_over else middle, (name, 0), (name, 1))
        if is_cut_over:
            first_link = Link(second_cluster, middle, name)
            first_link.create()
            first_link.run_command("cutover")
        link.create()
        link.start_process()
        link.wait_for_equal_contents()
        create_whole_copy(target, "fork", "create", f"{name}-copy", f"--parent={name}")
        assert len(read_contents(target, f"{name}-copy")) == 2


# A slow description of the source counts the record as transactional.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="docs/known-issues.md")
def test_copy_that_release_0_4_hides_from_the_link_is_forked_only_with_whole_transactions(
    second_cluster: Cluster, target: Cluster, name: str, tmp_path: Path
) -> None:
    source = second_cluster
    with contextlib.closing(Cluster(tmp_path, {}, binary=get_release_binary("0.4"))) as middle:
        middle.enable_security()
        middle.create_nodes(1)
        middle.initialize()
        token_path = tmp_path / "link.token"
        user = middle.run_command("user", "create", "link", "--role=service", f"--read={name}")
        token_path.write_text(user["token"])
        options = [f"--source-ca-file={middle.ca_file}", f"--source-token-file={token_path}"]
        create_topic(source, name, 2)
        blocker = start_producer(source, f"{name}-blocker", **{"transaction.timeout.ms": 600_000})
        blocker.begin_transaction()
        blocker.produce(name, b"open", partition=1)
        assert blocker.flush(TIMEOUT_S) == 0
        commit_transfer(source, (name, 0), (name, 1))
        with open_link(source, middle, name) as first, open_link(middle, target, name) as last:
            first.create()
            first.start_process(
                "run", f"--ca-file={middle.ca_file}", f"--token-file={middle.admin_token_file}"
            )
            last.create(*options)
            last.start_process("run", *options)
            wait_until(lambda: read_contents(target, name), "the first record", interval_s=0.1)
            result = target.attempt_command("fork", "create", f"{name}-copy", f"--parent={name}")
        blocker.abort_transaction(TIMEOUT_S)
        assert "a part of a transaction" in result.stderr


def test_records_that_release_0_4_has_copied_are_forked_only_with_whole_transactions(
    source: Source, name: str, tmp_path: Path
) -> None:
    binary = get_release_binary("0.4")
    with (
        run_cluster(tmp_path, binary=binary, node_count=1) as target,
        open_link(source, target, name) as link,
    ):
        create_topic(source, name, 2)
        link.create()
        command = [str(binary), "link", "run", name, "--bootstrap-server", target.bootstrap_servers]
        link.processes.append(start_process(command, tmp_path / "link.log"))
        # Its open transaction keeps the link from the second record of the committed one.
        blocker = start_producer(source, f"{name}-blocker", **{"transaction.timeout.ms": 600_000})
        blocker.begin_transaction()
        blocker.produce(name, b"open", partition=1)
        assert blocker.flush(TIMEOUT_S) == 0
        commit_transfer(source, (name, 0), (name, 1))
        wait_until(lambda: read_contents(target, name), "the first record", interval_s=0.1)
        link.kill_processes()
        upgrade_nodes(target)
        arguments = ["fork", "create", "draft", f"--parent={name}"]
        assert "a part of a transaction" in target.attempt_command(*arguments).stderr
        link.start_process()
        assert "a part of a transaction" in target.attempt_command(*arguments).stderr
        blocker.abort_transaction(TIMEOUT_S)
        create_whole_copy(target, *arguments)
        assert len(read_contents(target, "draft")) == 2


def test_copy_of_a_copy_is_forked_while_transactions_run(link: Link, tmp_path: Path) -> None:
    partitions = [(link.name, 0), (link.name, 1)]
    create_topic(link.source, link.name, 2)
    link.create()
    link.start_process()
    with (
        run_cluster(tmp_path, node_count=1) as third,
        open_link(link.target, third, link.name) as last,
        run_transactions(link.source, *partitions),
    ):
        last.create()
        last.start_process()
        check_whole_copies(third, "fork", *partitions)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_end_of_a_copy_is_forked_while_transactions_overlap(link: Link) -> None:
    source, name = link.source, link.name
    create_topic(source, name, 2)
    link.create()
    link.start_process()
    blocker = start_producer(source, f"{name}-blocker")
    blocker.begin_transaction()
    blocker.produce(name, b"open", partition=1)
    assert blocker.flush(TIMEOUT_S) == 0
    commit_transfer(source, (name, 0), (name, 1))
    wait_until(lambda: read_contents(link.target, name), "the first record", interval_s=0.1)
    result = link.target.attempt_command("fork", "create", f"{name}-copy", f"--parent={name}")
    blocker.abort_transaction(TIMEOUT_S)
    assert result.returncode == 0, result.stderr


def start_following(link: Link, partition_count: int, *options: str) -> None:
    link.create("--groups=none", *options)
    link.start_process()
    link.wait_for_partitions("state", ["following"] * partition_count)


def test_holes_of_aborts_refuse_no_fork_of_a_compacted_copy(
    second_cluster: Cluster, target: Cluster, name: str
) -> None:
    create_topic(second_cluster, name, 1, {"cleanup.policy": "compact"})
    with open_link(second_cluster, target, name) as link:
        start_following(link, 1)
        link.kill_processes()
        producer = start_producer(second_cluster, name)
        for outcome in ("commit", "abort", "commit"):
            producer.begin_transaction()
            producer.produce(name, outcome, "key", 0)
            assert producer.flush(TIMEOUT_S) == 0
            getattr(producer, f"{outcome}_transaction")(TIMEOUT_S)
        link.start_process()
        link.wait_for_equal_contents()
        target.run_command("fork", "create", f"{name}-copy", f"--parent={name}", "--offsets=0:2")
        assert len(read_contents(target, f"{name}-copy")) == 1


def test_copies_in_the_source_refuse_no_fork_of_its_original(link: Link, tmp_path: Path) -> None:
    middle, name, copies = link.target, link.name, [f"{link.name}-rates", f"{link.name}-routes"]
    with contextlib.ExitStack() as stack:
        for topic in copies:
            create_topic(link.source, topic)
            produce_records(link.source, topic, 1)
            start_following(stack.enter_context(open_link(link.source, middle, topic)), 1)
        create_topic(middle, name, 2)
        commit_transfer(middle, (name, 0), (name, 1))
        third = stack.enter_context(run_cluster(tmp_path, node_count=1))
        last = stack.enter_context(open_link(middle, third, name))
        start_following(last, 4, f"--topics={','.join(copies)}")
        create_whole_copy(third, "fork", "create", "idle", f"--parent={name}")
        assert len(read_contents(third, "idle")) == 2
        with run_transactions(middle, (name, 0), (name, 1)):
            wait_until(lambda: len(read_contents(third, name)) > 2, "a later transaction")
            topics = ",".join([name, *copies])
            create_whole_copy(third, "branch", "create", "running", f"--topics={topics}")
        partitions = [partition for partition, _ in read_contents(third, f"running:{name}")]
        assert partitions.count(0) == partitions.count(1)


@pytest.mark.parametrize("has_one_last_link", [False, True])
def test_branch_over_two_links_of_the_source_has_no_part_of_a_transaction(
    link: Link, tmp_path: Path, has_one_last_link: bool
) -> None:
    source, middle, debits, credits = link.source, link.target, link.name, f"{link.name}-credits"
    with contextlib.ExitStack() as stack:
        third = stack.enter_context(run_cluster(tmp_path, node_count=1))
        credit_link = stack.enter_context(open_link(source, middle, credits))
        for item in (link, credit_link):
            create_topic(source, item.name)
            start_following(item, 1)
        last = stack.enter_context(open_link(middle, third, debits))
        if has_one_last_link:
            start_following(last, 2, f"--topics={credits}")
        else:
            start_following(last, 1)
            start_following(stack.enter_context(open_link(middle, third, credits)), 1)
        credit_link.kill_processes()
        commit_transfer(source, (debits, 0), (credits, 0))
        wait_until(lambda: read_contents(third, debits), "the first record", interval_s=0.1)
        create_whole_copy(third, "fork", "create", "single", f"--parent={debits}")
        result = third.attempt_command("branch", "create", "both", f"--topics={debits},{credits}")
        assert "different links" in result.stderr


@pytest.mark.parametrize("has_shared_origin", [True, False])
def test_branch_over_two_sources_has_no_part_of_a_transaction(
    link: Link, tmp_path: Path, has_shared_origin: bool
) -> None:
    source, middle, debits, credits = link.source, link.target, f"{link.name}-debits", link.name
    create_topic(source, debits)
    create_topic(source if has_shared_origin else middle, credits)
    if has_shared_origin:
        start_following(link, 1)
    with contextlib.ExitStack() as stack:
        third = stack.enter_context(run_cluster(tmp_path, node_count=1))
        start_following(stack.enter_context(open_link(source, third, debits)), 1)
        start_following(stack.enter_context(open_link(middle, third, credits)), 1)
        link.kill_processes()
        commit_transfer(source, (debits, 0), (credits if has_shared_origin else debits, 0))
        wait_until(lambda: read_contents(third, debits), "the first record", interval_s=0.1)
        create_whole_copy(third, "fork", "create", "single", f"--parent={debits}")
        arguments = ["branch", "create", "both", f"--topics={debits},{credits}"]
        if has_shared_origin:
            result = third.attempt_command(*arguments)
            assert result.returncode, [read_contents(third, f"both:{t}") for t in (debits, credits)]
            assert "a part of a transaction" in result.stderr
        else:
            create_whole_copy(third, *arguments)


def test_copy_of_a_cut_over_copy_is_forked_only_with_whole_transactions(
    link: Link, tmp_path: Path
) -> None:
    source, name, value = link.source, link.name, create_random_value(500_000)
    create_topic(source, name, 2)
    producer = open_producer(source)
    for _ in range(100):
        producer.produce(name, value, partition=1)
    assert producer.flush(TIMEOUT_S) == 0
    commit_transfer(source, (name, 0), (name, 1))
    start_following(link, 2)
    link.run_command("cutover")
    with run_cluster(tmp_path, node_count=1) as third, open_link(link.target, third, name) as last:
        api = third.open_failover_http()
        last.create()
        last.start_process()
        wait_until(lambda: api.read_values(name, 0), "the first record", interval_s=0.002)
        last.kill_processes()
        arguments = ["fork", "create", "draft", f"--parent={name}"]
        if third.attempt_command(*arguments).returncode:
            last.start_process()
            create_whole_copy(third, *arguments)
        assert len(read_contents(third, "draft")) == 102


def test_open_transaction_of_another_topic_refuses_no_fork_with_two_processes(link: Link) -> None:
    # The second process gets the second topic.
    source, audit, name = link.source, link.name, f"{link.name}-orders"
    for topic in (audit, name):
        create_topic(source, topic)
    start_following(link, 2, f"--topics={name}")
    link.start_process()
    blocker = start_producer(source, audit)
    write_value(blocker, audit, b"open")
    # The processes divide the partitions, and the confirmation reaches the open transaction.
    time.sleep(5)
    commit_transfer(source, (name, 0), (name, 0))
    wait_until(lambda: read_contents(link.target, name), "the records", interval_s=0.1)
    create_whole_copy(link.target, "fork", "create", f"{name}-copy", f"--parent={name}")
    blocker.abort_transaction(TIMEOUT_S)
