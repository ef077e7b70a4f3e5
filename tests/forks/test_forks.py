"""Fork points, fork trees and fork lifetime."""

import contextlib
import itertools
import logging
import re
import time

import confluent_kafka
import pytest
from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException

from support.clients import ConfluentClient, Record, make_records, make_values
from support.raw import (
    EARLIEST_TIMESTAMP,
    LATEST_TIMESTAMP,
    ErrorCode,
    RawClient,
    build_batch,
    build_fetch,
    retry_request,
)
from support.waiting import TIMEOUT_S, wait_until

# The server's own bound is 15 s; the rest is slack for a loaded machine.
RETENTION_TIMEOUT_S = 30


def get_committed_offsets(confluent: ConfluentClient, group_id: str) -> dict[str, int]:
    """Returns the committed offset of each single-partition topic."""
    request = ConsumerGroupTopicPartitions(group_id)
    result = confluent.admin.list_consumer_group_offsets([request])[group_id].result(TIMEOUT_S)
    return {item.topic: item.offset for item in result.topic_partitions}


def test_fork_at_end(confluent: ConfluentClient, raw: RawClient, name: str, fork: str) -> None:
    confluent.create_topic(name, 3)
    first = raw.append_values(name, make_values("first", 7), partition=0)
    second = raw.append_values(name, make_values("second", 3), partition=1)
    confluent.create_fork(fork, name)
    for partition in range(3):
        raw.append_values(name, [b"after the fork point"], partition)
        raw.append_values(fork, [b"own"], partition)

    own = [Record(0, 7, b"own"), Record(1, 3, b"own"), Record(2, 0, b"own")]
    assert confluent.read_topic(fork) == sorted(first + second + own)


@pytest.mark.parametrize(
    ("timestamp", "fork_point"),
    [("0", 0), ("2500", 1), ("1970-01-01T00:00:03.500Z", 3), ("9000", 5)],
)
def test_fork_by_timestamp(
    confluent: ConfluentClient,
    raw: RawClient,
    topic: str,
    fork: str,
    timestamp: str,
    fork_point: int,
) -> None:
    timestamps = [1000, 3000, 2000, 5000, 4000]
    history = raw.append_values(topic, make_values("a", 5), codec="gzip", timestamps=timestamps)
    confluent.create_fork(fork, topic, timestamp=timestamp)
    raw.append_values(topic, [b"after the fork point"], timestamps=[10_000])
    raw.append_values(fork, [b"own"])
    assert confluent.read_topic(fork) == [*history[:fork_point], Record(0, fork_point, b"own")]


def test_fork_of_some_partitions(
    confluent: ConfluentClient, raw: RawClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 4)
    history = [raw.append_values(name, make_values(str(index), 5), index) for index in range(4)]
    confluent.create_fork(fork, name, partitions="0-1,3", offsets="1:2")
    own = raw.append_values(fork, [b"own"], partition=2)
    assert confluent.read_topic(fork) == history[0] + history[1][:2] + own + history[3]


@pytest.mark.parametrize("drop_order", list(itertools.permutations(range(3))), ids=str)
def test_fork_chain_survives_drops_in_any_order(
    confluent: ConfluentClient, raw: RawClient, topic: str, drop_order: tuple[int, ...]
) -> None:
    names = [topic, f"{topic}-child", f"{topic}-grandchild"]
    expected = {topic: raw.append_values(topic, make_values(topic, 10), codec="lz4")}
    for (parent, child), fork_point in zip(itertools.pairwise(names), [6, 9], strict=True):
        confluent.create_fork(child, parent, offsets=f"0:{fork_point}")
        tail = raw.append_values(child, make_values(child, 10), codec="zstd")
        expected[child] = expected[parent][:fork_point] + tail

    for index in drop_order:
        confluent.delete_topic(names[index])
        del expected[names[index]]
        assert raw.describe_topic(names[index]).error_code == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
        for survivor, records in expected.items():
            records += raw.append_values(survivor, [b"after the drop"])
            assert confluent.read_topic(survivor) == records


