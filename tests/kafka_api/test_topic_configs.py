"""The topic configs that frameworks and provisioning scripts set."""

import time

import confluent_kafka
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient, get_records_path
from support.raw import ErrorCode, RawClient, build_batch, split_batches

LOG_APPEND_TIME = 1
CONFIGS = {
    "compression.type": "zstd",
    "delete.retention.ms": "100",
    "file.delete.delay.ms": "10000",
    "flush.messages": "1",
    "max.compaction.lag.ms": "5000",
    "message.timestamp.type": "LogAppendTime",
    "min.cleanable.dirty.ratio": "0.01",
    "min.compaction.lag.ms": "0",
    "min.insync.replicas": "1",
    "preallocate": "true",
    "segment.bytes": "52428800",
    "segment.index.bytes": "52428800",
    "segment.ms": "600000",
}


def test_configs_read_back_as_set(confluent: ConfluentClient, name: str) -> None:
    confluent.create_topic(name, configs=CONFIGS)
    assert confluent.describe_configs(name).items() >= CONFIGS.items()


def test_invalid_values_are_refused(confluent: ConfluentClient, name: str) -> None:
    for configs, expected_message in [
        ({"min.insync.replicas": "3"}, "an integer from 1 to 2, but is 3"),
        ({"compression.type": "brotli"}, "lz4 or zstd, but is brotli"),
        ({"min.cleanable.dirty.ratio": "NaN"}, "a number from 0 to 1"),
        ({"cleanup.policy": "delete,archive"}, "cleanup.policy must be a list"),
        ({"unclean.leader.election.enable": "true"}, "must be false"),
        ({"min.compaction.lag.ms": "2", "max.compaction.lag.ms": "1"}, "is above max.compaction"),
    ]:
        with pytest.raises(confluent_kafka.KafkaException, match=expected_message):
            confluent.create_topic(name, configs=configs)


def test_log_append_time_replaces_timestamps_on_every_path(
    cluster: Cluster,
    confluent: ConfluentClient,
    raw: RawClient,
    api: HttpClient,
    name: str,
    fork: str,
) -> None:
    configs = {"message.timestamp.type": "LogAppendTime", "fork.promote.enable": "true"}
    confluent.create_topic(name, configs=configs)
    batch = build_batch([b"a", b"b"], raw.allocate_producer_id(), timestamps=[5, 2**60])
    connection = raw.connect_leader(name)
    response = connection.produce_batch(name, batch)
    assert abs(response.log_append_time_ms / 1000 - time.time()) < 60
    body = {"records": [{"value": "c", "timestamp_ms": 5}], "expected_offset": 2}
    api.send_request("POST", get_records_path(name), body)
    confluent.create_topic(fork, -1, {"fork.parent": name})
    raw.append_values(fork, [b"d"], timestamps=[5])
    cluster.run_command("fork", "promote", fork)

    retry = connection.produce_batch(name, batch)
    assert (retry.base_offset, retry.log_append_time_ms) == (0, response.log_append_time_ms)
    batches = split_batches(connection.fetch_partition(name, 0).records)
    records = [record for batch in batches for record in batch]
    assert [record.timestamp_type for record in records] == [LOG_APPEND_TIME] * 4
    assert [record.timestamp for record in records[:2]] == [response.log_append_time_ms] * 2
    assert all(record.timestamp >= response.log_append_time_ms for record in records)
    assert raw.find_offset(name, response.log_append_time_ms) == 0


def test_timestamp_age_limit(confluent: ConfluentClient, raw: RawClient, name: str) -> None:
    confluent.create_topic(name, configs={"message.timestamp.before.max.ms": "600000"})
    now_ms = int(time.time() * 1000)
    raw.append_values(name, [b"a"], timestamps=[now_ms])
    batch = build_batch([b"a", b"b"], raw.allocate_producer_id(), timestamps=[now_ms, 5])
    response = raw.connect_leader(name).produce_batch(name, batch)
    assert response.error_code == ErrorCode.INVALID_TIMESTAMP
