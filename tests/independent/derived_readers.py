"""The records of the derived workload, and a committed reader for each interface.

A row is `[offset, key, ID in the header, ID in the value or None, timestamp]`. An ID determines
the whole value.
"""

import contextlib
import json
import time
import zlib
from collections.abc import Callable
from typing import Any

import kafka
from confluent_kafka import KafkaError, TopicPartition

from independent.clients import CLIENT_ERRORS, Session
from independent.history import CORRUPT_PREFIX
from independent.target import RETRY_TIMEOUT_S, get_records_path, retry_query
from independent.transaction_clients import open_consumer

PARTITION_COUNT = 3
Row = list[Any]
# By partition.
Rows = list[list[Row]]


class IncompleteResultError(Exception):
    """A query's result is too large, or a pass has overtaken it."""


def compute_amount(record_id: str) -> int:
    return zlib.crc32(record_id.encode()) % 1000


def build_value(record_id: str) -> str:
    amount = compute_amount(record_id)
    return json.dumps({"id": record_id, "amount": amount, "padding": record_id * (amount // 20)})


def build_row(offset: int, key: Any, header: Any, value: Any, timestamp_ms: int) -> Row:
    key, header, value = (i.decode() if isinstance(i, bytes) else i for i in (key, header, value))
    if value is not None:
        record_id = value.partition('": "')[2].partition('"')[0]
        value = record_id if value == build_value(record_id) else CORRUPT_PREFIX + value[:50]
    return [offset, key, header, value, timestamp_ms]


def convert_message(message: Any) -> Row:
    header = dict(message.headers() or []).get("id")
    fields = message.key(), header, message.value(), message.timestamp()[1]
    return build_row(message.offset(), *fields)


def convert_record(record: dict[str, Any]) -> Row:
    header = next((item["value"] for item in record["headers"]), None)
    fields = record["key"], header, record["value"], record["timestamp_ms"]
    return build_row(record["offset"], *fields)


def request_body(session: Session, path: str, body: Any = None, key: str | None = None) -> Any:
    """The request must succeed."""
    status, reply = session.retry_request(lambda: session.target.send_request(path, body, key))
    if status not in (200, 201):
        raise RuntimeError(f"{path} with {body} has the status {status}: {reply}")
    return reply


def list_end_offsets(session: Session, name: str) -> list[int]:
    return [
        item["end_offset"] for item in request_body(session, f"/v1/topics/{name}")["partitions"]
    ]


def read_with_librdkafka(session: Session, name: str, starts: list[int]) -> Rows:
    config = session.confluent_config | {"fetch.wait.max.ms": 20, "check.crcs": True}
    rows: Rows = [[] for _ in starts]
    unfinished, deadline = set(range(len(starts))), time.monotonic() + RETRY_TIMEOUT_S
    with contextlib.closing(open_consumer(config, "reader")) as consumer:
        consumer.assign([TopicPartition(name, *item) for item in enumerate(starts)])
        while unfinished:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the partitions {unfinished} of {name} have not ended")
            for message in consumer.consume(10_000, 0.02):
                if message.partition() not in unfinished:
                    continue
                if not message.error():
                    rows[message.partition()].append(convert_message(message))
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    unfinished.remove(message.partition())
    return rows


def read_with_kafka_python(session: Session, name: str, starts: list[int]) -> Rows:
    """Continues beyond its end offsets while compaction has passed one of them."""
    partitions = [kafka.TopicPartition(name, index) for index in range(len(starts))]
    config = session.python_config | {"isolation_level": "read_committed", "fetch_max_wait_ms": 20}

    def extend_ends(ends: dict[Any, int]) -> bool:
        entries = request_body(session, f"/v1/topics/{name}")["partitions"]
        horizons = {item: entries[item.partition].get("compaction_horizon", 0) for item in ends}
        passed = {item: horizon for item, horizon in horizons.items() if horizon > ends[item]}
        ends |= passed
        return bool(passed)

    def attempt_read() -> Rows | None:
        rows: Rows = [[] for _ in starts]
        deadline = time.monotonic() + 15
        with (
            # `end_offsets` raises `KeyError` for a partition without a known leader.
            contextlib.suppress(KeyError, *CLIENT_ERRORS),
            contextlib.closing(kafka.KafkaConsumer(**config)) as consumer,
        ):
            consumer.assign(partitions)
            for partition, start in zip(partitions, starts, strict=True):
                consumer.seek(partition, start)
            ends = consumer.end_offsets(partitions)
            while any(consumer.position(i) < ends[i] for i in partitions) or extend_ends(ends):
                if time.monotonic() > deadline:
                    session.recorder.write_error("kafka-python", f"{name} has not ended")
                    return None
                for partition, records in consumer.poll(50, 10_000).items():
                    rows[partition.partition] += [
                        build_row(r.offset, r.key, dict(r.headers).get("id"), r.value, r.timestamp)
                        for r in records
                    ]
            return rows
        return None

    result: Rows = retry_query(attempt_read)
    return result


def read_with_http(session: Session, name: str, starts: list[int]) -> Rows:
    """Continues beyond a page's `end_offset` if a pass has ended above it during that page."""
    rows: Rows = [[] for _ in starts]
    for partition, offset in enumerate(starts):
        previous_horizon = 0
        while True:
            path = f"{get_records_path(name, partition)}?offset={offset}&limit=97"
            page = request_body(session, path)
            rows[partition] += map(convert_record, page["records"])
            if (offset := page["next_offset"]) < page["end_offset"]:
                continue
            entry = request_body(session, f"/v1/topics/{name}")["partitions"][partition]
            if (horizon := entry.get("compaction_horizon", 0)) <= max(offset, previous_horizon):
                break
            previous_horizon = horizon
    return rows


def run_query(session: Session, sql: str) -> list[list[Any]]:
    body = {"sql": sql, "row_limit": 10_000, "max_bytes": 4 << 20}
    status, reply = session.retry_request(lambda: session.target.send_request("/v1/query", body))
    if status == 403 and "was compacted beyond" in reply["error"]["message"]:
        session.recorder.write_error("query", reply)
        raise IncompleteResultError(sql)
    if status != 200:
        raise RuntimeError(f"{sql} has the status {status}: {reply}")
    if reply["is_truncated"]:
        raise IncompleteResultError(sql)
    rows: list[list[Any]] = reply["rows"]
    return rows


def build_condition(partition: int, start: int) -> str:
    return f'"partition" = {partition} AND "offset" >= {start}'


def read_with_sql(session: Session, name: str, starts: list[int]) -> Rows:
    select = f"""SELECT "offset", key, headers ->> 'id', value, timestamp FROM "{name}" WHERE"""
    results = [run_query(session, f"{select} {build_condition(*i)}") for i in enumerate(starts)]
    return [sorted(build_row(*row) for row in result) for result in results]


READERS: dict[str, Callable[[Session, str, list[int]], Rows]] = {
    "librdkafka": read_with_librdkafka,
    "kafka-python": read_with_kafka_python,
    "http": read_with_http,
    "sql": read_with_sql,
}


def read_rows(session: Session, interface: str, name: str, starts: list[int]) -> tuple[str, Rows]:
    """Also returns the interface that has answered. Only SQL reads beyond an open transaction."""
    try:
        return interface, READERS[interface](session, name, starts)
    except IncompleteResultError:
        return "http", read_with_http(session, name, starts)