def test_fork_of_fork_below_first_fork_point(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    history = raw.append_values(topic, make_values("a", 10), codec="snappy")
    confluent.create_fork(fork, topic, offsets="0:8")
    raw.append_values(fork, [b"child"])
    confluent.create_fork(f"{fork}-2", fork, offsets="0:3")
    raw.append_values(f"{fork}-2", [b"own"])
    assert confluent.read_topic(f"{fork}-2") == [*history[:3], Record(0, 3, b"own")]


def test_reused_name_is_new_fork(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    history = raw.append_values(topic, make_values("a", 10))
    confluent.create_fork(fork, topic, offsets="0:8")
    old_metadata = raw.describe_topic(fork)
    # The leader resolves the name on this connection before the drop.
    connection = raw.connect_leader(fork)
    old_batch = build_batch([b"old"], raw.allocate_producer_id())
    assert connection.produce_batch(fork, old_batch).base_offset == 8
    with confluent.open_consumer(fork, group_id=topic) as consumer:
        consumer.read_records(9)
        consumer.commit_offsets()

    confluent.delete_topic(fork)
    confluent.create_fork(fork, topic, offsets="0:2", reuse_name=True)
    new_values = make_values("new", 10)
    new_batch = build_batch(new_values, raw.allocate_producer_id())
    result = retry_request(lambda: connection.produce_batch(fork, new_batch))
    assert result.base_offset == 2

    new_metadata = raw.describe_topic(fork)
    assert new_metadata.topic_id != old_metadata.topic_id
    assert new_metadata.partitions[0].leader_epoch >= old_metadata.partitions[0].leader_epoch
    with confluent.open_consumer(fork, group_id=topic) as consumer:
        assert consumer.read_records(12) == history[:2] + make_records(new_values, start=2)


def test_fetch_by_topic_id_across_reused_name(
    confluent: ConfluentClient,
    raw: RawClient,
    topic: str,
    fork: str,
    caplog: pytest.LogCaptureFixture,
) -> None:
    history = raw.append_values(topic, make_values("a", 4))
    confluent.create_fork(fork, topic)
    old_records = raw.append_values(fork, make_values("old", 3))
    old_id_request = build_fetch(fork, 0, version=13)
    old_id_request.topics[0].topic_id = raw.describe_topic(fork).topic_id
    config = {"bootstrap.servers": confluent.bootstrap_servers, "group.id": topic}
    caplog.set_level(logging.DEBUG, "librdkafka")
    consumer = confluent_kafka.Consumer(
        {**config, "debug": "protocol", "enable.auto.commit": False},
        logger=logging.getLogger("librdkafka"),
    )
    records: list[Record] = []

    def has_records(count: int) -> bool:
        # While the name is missing, librdkafka can report that as an error and then go on.
        messages = [message for message in consumer.consume(100, 0.1) if not message.error()]
        records.extend(Record(0, message.offset(), message.value()) for message in messages)
        return len(records) >= count

    with contextlib.closing(consumer):
        consumer.assign([confluent_kafka.TopicPartition(fork, 0, 0)])
        wait_until(lambda: has_records(7), "the records of the first fork")
        confluent.delete_topic(fork)
        confluent.create_fork(fork, topic, reuse_name=True)
        # One batch takes the new fork past the consumer's position.
        new_records = raw.append_values(fork, make_values("new", 6))
        wait_until(lambda: has_records(17), "the records of the second fork")

    assert records == history + old_records + history + new_records
    versions = {int(version) for version in re.findall(r"Sent FetchRequest \(v(\d+)", caplog.text)}
    assert versions and min(versions) >= 13, "librdkafka fetched by name"
    result = raw.connect_leader(fork).call(old_id_request).responses[0].partitions[0]
    assert (result.error_code, result.records) == (ErrorCode.UNKNOWN_TOPIC_ID, b"")


def test_describe_configs_resolves_fork_points(
    confluent: ConfluentClient, raw: RawClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2)
    for partition in range(2):
        raw.append_values(name, make_values("a", 5), partition)
    confluent.create_fork(fork, name, offsets="1:2", lease_ms=600_000)

    configs = confluent.describe_configs(fork)
    assert configs["fork.parent"] == name
    assert configs["fork.offsets"] == "0:5,1:2"
    assert configs["fork.lease.ms"] == "600000"
    assert configs["fork.mode"] == "severed"
    # A fork lives at least for its lease; the server adds a tenth, so that renewals are rare.
    assert 590 < int(configs["fork.expires.at.ms"]) / 1000 - time.time() < 670


@pytest.mark.parametrize("fork_point", [12, 38])
def test_fork_point_out_of_range_is_refused(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str, fork_point: int
) -> None:
    raw.append_values(topic, make_values("a", 37))
    confluent.delete_records(topic, 13)
    with pytest.raises(KafkaException, match=r"\b13\b.*\b37\b"):
        confluent.create_fork(fork, topic, offsets=f"0:{fork_point}")
    assert raw.describe_topic(fork).error_code == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION


@pytest.mark.parametrize(
    ("configs", "expected_text"),
    [
        ({"parent": "no-such-parent"}, "no-such-parent"),
        ({"offsets": "7:0"}, "partition"),
        ({"offsets": "zero"}, "fork.offsets"),
        ({"mode": "unheard-of"}, "fork.mode"),
        ({"misspelled": "1"}, "fork.misspelled"),
    ],
    ids=str,
)
def test_invalid_fork_is_refused(
    confluent: ConfluentClient, topic: str, fork: str, configs: dict[str, str], expected_text: str
) -> None:
    with pytest.raises(KafkaException, match=expected_text):
        confluent.create_fork(fork, **{"parent": topic, **configs})


def test_forks_are_absent_from_all_topic_metadata(
    confluent: ConfluentClient, topic: str, fork: str
) -> None:
    confluent.create_fork(fork, topic)
    topics = confluent.admin.list_topics(timeout=TIMEOUT_S).topics
    assert topic in topics
    assert fork not in topics


def test_production_group_id_on_fork_does_not_affect_production(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    history = raw.append_values(topic, make_values("a", 10))
    confluent.create_fork(fork, topic, offsets="0:4")
    with confluent.open_consumer(topic, group_id=topic) as production:
        revocations: list[object] = []
        production.consumer.subscribe([topic], on_revoke=lambda _, items: revocations.append(items))
        assert production.read_records(10) == history
        production.commit_offsets()
        revocations.clear()

        with confluent.open_consumer(fork, group_id=topic) as agent:
            assert agent.read_records(4) == history[:4]
            agent.commit_offsets()
        # Several heartbeat intervals, in which the member would learn of a rebalance.
        for _ in range(15):
            assert production.poll_records() == []

        assert revocations == []
        assert get_committed_offsets(confluent, topic)[topic] == 10
        later = raw.append_values(topic, [b"later"])
        assert production.read_records(1) == later


def test_fork_keeps_prefix_after_delete_records(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    history = raw.append_values(topic, make_values("a", 10), codec="zstd")
    history += raw.append_values(topic, make_values("b", 10), codec="zstd")
    confluent.create_fork(fork, topic, offsets="0:12")
    assert confluent.delete_records(topic, 15) == 15
    assert confluent.read_topic(topic) == history[15:]
    assert confluent.read_topic(fork) == history[:12]

    confluent.create_fork(f"{fork}-later", topic)
    assert confluent.read_topic(f"{fork}-later") == history[15:]


def test_fork_keeps_prefix_after_retention(
    confluent: ConfluentClient, raw: RawClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, configs={"retention.ms": "4000"})
    history = raw.append_values(name, make_values("a", 10))
    confluent.create_fork(fork, name, offsets="0:6")
    tail = raw.append_values(fork, [b"own"])
    raw.append_values(name, [b"newer than the tail"])

    wait_until(
        lambda: raw.find_offset(name, EARLIEST_TIMESTAMP) == 11,
        "retention to advance the start offset",
        timeout_s=RETENTION_TIMEOUT_S,
        interval_s=0.5,
    )
    assert raw.find_offset(name, LATEST_TIMESTAMP) == 11
    assert confluent.read_topic(fork) == history[:6] + tail


def test_lease_expires_only_without_use(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    lease_s = 3
    history = raw.append_values(topic, make_values("a", 5))
    confluent.create_fork(fork, topic, lease_ms=lease_s * 1000)
    connection = raw.connect_leader(fork)
    end_of_use = time.monotonic() + 2 * lease_s
    while time.monotonic() < end_of_use:
        assert connection.fetch_partition(fork, 5).error_code == ErrorCode.NONE
    confluent.create_fork(f"{fork}-child", fork)

    # The interval exceeds the lease, in case the check itself counts as use.
    wait_until(
        lambda: raw.describe_topic(fork).error_code == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION,
        "the lease to expire",
        interval_s=2 * lease_s,
    )
    assert confluent.read_topic(f"{fork}-child") == history
