"""One unmodified application on production and on two branches at once."""

import contextlib
import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import confluent_kafka
import confluent_kafka.admin
import pytest

from support.cluster import Cluster, run_cluster
from support.waiting import TIMEOUT_S, wait_until

ROUTER = Path(__file__).parents[2] / "examples/router.py"
TOPICS = ["shipments", "routes"]
PARTITION_COUNT = 3
Config = dict[str, str]


@pytest.fixture(params=["plain", "secure"])
def cluster(
    request: pytest.FixtureRequest, tmp_path: Path, replay_node_count: int
) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path, is_secure=request.param == "secure", replay_node_count=replay_node_count
    ) as cluster:
        yield cluster


@contextlib.contextmanager
def run_router(config: Config, group_protocol: str) -> Iterator[None]:
    command = [sys.executable, str(ROUTER), "--group-protocol", group_protocol]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        assert process.stdin
        with process.stdin:
            json.dump(config, process.stdin)
        try:
            yield
            assert process.poll() is None, "the router has exited"
        finally:
            process.terminate()


def name_shipments(prefix: str, count: int) -> list[str]:
    return [f"{prefix}-{index}" for index in range(count)]


def send_shipments(config: Config, names: list[str]) -> None:
    producer = confluent_kafka.Producer({**config, "enable.idempotence": True})
    for index, name in enumerate(names):
        producer.produce("shipments", name.encode(), partition=index % PARTITION_COUNT)
    assert producer.flush(TIMEOUT_S) == 0


@contextlib.contextmanager
def open_observer(config: Config) -> Iterator[confluent_kafka.Consumer]:
    """A consumer that reads the router's offsets, and never joins its group or commits."""
    settings = {"group.id": "router", "enable.auto.commit": False, "enable.partition.eof": True}
    with contextlib.closing(confluent_kafka.Consumer({**config, **settings})) as consumer:
        yield consumer


def list_partitions(topic: str) -> list[confluent_kafka.TopicPartition]:
    return [confluent_kafka.TopicPartition(topic, index, 0) for index in range(PARTITION_COUNT)]


def read_values(config: Config, topic: str) -> list[str]:
    values, end_count = [], 0
    with open_observer(config) as consumer:
        consumer.assign(list_partitions(topic))
        while end_count < PARTITION_COUNT:
            message = consumer.poll(TIMEOUT_S)
            assert message is not None
            if error := message.error():
                assert error.code() == confluent_kafka.KafkaError._PARTITION_EOF
                end_count += 1
            else:
                values.append((message.value() or b"").decode())
    return sorted(values)


def wait_until_routed(config: Config, shipment_count: int) -> None:
    with open_observer(config) as consumer:

        def is_routed() -> bool:
            offsets = consumer.committed(list_partitions("shipments"), TIMEOUT_S)
            return [entry.offset for entry in offsets] == [shipment_count // PARTITION_COUNT] * 3

        wait_until(is_routed, f"{shipment_count} shipments to be routed")


def describe_members(config: Config) -> list[tuple[str, int]]:
    admin = confluent_kafka.admin.AdminClient(config)
    group = admin.describe_consumer_groups(["router"])["router"].result(TIMEOUT_S)
    return [(entry.member_id, len(entry.assignment.topic_partitions)) for entry in group.members]


@pytest.mark.parametrize("group_protocol", ["classic", "consumer"])
def test_application_runs_on_production_and_two_branches(
    cluster: Cluster, group_protocol: str
) -> None:
    for topic in [*TOPICS, "payroll"]:
        cluster.run_command("topic", "create", topic, f"--partitions={PARTITION_COUNT}")
    grants = ["--read=shipments,routes", "--write=shipments,routes", "--group=router"]
    service = cluster.run_command("user", "create", "router", "--role=service", *grants)
    agent = cluster.run_command("user", "create", "planner", "--role=agent", grants[0])
    production: Config = cluster.get_kafka_config(service)

    def create_branch(name: str, *options: str) -> Any:
        arguments = ["branch", "create", name, "--topics=shipments,routes", *options]
        return cluster.run_command(*arguments, token=agent["token"])["kafka_config"]

    routed, pending, later = (name_shipments(prefix, 30) for prefix in ("a", "b", "c"))
    send_shipments(production, routed)
    with run_router(production, group_protocol):
        wait_until_routed(production, 30)
    send_shipments(production, pending)
    storm, strike = create_branch("storm", "--copy-groups=*"), create_branch("strike")
    in_storm, in_strike = name_shipments("storm", 300), name_shipments("strike", 150)

    with run_router(production, group_protocol):
        wait_until_routed(production, 60)
        members = describe_members(production)
        with run_router(storm, group_protocol), run_router(strike, group_protocol):
            for config, names in ((storm, in_storm), (production, later), (strike, in_strike)):
                send_shipments(config, names)
            for config, count in ((storm, 360), (production, 90), (strike, 210)):
                wait_until_routed(config, count)
            assert describe_members(production) == members and len(members) == 1

    # The group of `strike` started without offsets, so it routed the first shipments again.
    for config, shipments, repeated in (
        (production, routed + pending + later, []),
        (storm, routed + pending + in_storm, []),
        (strike, routed + pending + in_strike, routed),
    ):
        assert read_values(config, "shipments") == sorted(shipments)
        expected_routes = sorted(f"route of {name}" for name in shipments + repeated)
        assert read_values(config, "routes") == expected_routes
    wait_until_routed(production, 90)

    errors: list[confluent_kafka.KafkaError] = []
    admin = confluent_kafka.admin.AdminClient({**storm, "error_cb": errors.append, "log_level": 0})
    assert sorted(admin.list_topics(timeout=TIMEOUT_S).topics) == sorted(TOPICS)
    cluster.run_command("branch", "drop", "storm", token=agent["token"])

    def is_refused() -> bool:
        with contextlib.suppress(confluent_kafka.KafkaException):
            assert admin.list_topics(timeout=0.2).topics == {}
        admin.poll(0.1)
        return any("the password is wrong" in error.str() for error in errors)

    wait_until(is_refused, "the open client to lose its credential")
