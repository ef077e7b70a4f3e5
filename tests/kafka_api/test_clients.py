"""Unmodified client libraries produce, consume in groups and fork."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.clients import CODECS, Client, Consumer, Record, make_records, make_values
from support.raw import RawClient, split_batches
from support.waiting import wait_until


def test_group_resumes_at_committed_offsets(client: Client, name: str) -> None:
    client.create_topic(name, 4)
    for prefix, start in [("first", 0), ("second", 50)]:
        values = {index: make_values(f"{prefix}-{index}", 50) for index in range(4)}
        expected = [item for index in values for item in make_records(values[index], index, start)]
        assert client.produce_values(name, values) == expected
        with client.open_consumer(name, group_id=name) as consumer:
            assert consumer.read_records(200) == expected
            consumer.commit_offsets()


def test_group_members_share_partitions(client: Client, name: str) -> None:
    client.create_topic(name, 4)
    with (
        client.open_consumer(name, group_id=name) as first,
        client.open_consumer(name, group_id=name) as second,
        ThreadPoolExecutor() as executor,
    ):
        partition_counts = {first: 0, second: 0}

        def wait_for_assignments(consumer: Consumer) -> None:
            def are_both_assigned() -> bool:
                assert {record.value for record in consumer.read_records(1)} == {b"probe"}
                partition_counts[consumer] = len(consumer.get_assignment())
                return list(partition_counts.values()) == [2, 2]

            wait_until(are_both_assigned, "an assignment of 2 partitions to each member")

        # A rebalance needs both members, and kafka-python can block in `poll` until it ends. So a
        # member that has its partitions polls on until the other has too.
        futures = [executor.submit(wait_for_assignments, item) for item in (first, second)]
        while wait(futures, 0.1).not_done:
            client.produce_values(name, {index: [b"probe"] for index in range(4)})
        for future in futures:
            future.result()
        assert first.get_assignment() | second.get_assignment() == {0, 1, 2, 3}

        values = {index: make_values(str(index), 20) for index in range(4)}
        expected = client.produce_values(name, values)
        received: list[Record] = []
        for consumer, total_count in ((first, 40), (second, 80)):
            while len(received) < total_count:
                received += [item for item in consumer.read_records(1) if item.value != b"probe"]
        assert sorted(received) == expected


@pytest.mark.parametrize("codec", CODECS)
def test_fork_point_inside_batch(
    client: Client, raw: RawClient, name: str, fork: str, codec: str
) -> None:
    sibling = f"{name}-sibling"
    client.create_topic(name)
    history = client.produce_values(name, {0: make_values("history", 100)}, codec)
    batches = split_batches(raw.connect_leader(name).fetch_partition(name, 0).records)
    batch = max(batches, key=lambda batch: batch.records_count)
    fork_point = batch.base_offset + batch.records_count // 2
    assert CODECS[batch.compression_type] == codec
    assert batch.base_offset < fork_point < batch.last_offset

    client.create_fork(fork, name, offsets=f"0:{fork_point}")
    client.create_fork(sibling, name, offsets=f"0:{fork_point + 1}")
    fork_values = make_values("fork", 70)
    fork_tail = client.produce_values(fork, {0: fork_values}, codec)
    sibling_tail = raw.append_values(sibling, make_values("sibling", 5))
    parent_tail = raw.append_values(name, make_values("parent", 5))

    assert fork_tail == make_records(fork_values, start=fork_point)
    with client.open_consumer(fork, group_id=name) as consumer:
        assert consumer.read_records(fork_point + 70) == history[:fork_point] + fork_tail
    assert client.read_topic(sibling) == history[: fork_point + 1] + sibling_tail
    assert client.read_topic(name) == history + parent_tail

    client.delete_topic(fork)
    assert not raw.describe_topic(fork).partitions
