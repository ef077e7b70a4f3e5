"""A link from a source with transactions."""

import itertools
import random

from confluent_kafka import TopicPartition

from support.links import (
    Link,
    create_topic,
    fetch_offset,
    open_consumer,
    open_producer,
    read_contents,
)
from support.waiting import TIMEOUT_S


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
