"""One interface to confluent-kafka and kafka-python, so that a test runs with both."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any, NamedTuple

import confluent_kafka
import confluent_kafka.admin
import kafka

from support.waiting import TIMEOUT_S, wait_until

# Indexed by the codec number in a batch's attributes.
CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]
POLL_TIMEOUT_MS = 100
HEARTBEAT_INTERVAL_MS = 300


class Record(NamedTuple):
    partition: int
    offset: int
    value: bytes


def make_values(prefix: str, count: int) -> list[bytes]:
    """Returns distinct values that every codec shrinks; clients send others uncompressed."""
    return [f"{prefix}-{index}".ljust(60, ".").encode() for index in range(count)]


def make_records(values: Iterable[bytes], partition: int = 0, start: int = 0) -> list[Record]:
    return [Record(partition, offset, value) for offset, value in enumerate(values, start)]


class Producer(ABC):
    """An idempotent producer that records the outcome of each send."""

    def __init__(self) -> None:
        self.acknowledged: list[Record] = []
        self.errors: list[object] = []

    @abstractmethod
    def send_value(self, topic: str, partition: int, value: bytes) -> None: ...

    @abstractmethod
    def poll_outcomes(self) -> None: ...

    @abstractmethod
    def close(self) -> None:
        """Waits for the outcome of every send."""

    def wait_for_outcomes(self, count: int) -> None:
        def has_all_outcomes() -> bool:
            self.poll_outcomes()
            return len(self.acknowledged) + len(self.errors) >= count

        wait_until(has_all_outcomes, f"the outcomes of {count} sends")


class Consumer(ABC):
    """A consumer that starts at the earliest offset and never commits by itself."""

    @abstractmethod
    def poll_records(self) -> list[Record]: ...

    @abstractmethod
    def commit_offsets(self) -> None: ...

    @abstractmethod
    def get_assignment(self) -> set[int]: ...

    @abstractmethod
    def close(self) -> None: ...

    def wait_for_records(self) -> list[Record]:
        """Like `poll_records`, for a caller that expects records."""
        return self.poll_records()

    def read_records(self, count: int) -> list[Record]:
        """Returns at least `count` records, by partition and then in order of arrival."""
        records: list[Record] = []

        def has_all_records() -> bool:
            records.extend(self.wait_for_records() if count else self.poll_records())
            return len(records) >= count

        wait_until(has_all_records, f"{count} records", interval_s=0)
        return sorted(records, key=lambda record: record.partition)


class Client(ABC):
    def __init__(self, bootstrap_servers: str) -> None:
        self.bootstrap_servers = bootstrap_servers

    @abstractmethod
    def create_topic(
        self, name: str, partition_count: int = 1, configs: Mapping[str, str] | None = None
    ) -> None: ...

    @abstractmethod
    def delete_topic(self, name: str) -> None: ...

    @abstractmethod
    def open_producer(self, codec: str = "none", linger_ms: int = 5) -> Producer: ...

    @abstractmethod
    def open_consumer(self, topic: str, group_id: str) -> contextlib.closing[Consumer]:
        """Subscribes to `topic` as a member of a group."""

    @abstractmethod
    def read_topic(self, topic: str) -> list[Record]:
        """Reads every partition from its start offset to its end offset, outside any group."""

    def create_fork(
        self, name: str, parent: str, *, reuse_name: bool = False, **configs: object
    ) -> None:
        """A keyword such as `lease_ms` sets the topic config `fork.lease.ms`."""
        items = {"parent": parent, **configs}.items()
        fork_configs = {f"fork.{k.replace('_', '.')}": str(v) for k, v in items}
        self.create_topic(name, -1, fork_configs | ({"name.reuse": "true"} if reuse_name else {}))

    def produce_values(
        self, topic: str, values: Mapping[int, list[bytes]], codec: str = "none"
    ) -> list[Record]:
        """Appends `values` by partition, and returns the acknowledged records in order."""
        # Closing flushes, so the long linger only keeps a partition's values in one batch.
        with contextlib.closing(self.open_producer(codec, linger_ms=1000)) as producer:
            for partition, partition_values in values.items():
                for value in partition_values:
                    producer.send_value(topic, partition, value)
        assert producer.errors == []
        assert len(producer.acknowledged) == sum(map(len, values.values()))
        return sorted(producer.acknowledged)


def query_watermarks(
    consumer: confluent_kafka.Consumer, partition: confluent_kafka.TopicPartition
) -> tuple[int, int]:
    """Unlike a fetch, `get_watermark_offsets` does not follow a change of leader."""

    def attempt_query() -> tuple[int, int] | None:
        try:
            return consumer.get_watermark_offsets(partition, TIMEOUT_S)
        except confluent_kafka.KafkaException as error:
            if error.args[0].code() != confluent_kafka.KafkaError.NOT_LEADER_FOR_PARTITION:
                raise
            consumer.list_topics(partition.topic, TIMEOUT_S)
            return None

    return wait_until(attempt_query, f"the leader of {partition}")


class ConfluentProducer(Producer):
    def __init__(self, config: dict[str, Any]) -> None:
        super().__init__()
        self.producer = confluent_kafka.Producer(config)

    def send_value(self, topic: str, partition: int, value: bytes) -> None:
        self.producer.produce(topic, value, partition=partition, on_delivery=self.record_outcome)

    def poll_outcomes(self) -> None:
        self.producer.poll(0)

    def record_outcome(self, error: object, message: Any) -> None:
        if error:
            self.errors.append(error)
        else:
            self.acknowledged.append(Record(message.partition(), message.offset(), message.value()))

    def close(self) -> None:
        pending_count = self.producer.flush(TIMEOUT_S)
        assert pending_count == 0, f"{pending_count} records have no outcome"


class ConfluentConsumer(Consumer):
    def __init__(self, bootstrap_servers: str, group_id: str) -> None:
        self.consumer = confluent_kafka.Consumer(
            {
                "bootstrap.servers": bootstrap_servers,
                "group.id": group_id,
                "auto.offset.reset": "earliest",
                "enable.auto.commit": False,
                "check.crcs": True,
                "fetch.wait.max.ms": POLL_TIMEOUT_MS,
                "heartbeat.interval.ms": HEARTBEAT_INTERVAL_MS,
            }
        )

    def poll_records(self) -> list[Record]:
        messages = self.consumer.consume(10_000, POLL_TIMEOUT_MS / 1000)
        assert [message.error() for message in messages if message.error()] == []
        return [Record(item.partition(), item.offset(), item.value()) for item in messages]

    def commit_offsets(self) -> None:
        results = self.consumer.commit(asynchronous=False)
        assert [result.error for result in results if result.error] == []

    def get_assignment(self) -> set[int]:
        return {item.partition for item in self.consumer.assignment()}

    def close(self) -> None:
        self.consumer.close()


class ConfluentClient(Client):
    def __init__(self, bootstrap_servers: str) -> None:
        super().__init__(bootstrap_servers)
        self.admin = confluent_kafka.admin.AdminClient({"bootstrap.servers": bootstrap_servers})

    def create_topic(
        self, name: str, partition_count: int = 1, configs: Mapping[str, str] | None = None
    ) -> None:
        topic = confluent_kafka.admin.NewTopic(name, partition_count, config=dict(configs or {}))
        self.admin.create_topics([topic])[name].result(TIMEOUT_S)

    def delete_topic(self, name: str) -> None:
        self.admin.delete_topics([name])[name].result(TIMEOUT_S)

    def describe_configs(self, topic: str) -> dict[str, str]:
        resource = confluent_kafka.admin.ConfigResource("topic", topic)
        entries = self.admin.describe_configs([resource])[resource].result(TIMEOUT_S)
        return {name: entry.value for name, entry in entries.items()}

    def delete_records(self, topic: str, end_offset: int) -> int:
        """Deletes the records of partition 0 below `end_offset`; returns the new start offset."""
        request = confluent_kafka.TopicPartition(topic, 0, end_offset)
        [future] = self.admin.delete_records([request]).values()
        return future.result(TIMEOUT_S).low_watermark

    def open_producer(self, codec: str = "none", linger_ms: int = 5) -> Producer:
        return ConfluentProducer(
            {
                "bootstrap.servers": self.bootstrap_servers,
                "enable.idempotence": True,
                "compression.type": codec,
                "linger.ms": linger_ms,
                "reconnect.backoff.max.ms": 1000,
            }
        )

    def open_consumer(self, topic: str, group_id: str) -> contextlib.closing[Consumer]:
        consumer = ConfluentConsumer(self.bootstrap_servers, group_id)
        consumer.consumer.subscribe([topic])
        return contextlib.closing(consumer)

    def read_topic(self, topic: str) -> list[Record]:
        with contextlib.closing(ConfluentConsumer(self.bootstrap_servers, "unused")) as reader:
            metadata = reader.consumer.list_topics(topic, TIMEOUT_S).topics[topic]
            assert metadata.error is None
            partitions = [
                confluent_kafka.TopicPartition(topic, index, confluent_kafka.OFFSET_BEGINNING)
                for index in metadata.partitions
            ]
            ranges = [query_watermarks(reader.consumer, item) for item in partitions]
            reader.consumer.assign(partitions)
            return reader.read_records(sum(end - start for start, end in ranges))


class KafkaPythonProducer(Producer):
    def __init__(self, **config: Any) -> None:
        super().__init__()
        self.producer = kafka.KafkaProducer(**config)

    def send_value(self, topic: str, partition: int, value: bytes) -> None:
        future = self.producer.send(topic, value, partition=partition)
        future.add_callback(partial(self.record_acknowledgement, value))
        future.add_errback(self.errors.append)

    def poll_outcomes(self) -> None:
        """Does nothing: kafka-python runs callbacks on its own thread."""

    def record_acknowledgement(self, value: bytes, metadata: Any) -> None:
        self.acknowledged.append(Record(metadata.partition, metadata.offset, value))

    def close(self) -> None:
        try:
            self.producer.flush(TIMEOUT_S)
        finally:
            self.producer.close(5)


class KafkaPythonConsumer(Consumer):
    def __init__(self, bootstrap_servers: str, group_id: str | None) -> None:
        self.consumer = kafka.KafkaConsumer(
            bootstrap_servers=bootstrap_servers,
            group_id=group_id,
            auto_offset_reset="earliest",
            enable_auto_commit=False,
            fetch_max_wait_ms=POLL_TIMEOUT_MS,
            heartbeat_interval_ms=HEARTBEAT_INTERVAL_MS,
        )

    def poll_records(self) -> list[Record]:
        return self.poll_with_timeout(POLL_TIMEOUT_MS)

    def wait_for_records(self) -> list[Record]:
        """Like iteration, it interrupts no join. See docs/guide/kafka-clients.md."""
        return self.poll_with_timeout(TIMEOUT_S * 1000)

    def poll_with_timeout(self, timeout_ms: float) -> list[Record]:
        batches = self.consumer.poll(timeout_ms, max_records=10_000).values()
        return [Record(item.partition, item.offset, item.value) for b in batches for item in b]

    def commit_offsets(self) -> None:
        self.consumer.commit()

    def get_assignment(self) -> set[int]:
        return {item.partition for item in self.consumer.assignment()}

    def close(self) -> None:
        self.consumer.close()


class KafkaPythonClient(Client):
    def create_topic(
        self, name: str, partition_count: int = 1, configs: Mapping[str, str] | None = None
    ) -> None:
        with kafka.KafkaAdminClient(bootstrap_servers=self.bootstrap_servers) as admin:
            options = {"num_partitions": partition_count, "configs": dict(configs or {})}
            admin.create_topics({name: options})

    def delete_topic(self, name: str) -> None:
        with kafka.KafkaAdminClient(bootstrap_servers=self.bootstrap_servers) as admin:
            admin.delete_topics([name])

    def open_producer(self, codec: str = "none", linger_ms: int = 5) -> Producer:
        return KafkaPythonProducer(
            bootstrap_servers=self.bootstrap_servers,
            enable_idempotence=True,
            compression_type=None if codec == "none" else codec,
            linger_ms=linger_ms,
            reconnect_backoff_max_ms=1000,
        )

    def open_consumer(self, topic: str, group_id: str) -> contextlib.closing[Consumer]:
        consumer = KafkaPythonConsumer(self.bootstrap_servers, group_id)
        consumer.consumer.subscribe([topic])
        return contextlib.closing(consumer)

    def read_topic(self, topic: str) -> list[Record]:
        # `partitions_for_topic` asks for all-topic metadata, which leaves out forks.
        with kafka.KafkaAdminClient(bootstrap_servers=self.bootstrap_servers) as admin:
            [metadata] = admin.describe_topics([topic])
        assert metadata["error_code"] == 0
        partitions = [kafka.TopicPartition(topic, i) for i in range(len(metadata["partitions"]))]
        with contextlib.closing(KafkaPythonConsumer(self.bootstrap_servers, None)) as reader:
            consumer, sums = reader.consumer, []
            consumer.assign(partitions)
            # Unlike a seek, `end_offsets` does not follow a change of leader.
            for seek in (consumer.seek_to_end, consumer.seek_to_beginning):
                seek()
                sums.append(sum(consumer.position(item, TIMEOUT_S * 1000) for item in partitions))
            return reader.read_records(sums[0] - sums[1])


def attempt_appends(
    bootstrap_servers: str,
    topic: str,
    values_by_partition: Mapping[int, list[bytes]],
    timeout_s: int = 30,
    config: Mapping[str, Any] | None = None,
) -> list[Record]:
    """Returns the records that a new idempotent producer gets acknowledged in `timeout_s`."""
    producer = ConfluentProducer(
        {
            "bootstrap.servers": bootstrap_servers,
            "enable.idempotence": True,
            "log_level": 0,
            "linger.ms": 1,
            "message.timeout.ms": timeout_s * 1000,
            **(config or {}),
        }
    )
    for partition, values in values_by_partition.items():
        for value in values:
            producer.send_value(topic, partition, value)
    producer.producer.flush(timeout_s + 5)
    return producer.acknowledged
