"""A dropped fork or branch retires its name, and a recreated topic continues its offsets."""

import json
from collections.abc import Callable
from subprocess import CalledProcessError
from typing import Any

import forklog
import pytest
from confluent_kafka import KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic

from support.cluster import Cluster
from support.http import HttpClient, get_records_path
from support.waiting import TIMEOUT_S, wait_until

REUSE = {"name.reuse": "true"}


class Namespace:
    """The topics and forks that one principal sees."""

    def __init__(self, kafka_config: dict[str, str], api: HttpClient) -> None:
        self.admin, self.api = AdminClient(kafka_config), api

    def create_topic(
        self, name: str, partition_count: int = -1, configs: dict[str, str] | None = None
    ) -> None:
        topic = NewTopic(name, partition_count, config=configs or {})
        self.admin.create_topics([topic])[name].result(TIMEOUT_S)

    def delete_topic(self, name: str) -> None:
        self.admin.delete_topics([name])[name].result(TIMEOUT_S)

    def recreate_topic(
        self, name: str, partition_count: int, configs: dict[str, str] | None = None
    ) -> None:
        self.delete_topic(name)
        self.create_topic(name, partition_count, configs)

    def list_ranges(self, name: str) -> list[tuple[int, int]]:
        partitions = self.api.fetch_json("GET", f"/v1/topics/{name}")["partitions"]
        return [(partition["start_offset"], partition["end_offset"]) for partition in partitions]

    def check_refused(
        self,
        name: str,
        configs: dict[str, str],
        pattern: str = "retired.*new name.*name.reuse=true",
    ) -> None:
        for is_dry_run in [True, False]:
            topic = NewTopic(name, -1, config=configs)
            with pytest.raises(KafkaException, match=pattern) as refusal:
                self.admin.create_topics([topic], validate_only=is_dry_run)[name].result(TIMEOUT_S)
            assert refusal.value.args[0].code() == KafkaError.POLICY_VIOLATION


def connect_client(cluster: Cluster, api: HttpClient, client_id: str) -> Namespace:
    return Namespace({"bootstrap.servers": cluster.bootstrap_servers, "client.id": client_id}, api)


def create_branch(api: HttpClient, name: str, topic: str, **fields: object) -> Namespace:
    branch = api.fetch_json("POST", "/v1/branches", {"name": name, "topics": [topic], **fields})
    headers = {"Authorization": f"Bearer {branch['token']}"}
    return Namespace(branch["kafka_config"], HttpClient(api.address, headers))


@pytest.fixture
def production(cluster: Cluster, api: HttpClient) -> Namespace:
    return connect_client(cluster, api, "service")


@pytest.fixture(params=["production", "branch"])
def namespace(request: pytest.FixtureRequest, production: Namespace, topic: str) -> Namespace:
    return (
        production if request.param == "production" else create_branch(production.api, topic, topic)
    )


@pytest.mark.parametrize("end", ["drop", "expiry"])
def test_name_of_a_fork_is_retired_for_forks_and_topics(
    production: Namespace, api: HttpClient, topic: str, fork: str, end: str
) -> None:
    api.create_fork(fork, topic, lease_ms=1000 if end == "expiry" else None)
    if end == "drop":
        production.delete_topic(fork)
    wait_until(
        lambda: not api.fetch_json("GET", "/v1/forks", topic=topic)["forks"], "the fork's end"
    )
    production.check_refused(fork, {"fork.parent": topic})
    production.check_refused(fork, {})
    production.create_topic(fork, -1, {"fork.parent": topic, **REUSE})
    production.delete_topic(fork)
    production.check_refused(fork, {"fork.parent": topic})


def test_fork_takes_a_deleted_topics_name_only_with_name_reuse(
    production: Namespace, topic: str, fork: str
) -> None:
    production.create_topic(fork)
    production.delete_topic(fork)
    production.check_refused(fork, {"fork.parent": topic})
    production.create_topic(fork, -1, {"fork.parent": topic, **REUSE})


