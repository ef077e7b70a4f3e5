"""A link from a source with transactions."""

import itertools
import random

import pytest
from confluent_kafka import TopicPartition

from support.links import (
    Link,
    create_topic,
    fetch_offset,
    open_consumer,
    open_producer,
    read_contents,
)
from support.transactions import start_producer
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
