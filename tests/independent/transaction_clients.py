"""Transactional producers of librdkafka and Java behind one interface, and a committed reader."""

import contextlib
import subprocess
import time
from collections.abc import Callable
from typing import Any

import confluent_kafka
from confluent_kafka import KafkaError, KafkaException, TopicPartition

from independent.target import RETRY_TIMEOUT_S
from support.java import build_java_command

Config = dict[str, Any]


class CallError(Exception):
    """A producer's call has failed, and the producer must be initialized again."""


def open_consumer(config: Config, group_id: str, **settings: Any) -> confluent_kafka.Consumer:
    defaults = {"group.id": group_id, "enable.auto.commit": False, "enable.partition.eof": True}
    return confluent_kafka.Consumer(config | defaults | settings)


class LibrdkafkaDriver:
    def __init__(self, config: Config, transactional_id: str) -> None:
        self.config = config | {"transactional.id": transactional_id}
        consumer = open_consumer(config, transactional_id)
        self.group_metadata = consumer.consumer_group_metadata()
        consumer.close()

    def run_call(self, name: str, *arguments: Any) -> None:
        """`name` and `arguments` are as in TransactionDriver.java."""
        if name == "initialize":
            self.producer = confluent_kafka.Producer(self.config)
        producer = self.producer
        calls: dict[str, Callable[..., Any]] = {
            "initialize": producer.init_transactions,
            "begin": producer.begin_transaction,
            "send": lambda topic, index, key, value: producer.produce(topic, value, key, index),
            "offset": lambda _, topic, offset: producer.send_offsets_to_transaction(
                [TopicPartition(topic, 0, offset)], self.group_metadata
            ),
            "flush": producer.flush,
            "commit": producer.commit_transaction,
            "abort": producer.abort_transaction,
        }
        try:
            calls[name](*arguments)
        except KafkaException as error:
            if name == "send" and error.args[0].code() == KafkaError._STATE:
                # This call reports why the transaction has failed.
                self.run_call("begin")
            raise CallError(f"{name}: {error}") from error


def list_java_settings(config: Config) -> list[str]:
    """Translates librdkafka's settings of TLS and SASL."""
    settings = {
        key: config[key] for key in ("security.protocol", "sasl.mechanism") if key in config
    }
    if "ssl.ca.location" in config:
        settings |= {
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": config["ssl.ca.location"],
        }
    if "sasl.mechanism" in config:
        module = "plain.Plain" if config["sasl.mechanism"] == "PLAIN" else "scram.Scram"
        settings["sasl.jaas.config"] = (
            f"org.apache.kafka.common.security.{module}LoginModule required "
            f'username="{config["sasl.username"]}" password="{config["sasl.password"]}";'
        )
    return [f"{key}={value}" for key, value in settings.items()]


class JavaDriver:
    """Its process ends with this one's pipe."""

    def __init__(self, config: Config, transactional_id: str) -> None:
        command = build_java_command("TransactionDriver")
        self.process = subprocess.Popen(
            [*command, config["bootstrap.servers"], transactional_id, *list_java_settings(config)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )

    def run_call(self, name: str, *arguments: Any) -> None:
        assert self.process.stdout
        print(name, *arguments, file=self.process.stdin, flush=True)
        if (reply := self.process.stdout.readline().strip()) != "ok":
            raise CallError(f"{name}: {reply}")


Driver = LibrdkafkaDriver | JavaDriver


def list_offsets(consumer: confluent_kafka.Consumer, topic: str, partition: int) -> tuple[int, int]:
    """Returns the start offset, and the end offset at the consumer's isolation level."""
    deadline, last_error = time.monotonic() + RETRY_TIMEOUT_S, ""
    while True:
        try:
            offsets = consumer.get_watermark_offsets(TopicPartition(topic, partition), 2)
            if offsets and min(offsets) >= 0:
                return offsets[0], offsets[1]
        except KafkaException as error:
            last_error = str(error)
            # That call does not replace a cached leader.
            with contextlib.suppress(KafkaException):
                consumer.list_topics(topic, 2)
            time.sleep(0.1)
        if time.monotonic() > deadline:
            raise TimeoutError(f"{topic}/{partition} has no offsets: {last_error}")


def read_partitions(
    consumer: confluent_kafka.Consumer, start_offsets: dict[tuple[str, int], int]
) -> list[tuple[str, int, int, str]]:
    """Returns (topic, partition, offset, value) until each partition has reported its end."""
    consumer.assign([TopicPartition(*key, offset) for key, offset in start_offsets.items()])
    unfinished, records = set(start_offsets), []
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while unfinished:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{unfinished} have not ended after {RETRY_TIMEOUT_S} s")
        for message in consumer.consume(10_000, 0.05):
            key = (message.topic(), message.partition())
            if not message.error():
                records.append((*key, message.offset(), message.value().decode()))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                unfinished.discard(key)
    consumer.unassign()
    return records
