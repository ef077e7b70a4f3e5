"""Every path that appends, against the rules of every kind of target."""

import asyncio
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import confluent_kafka.admin
import mcp
import pytest

from support.clients import ConfluentClient, ConfluentProducer
from support.cluster import Cluster
from support.http import HttpClient, get_records_path
from support.waiting import TIMEOUT_S

LIMIT = 2000
CONFIGS = {"max.message.bytes": str(LIMIT), "fork.promote.enable": "true"}


@dataclass
class Writer:
    """Each method returns the text of its errors or of its response."""

    cluster: Cluster
    api: HttpClient
    kafka_config: dict[str, Any]
    flags: list[str]
    environment: dict[str, str] | None = None

    def append_by_kafka(self, name: str, value: str) -> str:
        config = {"enable.idempotence": True, "message.max.bytes": 4 << 20}
        producer = ConfluentProducer({**self.kafka_config, **config})
        producer.send_value(name, 0, value.encode())
        producer.close()
        return str(producer.errors)

    def append_by_http(self, name: str, value: str) -> str:
        body, headers = {"records": [{"value": value}]}, {"Idempotency-Key": uuid.uuid4().hex}
        return self.api.send_request("POST", get_records_path(name), body, headers).body.decode()

    def append_by_mcp(self, name: str, value: str) -> str:
        flags = ["mcp", "--bootstrap-server", self.cluster.bootstrap_servers, *self.flags]
        server = mcp.StdioServerParameters(
            command=self.cluster.get_node().command[0], args=flags, env=self.environment
        )
        arguments = {"records": [{"value": value}], "idempotency_key": uuid.uuid4().hex}

        async def call_tool() -> str:
            async with mcp.Client(server) as client:
                result = await client.call_tool(
                    "append_records", {"name": name, "partition": 0, **arguments}
                )
                return str(result.content[0].text)

        return asyncio.run(call_tool())

    def append_by_promotion(self, name: str, value: str) -> str:
        fork = f"{name}-{uuid.uuid4().hex[:8]}"
        self.api.create_fork(fork, name)
        self.api.append_values(fork, [value])
        return self.api.send_request("POST", f"/v1/forks/{fork}/promote").body.decode()


Append = Callable[[Writer, str, str], str]
DIRECT_PATHS = [Writer.append_by_kafka, Writer.append_by_http, Writer.append_by_mcp]
PATHS = [*DIRECT_PATHS, Writer.append_by_promotion]


def create_writer(cluster: Cluster, client_id: str) -> Writer:
    api = HttpClient(cluster.get_node().http_address, {"X-Client-Id": client_id})
    kafka_config = {"bootstrap.servers": cluster.bootstrap_servers, "client.id": client_id}
    return Writer(cluster, api, kafka_config, ["--client-id", client_id])


def check_size_limit(writer: Writer, append: Append, name: str, limit: int) -> None:
    response = append(writer, name, "x" * limit)
    assert "max.message.bytes" in response or "MSG_SIZE_TOO_LARGE" in response
    append(writer, name, "x" * (limit - 100))
    assert list(map(len, writer.api.read_values(name))) == [limit - 100]


@pytest.fixture
def topic(confluent: ConfluentClient, name: str) -> str:
    confluent.create_topic(name, 2, CONFIGS)
    return name


@pytest.mark.parametrize("append", PATHS)
def test_size_limit_of_a_topic(cluster: Cluster, topic: str, append: Append) -> None:
    check_size_limit(create_writer(cluster, "service"), append, topic, LIMIT)


@pytest.mark.parametrize("append", DIRECT_PATHS)
def test_size_limit_of_a_fork(cluster: Cluster, topic: str, fork: str, append: Append) -> None:
    writer = create_writer(cluster, "agent-1")
    writer.api.create_fork(fork, topic)
    check_size_limit(writer, append, fork, 1_048_588)


@pytest.mark.parametrize("append", PATHS)
def test_size_limit_of_a_private_topic(
    cluster: Cluster, api: HttpClient, topic: str, append: Append
) -> None:
    branch = api.fetch_json("POST", "/v1/branches", {"name": topic, "topics": [topic]})
    branch_api = HttpClient(api.address, {"Authorization": f"Bearer {branch['token']}"})
    writer = Writer(
        cluster, branch_api, branch["kafka_config"], [], {"FORKLOG_TOKEN": branch["token"]}
    )
    admin = confluent_kafka.admin.AdminClient(writer.kafka_config)
    private_topic = confluent_kafka.admin.NewTopic("private", 1, config=CONFIGS)
    admin.create_topics([private_topic])["private"].result(TIMEOUT_S)
    check_size_limit(writer, append, "private", LIMIT)


@pytest.mark.parametrize("append", PATHS)
def test_agent_cannot_write_to_a_topic(cluster: Cluster, topic: str, append: Append) -> None:
    writer = create_writer(cluster, "agent-1")
    response = append(writer, topic, "x")
    assert "forbidden" in response or "TOPIC_AUTHORIZATION_FAILED" in response
    assert writer.api.read_values(topic) == []


def test_promotion_splits_batches_for_the_limit(api: HttpClient, topic: str, fork: str) -> None:
    values = [f"{index:0900}" for index in range(1000)]
    api.create_fork(fork, topic)
    api.append_values(fork, values)
    assert api.fetch_json("POST", f"/v1/forks/{fork}/promote")["status"] == "promoted"
    assert api.read_values(topic) == values
    # A read examines one whole batch for one record.
    assert api.fetch_json("GET", get_records_path(topic), limit=1)["scanned_bytes"] <= LIMIT


def test_oversized_record_stops_the_promotion_of_all_partitions(
    api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    api.append_values(fork, ["small"], 0)
    api.append_values(fork, ["small", "x" * LIMIT], 1)
    response = api.send_request("POST", f"/v1/forks/{fork}/promote")
    assert "the record at offset 1" in response.body.decode()
    assert api.read_values(topic, 0) == api.read_values(topic, 1) == []
