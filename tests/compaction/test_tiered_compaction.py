"""A compacted topic whose records are in the object store, and are read through a replay node."""

import contextlib
import random
from pathlib import Path

import confluent_kafka

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.usage import sum_metric
from support.waiting import TIMEOUT_S, wait_until

KEY_COUNT = 200
VALUE_SIZE = 500
MAX_LAG_MS = 1500
# Offset, key and value.
KeyedRecord = tuple[int, bytes, bytes | None]


def read_records(servers: str, name: str) -> list[KeyedRecord]:
    config = {"bootstrap.servers": servers, "group.id": "unused", "enable.partition.eof": True}
    records = []
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.assign([confluent_kafka.TopicPartition(name, 0, confluent_kafka.OFFSET_BEGINNING)])
        while not (item := consumer.poll(2 * TIMEOUT_S)).error():
            records.append((item.offset(), item.key(), item.value()))
    assert item.error().code() == confluent_kafka.KafkaError._PARTITION_EOF
    return records


def overwrite_keys(servers: str, first_offset: int) -> list[KeyedRecord]:
    """Appends 600 batches of one record, a tenth of them tombstones."""
    config = {"bootstrap.servers": servers, "enable.idempotence": True, "batch.num.messages": 1}
    producer, generator = confluent_kafka.Producer(config), random.Random(first_offset)
    records, errors = [], []
    for offset in range(first_offset, first_offset + 600):
        key = b"%d" % generator.randrange(KEY_COUNT)
        value = generator.randbytes(VALUE_SIZE) if generator.randrange(10) else None
        producer.produce("state", value, key, on_delivery=lambda error, _: errors.append(error))
        records.append((offset, key, value))
    assert producer.flush(2 * TIMEOUT_S) == 0
    assert not any(errors)
    return records


def select_latest(records: list[KeyedRecord]) -> list[KeyedRecord]:
    return sorted({record[1]: record for record in records}.values())


def wait_for_records(servers: str, expected: list[KeyedRecord]) -> None:
    wait_until(lambda: read_records(servers, "state") == expected, "compaction")


def set_max_lag(cluster: Cluster, lag_ms: int) -> None:
    cluster.run_text_command("topic", "alter", "state", f"--config=max.compaction.lag.ms={lag_ms}")


def test_store_and_replay_node_serve_each_base(tmp_path: Path) -> None:
    settings = ["initial_shard_count=1", "segment_size_kb=64", "local_retention_ms=100"]
    settings += [f"object_store_url=file://{tmp_path}/objects", "object_manifest_chunks=2"]
    with run_cluster(tmp_path, settings, replay_node_count=1) as cluster:
        servers = cluster.storage_bootstrap_servers
        storage, history, forks = ConfluentClient(servers), [], {}
        configs = {"cleanup.policy": "compact", "max.compaction.lag.ms": str(MAX_LAG_MS)}
        storage.create_topic("state", 1, configs | {"compression.type": "lz4"})
        storage.create_fork("continuous", "state", mode="continuous")
        for node_id in cluster.storage_nodes:
            is_last_round = node_id == max(cluster.storage_nodes)
            if is_last_round:
                # The forks can hold four bases. A pass then needs as many new bytes as the current
                # base has, which a pass during the appends would not leave.
                set_max_lag(cluster, 3_600_000)
            history += overwrite_keys(servers, len(history))
            # The replay node caches and merges the records that the next pass replaces.
            records = read_records(cluster.bootstrap_servers, "state")
            assert select_latest(records) == select_latest(history)
            storage.create_fork(f"before-{node_id}", "state")
            forks[f"before-{node_id}"] = read_records(servers, f"before-{node_id}")
            assert select_latest(forks[f"before-{node_id}"]) == select_latest(history)
            if is_last_round:
                set_max_lag(cluster, MAX_LAG_MS)
            cluster.kill_nodes([node_id])
            wait_for_records(servers, select_latest(history))
            cluster.restart_nodes([node_id])
            storage.create_fork(f"after-{node_id}", "state")
            forks[f"after-{node_id}"] = select_latest(history)

        def has_read_from_store() -> bool:
            for name, expected in {"state": select_latest(history), **forks}.items():
                assert read_records(servers, name) == expected
                assert read_records(cluster.bootstrap_servers, name) == expected
            return sum_metric(cluster.storage_nodes, "object_read_bytes_total") > 0

        forks["continuous"] = history
        wait_until(
            lambda: sum_metric(cluster.storage_nodes, "object_stored_bytes") > len(history) * 400,
            "the uploads",
        )
        cluster.kill_nodes(cluster.get_all_nodes())
        cluster.restart_nodes(cluster.get_all_nodes())
        wait_until(has_read_from_store, "a read from the store")
