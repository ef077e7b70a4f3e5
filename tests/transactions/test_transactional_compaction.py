"""Compaction of a partition with committed and aborted transactions."""

from pathlib import Path

import confluent_kafka

from support.cluster import run_cluster
from support.transactions import read_committed, start_producer
from support.usage import sum_metric
from support.waiting import TIMEOUT_S, wait_until

MEMORY_LIMIT_MB = 64
# A key map takes 5% of the memory, at 21 bytes a key.
KEY_MAP_CAPACITY = (MEMORY_LIMIT_MB << 20) // 20 // 21
TRANSACTION_COUNT = 5
KEYS_PER_TRANSACTION = KEY_MAP_CAPACITY // 4


def write_records(producer: confluent_kafka.Producer, keys: range, prefix: bytes) -> None:
    producer.begin_transaction()
    for key in keys:
        producer.produce("state", b"%s%d" % (prefix, key), b"%d" % key)
    assert producer.flush(TIMEOUT_S) == 0


def test_pass_that_fills_its_key_map_commits_no_aborted_record(tmp_path: Path) -> None:
    settings = ["initial_shard_count=1", f"memory_limit_mb={MEMORY_LIMIT_MB}"]
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        cluster.create_topic("state", 1, "cleanup.policy=compact", "max.compaction.lag.ms=100")
        # Its open transaction keeps the passes waiting, so that one pass gets all keys.
        blocker = start_producer(cluster, "blocker", **{"transaction.timeout.ms": 600_000})
        write_records(blocker, range(1), b"aborted-")
        producer, key_count = start_producer(cluster, "writer"), 0
        for _ in range(TRANSACTION_COUNT):
            write_records(producer, range(key_count, key_count + KEYS_PER_TRANSACTION), b"")
            producer.commit_transaction(TIMEOUT_S)
            key_count += KEYS_PER_TRANSACTION
            write_records(producer, range(0, key_count + 1000, 100), b"aborted-")
            producer.abort_transaction(TIMEOUT_S)
        blocker.abort_transaction(TIMEOUT_S)
        assert key_count > KEY_MAP_CAPACITY
        wait_until(lambda: sum_metric(cluster.nodes, "compaction_passes_total"), "a pass")
        assert read_committed(cluster, "state") == [b"%d" % key for key in range(key_count)]
