"""A link between two clusters, and stock clients that compare them."""

import contextlib
import subprocess
import uuid
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from support.cluster import Cluster
from support.kafka_cluster import KafkaCluster
from support.node import get_binary, start_process
from support.waiting import TIMEOUT_S, wait_until

Source = Cluster | KafkaCluster
# By partition and offset: the timestamp with its type, the key, the value and the headers.
Contents = dict[tuple[int, int], tuple[object, bytes | None, bytes | None, object]]


def open_admin(cluster: Source) -> Any:
    return AdminClient({"bootstrap.servers": cluster.bootstrap_servers})


def open_producer(cluster: Source, **config: Any) -> Any:
    config = {name.replace("_", "."): value for name, value in config.items()}
    return Producer(
        {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True} | config
    )


def open_consumer(cluster: Source, group_id: str, **config: Any) -> contextlib.closing[Any]:
    config = {name.replace("_", "."): value for name, value in config.items()}
    config |= {"bootstrap.servers": cluster.bootstrap_servers, "group.id": group_id}
    return contextlib.closing(Consumer(config))


def wait_for_partitions(cluster: Source, topic: str, partition_count: int) -> None:
    admin = open_admin(cluster)

    def has_partitions() -> bool:
        metadata = admin.list_topics(timeout=TIMEOUT_S).topics.get(topic)
        return len(metadata.partitions if metadata else ()) == partition_count

    wait_until(has_partitions, f"{partition_count} partitions of {topic}")


def create_topic(
    cluster: Source, topic: str, partition_count: int = 1, config: Mapping[str, str] | None = None
) -> None:
    admin = open_admin(cluster)
    admin.create_topics([NewTopic(topic, partition_count, config=dict(config or {}))])[
        topic
    ].result()
    wait_for_partitions(cluster, topic, partition_count)


def delete_records(cluster: Source, topic: str, partition: int, offset: int) -> None:
    admin = open_admin(cluster)
    for future in admin.delete_records([TopicPartition(topic, partition, offset)]).values():
        future.result()


def produce_records(
    cluster: Source, topic: str, count: int, partitions: Iterable[int] = (0,), **config: Any
) -> None:
    """Appends `count` distinct records to each partition."""
    producer, errors = open_producer(cluster, **config), []
    for partition in partitions:
        for index in range(count):
            producer.produce(
                topic,
                key=uuid.uuid4().hex if index % 3 else None,
                value=uuid.uuid4().hex * 4 if index % 7 != 5 else None,
                partition=partition,
                timestamp=1_710_000_000_000 + index,
                headers=[("index", str(index)), ("null", None)],
                on_delivery=lambda error, _: errors.append(error),
            )
    assert producer.flush(TIMEOUT_S) == 0 and not any(errors), errors


def read_contents(cluster: Source, topic: str) -> Contents:
    """The committed records, as librdkafka reads them."""
    contents: Contents = {}
    config = {"enable_partition_eof": True, "enable_auto_commit": False, "fetch_wait_max_ms": 20}
    config["auto_offset_reset"] = "error"
    with open_consumer(cluster, "reader", check_crcs=True, **config) as consumer:
        unread = set(consumer.list_topics(topic, TIMEOUT_S).topics[topic].partitions)
        assert unread, f"{topic} has no partitions"
        consumer.assign([TopicPartition(topic, index, -2) for index in unread])

        def read_messages() -> bool:
            for message in consumer.consume(100_000, 0.05):
                position = (message.partition(), message.offset())
                if not message.error():
                    assert position not in contents
                    fields = (message.key(), message.value(), message.headers())
                    contents[position] = (message.timestamp(), *fields)
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    unread.discard(message.partition())
                elif message.error().code() == KafkaError._AUTO_OFFSET_RESET:
                    # The start of a new copy can pass its first gap between a lookup and a fetch.
                    partition = TopicPartition(topic, message.partition())
                    partition.offset, _ = consumer.get_watermark_offsets(partition, TIMEOUT_S)
                    has_records = any(index == message.partition() for index, _ in contents)
                    assert message.offset() < partition.offset and not has_records, message.error()
                    consumer.incremental_unassign([partition])
                    consumer.incremental_assign([partition])
                else:
                    raise KafkaException(message.error())
            return not unread

        wait_until(read_messages, f"the end of {topic}")
    return contents