def test_only_its_owner_or_an_administrator_reuses_a_name(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    owner, other = (connect_client(cluster, api, f"agent-{index}") for index in range(2))
    configs = {"fork.parent": topic, **REUSE}
    owner.create_topic(fork, -1, configs)
    owner.recreate_topic(fork, -1, configs)
    owner.delete_topic(fork)
    other.check_refused(fork, configs, "another owner")
    api.create_fork(fork, topic, reuse_name=True)


def test_service_reuses_the_name_of_an_agents_fork_for_a_topic(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    agent = connect_client(cluster, api, "agent-planner")
    agent.create_topic(fork, -1, {"fork.parent": topic})
    agent.delete_topic(fork)
    user = cluster.run_command("user", "create", topic, "--role=service", f"--manage={topic}*")
    service = Namespace(cluster.get_kafka_config(user), api)
    service.check_refused(fork, {})
    service.create_topic(fork, 1, REUSE)


def call_tool(api: HttpClient, tool: str, **arguments: object) -> None:
    request = {
        "jsonrpc": "2.0",
        "id": 1,
        "method": "tools/call",
        "params": {"name": tool, "arguments": arguments},
    }
    headers = {"Content-Type": "application/json", "Accept": "application/json, text/event-stream"}
    result = api.fetch_json("POST", "/mcp", request, headers)["result"]
    assert not result.get("isError"), json.dumps(result)


@pytest.mark.parametrize("interface", ["command", "http", "mcp", "python"])
@pytest.mark.parametrize("kind", ["fork", "branch"])
def test_each_interface_reuses_a_name_only_on_request(
    cluster: Cluster,
    api: HttpClient,
    capfd: pytest.CaptureFixture[str],
    topic: str,
    fork: str,
    kind: str,
    interface: str,
) -> None:
    is_fork = kind == "fork"
    path = "/v1/forks" if is_fork else "/v1/branches"
    fields: dict[str, Any] = {
        "name": fork,
        **({"parent": topic} if is_fork else {"topics": [topic]}),
    }
    command = [kind, "create", fork, "--parent" if is_fork else "--topics", topic]

    def create_with_python(**options: Any) -> None:
        with forklog.Client(cluster.bootstrap_servers) as client:
            if is_fork:
                client.fork(topic, name=fork, **options)
            else:
                client.branch([topic], name=fork, **options)

    creators: dict[str, Callable[..., object]] = {
        "command": lambda **options: cluster.run_command(
            *command, *["--reuse-name"] * len(options)
        ),
        "http": lambda **options: api.fetch_json("POST", path, fields | options),
        "mcp": lambda **options: call_tool(api, f"create_{kind}", **fields, **options),
        "python": create_with_python,
    }
    creators[interface]()
    first_id = api.fetch_json("GET", f"{path}/{fork}")["id"]
    api.fetch_json("DELETE", f"{path}/{fork}")
    with pytest.raises((AssertionError, CalledProcessError, forklog.ForklogError)) as refusal:
        creators[interface]()
    assert "is retired" in f"{refusal.value} {capfd.readouterr()}"
    creators[interface](reuse_name=True)
    assert api.fetch_json("GET", f"{path}/{fork}")["id"] > first_id


def test_recreated_topic_starts_all_partitions_above_its_old_offsets(
    namespace: Namespace, name: str
) -> None:
    topic, api = f"{name}-events", namespace.api
    namespace.create_topic(topic, 3)
    api.append_values(topic, ["old"] * 2, 0)
    api.append_values(topic, ["old"] * 7, 2)
    for partition_count in [1, 4]:
        namespace.recreate_topic(topic, partition_count)
        assert namespace.list_ranges(topic) == [(7, 7)] * partition_count
    api.append_values(topic, ["new"])
    for offset in [0, 2, 7]:
        page = api.fetch_json("GET", get_records_path(topic), offset=offset)
        assert [(record["offset"], record["value"]) for record in page["records"]] == [(7, "new")]
    namespace.recreate_topic(topic, 1)
    assert namespace.list_ranges(topic) == [(8, 8)]
    namespace.recreate_topic(topic, 1, REUSE)
    assert namespace.list_ranges(topic) == [(0, 0)]


def test_topic_of_a_branch_is_recreated_above_its_inherited_records(
    api: HttpClient, topic: str
) -> None:
    branch = create_branch(api, topic, topic, mode="continuous")
    branch.api.append_values(topic, ["own"])
    api.append_values(topic, ["inherited"] * 3)
    branch.recreate_topic(topic, 2)
    assert branch.list_ranges(topic) == [(4, 4)] * 2


@pytest.fixture
def recreated_topic(production: Namespace, topic: str) -> str:
    """It has two empty partitions that start at offset 5, and accepts promotions."""
    production.api.append_values(topic, ["old"] * 5)
    production.recreate_topic(topic, 1, {"fork.promote.enable": "true"})
    production.admin.create_partitions([NewPartitions(topic, 2)])[topic].result(TIMEOUT_S)
    assert production.list_ranges(topic) == [(5, 5)] * 2
    return topic


def test_old_offset_is_out_of_range_once_the_first_record_is_deleted(
    production: Namespace, api: HttpClient, recreated_topic: str
) -> None:
    api.append_values(recreated_topic, ["new"] * 2)
    [deletion] = production.admin.delete_records([TopicPartition(recreated_topic, 0, 6)]).values()
    deletion.result(TIMEOUT_S)
    response = api.send_request("GET", get_records_path(recreated_topic), offset=3)
    assert response.get_error() == (416, "out_of_range")


@pytest.mark.parametrize("mode", ["severed", "continuous"])
@pytest.mark.parametrize("partitions", ["0", "1"])
def test_fork_of_a_recreated_topic_is_promoted(
    api: HttpClient, recreated_topic: str, fork: str, mode: str, partitions: str
) -> None:
    api.create_fork(fork, recreated_topic, mode=mode, partitions=partitions)
    api.append_records(fork, [{"key": "a", "value": "own"}])
    api.append_records(recreated_topic, [{"key": "b", "value": "parent"}])
    is_followed = (mode, partitions) == ("continuous", "0")
    assert api.read_values(fork) == ["own", *["parent"] * is_followed]
    api.fetch_json("GET", f"/v1/forks/{fork}/diff")
    api.fetch_json("POST", f"/v1/forks/{fork}/promote", {})
    assert api.read_values(recreated_topic) == ["parent", "own"]


def test_own_clients_read_a_recreated_topic_to_its_end(
    cluster: Cluster, api: HttpClient, recreated_topic: str
) -> None:
    """They must also finish in the partition without a record."""
    api.append_values(recreated_topic, ["new"])
    assert cluster.run_command("consume", recreated_topic, "--until-end")["offset"] == 5
    with forklog.Client(cluster.bootstrap_servers) as client:
        records = client.get_topic(recreated_topic).replay_records()
        assert [record.offset for record in records] == [5]
