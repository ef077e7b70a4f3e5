"""Reads stored records together with the producer ID, epoch and sequence of their batches."""

import contextlib
from typing import Any

from fault_matrix.checker import StoredRecord
from support.cluster import Cluster
from support.raw import RawClient, retry_request, split_batches


def decode_key_and_value(record: Any) -> tuple[str, str]:
    """An unkeyed record of a `Producer` has the value `KEY:VALUE`."""
    if record.key is not None:
        return record.key.decode(), (record.value or b"").decode()
    key, _, value = (record.value or b"").decode().rpartition(":")
    return key, value


def read_partition(
    cluster: Cluster, topic: str, partition: int, start_offset: int
) -> list[StoredRecord]:
    """Reads from `start_offset` at least to the end offset that the first fetch reports."""
    records: list[StoredRecord] = []

    def fetch_batches() -> Any:
        offset = records[-1].offset + 1 if records else start_offset
        with contextlib.closing(RawClient(cluster)) as raw:
            connection = raw.connect_leader(topic, partition)
            return connection.fetch_partition(topic, offset, partition=partition, max_wait_ms=0)

    end_offset = None
    while end_offset is None or start_offset + len(records) < end_offset:
        result = retry_request(fetch_batches)
        end_offset = result.high_watermark if end_offset is None else end_offset
        records += [
            StoredRecord(
                partition,
                record.offset,
                *decode_key_and_value(record),
                batch.producer_id,
                batch.producer_epoch,
                batch.base_sequence + record.offset - batch.base_offset,
            )
            for batch in split_batches(result.records)
            for record in batch
        ]
    offsets = [record.offset for record in records]
    expected = list(range(start_offset, start_offset + len(records)))
    assert offsets == expected, f"the offsets of {topic} partition {partition} are not consecutive"
    return records