def commit_offsets(cluster: Source, group_id: str, topic: str, offsets: Mapping[int, int]) -> None:
    with open_consumer(cluster, group_id) as consumer:
        positions = [TopicPartition(topic, *item, metadata="note") for item in offsets.items()]
        consumer.commit(offsets=positions, asynchronous=False)


def fetch_offset(cluster: Source, group_id: str, topic: str, partition: int = 0) -> int | None:
    with open_consumer(cluster, group_id) as consumer:
        [position] = consumer.committed([TopicPartition(topic, partition)], TIMEOUT_S)
        return position.offset if position.offset >= 0 else None


class Link:
    """The link, its topic and the prefix of its groups have the same `name`."""

    def __init__(self, source: Source, target: Cluster, name: str) -> None:
        self.source, self.target, self.name = source, target, name
        self.processes: list[subprocess.Popen[bytes]] = []

    def create(self, *options: str) -> Any:
        defaults = [f"--topics={self.name}", f"--groups={self.name}*"]
        return self.run_command(
            "create", "--source", self.source.bootstrap_servers, *defaults, *options
        )

    def run_command(self, command: str, *options: str) -> Any:
        return self.target.run_command("link", command, self.name, *options)

    def get_error(self, command: str, *options: str) -> str:
        """Returns the standard error of a command that must fail."""
        result = self.target.attempt_command("link", command, self.name, *options)
        assert result.returncode == 1, result
        return result.stderr

    def start_process(self, command: str = "run", *options: str) -> subprocess.Popen[bytes]:
        arguments = [str(get_binary()), "link", command, self.name, *options]
        arguments += ["--bootstrap-server", self.target.bootstrap_servers]
        log_path = self.target.directory / f"{self.name}-{len(self.processes)}.log"
        self.processes.append(start_process(arguments, log_path))
        return self.processes[-1]

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def list_partitions(self, field: str) -> list[Any]:
        topics = self.run_command("status")["topics"]
        return [partition[field] for topic in topics for partition in topic["partitions"]]

    def wait_for_partitions(self, field: str, expected: list[Any]) -> None:
        with contextlib.suppress(AssertionError, TimeoutError):
            wait_until(lambda: self.list_partitions(field) == expected, field, interval_s=0.1)
            return
        raise AssertionError(f"expected the {field} {expected}: {self.run_command('status')}")

    def wait_for_equal_contents(self) -> Contents:
        expected = read_contents(self.source, self.name)
        last_offsets = dict(sorted(expected))

        def has_last_records() -> bool:
            ends = dict(enumerate(self.list_partitions("end_offset")))
            return all((ends.get(index) or 0) > last for index, last in last_offsets.items())

        wait_until(has_last_records, "the copy", interval_s=0.1)
        assert read_contents(self.target, self.name) == expected
        return expected


def start_source(target: Cluster) -> Cluster:
    """Starts a one-node cluster with the settings of `target`, and on its free ports."""
    directory = target.directory / "source"
    directory.mkdir()
    source = Cluster(directory, target.settings)
    source.free_ports = target.free_ports
    source.create_nodes(1)
    source.initialize()
    return source


@contextlib.contextmanager
def open_link(source: Source, target: Cluster, name: str) -> Iterator[Link]:
    link = Link(source, target, name)
    try:
        yield link
    finally:
        link.kill_processes()
        for path in sorted(target.directory.glob(f"{name}-*.log")):
            print(path.name, path.read_text(), sep="\n")
