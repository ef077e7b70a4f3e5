"""Both group protocols reach the same topics and forks."""

import contextlib
from collections.abc import Iterator
from typing import Any

import confluent_kafka
import pytest

from support.cluster import Cluster
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.parametrize("protocol", ["classic", "consumer"])


def create_user(cluster: Cluster, name: str, role: str) -> Any:
    grants = ["--read=*", *(["--group=*"] if role == "service" else [])]
    user = cluster.run_command("user", "create", name, f"--role={role}", *grants)
    return user | {"kafka_config": cluster.get_kafka_config(user)} if role == "service" else user


def share_new_forks(cluster: Cluster, topic: str, names: list[str]) -> None:
    """The agent TOPIC-owner creates the forks, and shares them with the user TOPIC."""
    token = create_user(cluster, f"{topic}-owner", "agent")["token"]
    for name in names:
        cluster.run_command("fork", "create", name, f"--parent={topic}", token=token)
        cluster.run_command("fork", "share", name, f"--with={topic}", token=token)


@contextlib.contextmanager
def open_consumer(user: Any, group_id: str, protocol: str, *names: str) -> Iterator[Any]:
    config = user["kafka_config"] | {"group.id": group_id, "group.protocol": protocol}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.subscribe(list(names))
        yield consumer


def wait_for_assigned_names(consumer: Any) -> set[str]:
    def list_assigned_names() -> set[str]:
        consumer.poll(0.1)
        return {partition.topic for partition in consumer.assignment()}

    return wait_until(list_assigned_names, "an assignment")


def test_pattern_matches_own_and_accepted_forks(
    cluster: Cluster, topic: str, protocol: str
) -> None:
    own, accepted, shared = (f"{topic}-{kind}" for kind in ["own", "accepted", "shared"])
    agent = create_user(cluster, topic, "agent")
    share_new_forks(cluster, topic, [accepted, shared])
    cluster.run_command("fork", "create", own, f"--parent={topic}", token=agent["token"])
    cluster.run_command("fork", "accept", accepted, f"--owner={topic}-owner", token=agent["token"])
    with open_consumer(agent, topic, protocol, f"^{topic}.*") as consumer:
        assert wait_for_assigned_names(consumer) == {topic, own, accepted}


def test_unaccepted_fork_is_refused_and_does_not_disturb_a_topic(
    cluster: Cluster, topic: str, fork: str, protocol: str
) -> None:
    service = create_user(cluster, topic, "service")
    share_new_forks(cluster, topic, [fork])
    with open_consumer(service, topic, protocol, topic, fork) as consumer:
        assert wait_for_assigned_names(consumer) == {topic}
    with open_consumer(service, topic, protocol, fork) as consumer:
        message = consumer.poll(TIMEOUT_S)
        assert message is not None
        assert message.error().code() == confluent_kafka.KafkaError.TOPIC_AUTHORIZATION_FAILED


def test_second_member_may_subscribe_to_a_missing_topic(
    cluster: Cluster, topic: str, protocol: str
) -> None:
    service, other_topic = create_user(cluster, topic, "service"), f"{topic}-other"
    cluster.run_command("topic", "create", other_topic)
    with open_consumer(service, topic, protocol, topic) as first:
        wait_for_assigned_names(first)
        with open_consumer(service, topic, protocol, other_topic, f"{topic}-missing") as second:
            wait_until(lambda: [first.poll(0), second.poll(0)] and second.assignment(), "a join")
            assert wait_for_assigned_names(second) == {other_topic}
