"""The cluster under test, as one principal reaches it through Kafka, HTTP, MCP and the command."""

import http.client
import json
import os
import random
import ssl
import subprocess
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from typing import Any

HTTP_TIMEOUT_S = 8
RETRY_TIMEOUT_S = 120
PREVIOUS_PROTOCOL_VERSION = 5
RETRIABLE_STATUSES = (None, 429, 503)
STATUSES_BY_ERROR_CODE = {
    "not_found": 404,
    "conflict": 409,
    "idempotency_key_reused": 422,
    "throttled": 429,
    "unavailable": 503,
}

# (HTTP status, or None after a connection error; body)
Response = tuple[int | None, Any]

idle_connections: defaultdict[str, list[http.client.HTTPConnection]] = defaultdict(list)


def retry_query(query: Callable[[], Any]) -> Any:
    """Returns the first result of `query` that is not None."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while (result := query()) is None:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{query} returned no result in {RETRY_TIMEOUT_S} s")
        time.sleep(0.1)
    return result


def build_environment() -> dict[str, str]:
    return {key: value for key, value in os.environ.items() if "FORKLOG_" not in key}


def get_records_path(name: str, partition: int = 0) -> str:
    return f"/v1/topics/{name}/partitions/{partition}/records"


@cache
def load_tls_context(ca_file: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


@dataclass(frozen=True)
class Target:
    binary: Path
    bootstrap_servers: str
    http_addresses: list[str]
    ca_file: Path | None
    # USER:PASSWORD
    token: str | None
    replay_bootstrap_servers: str = ""
    racks: tuple[str, ...] = ()

    def select_replay_nodes(self) -> "Target":
        """Moves Kafka clients and commands to the replay nodes, if any. HTTP uses all nodes."""
        servers = self.replay_bootstrap_servers or self.bootstrap_servers
        return replace(self, bootstrap_servers=servers)

    def build_kafka_configs(self) -> tuple[dict[str, Any], dict[str, Any]]:
        """Returns confluent-kafka's and kafka-python's settings, with a random SASL mechanism."""
        protocol = ("SASL_" if self.token else "") + ("SSL" if self.ca_file else "PLAINTEXT")
        settings = [
            ("bootstrap.servers", "bootstrap_servers", self.bootstrap_servers),
            ("security.protocol", "security_protocol", protocol),
        ]
        # librdkafka's and Java's consumers read from the replica in their rack.
        rack = {"client.rack": random.choice(self.racks)} if self.racks else {}
        mechanisms = ["SCRAM-SHA-256", "SCRAM-SHA-512"]
        if self.ca_file:
            settings.append(("ssl.ca.location", "ssl_cafile", str(self.ca_file)))
            mechanisms.append("PLAIN")
        if self.token:
            user, _, password = self.token.partition(":")
            settings += [
                ("sasl.mechanism", "sasl_mechanism", random.choice(mechanisms)),
                ("sasl.username", "sasl_plain_username", user),
                ("sasl.password", "sasl_plain_password", password),
            ]
        confluent_config = {key: value for key, _, value in settings} | rack
        return confluent_config, {key: value for _, key, value in settings}

    def take_connection(self, address: str) -> http.client.HTTPConnection:
        try:
            return idle_connections[address].pop()
        except IndexError:
            if not self.ca_file:
                return http.client.HTTPConnection(address, timeout=HTTP_TIMEOUT_S)
            context = load_tls_context(self.ca_file)
            return http.client.HTTPSConnection(address, timeout=HTTP_TIMEOUT_S, context=context)

    def select_node(self, address: str) -> "Target":
        return replace(self, http_addresses=[address])

    def send_request(
        self, path: str, body: Any = None, key: str | None = None, method: str | None = None
    ) -> Response:
        """Sends one request to a random node. `method` defaults to POST if `body` is given."""
        address = random.choice(self.http_addresses)
        headers = {
            "Content-Type": "application/json",
            "Accept": "application/json, text/event-stream",
            **({"Idempotency-Key": key} if key else {}),
            **({"Authorization": f"Bearer {self.token}"} if self.token else {}),
        }
        content = None if body is None else json.dumps(body)
        connection = self.take_connection(address)
        try:
            connection.request(method or ("POST" if content else "GET"), path, content, headers)
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return None, f"{address}: {error!r}"
        idle_connections[address].append(connection)
        content_type = response.getheader("Content-Type", "")
        if "ndjson" in content_type:
            return response.status, [json.loads(line) for line in text.splitlines()]
        return response.status, json.loads(text) if "json" in content_type else text

    def call_tool(self, tool: str, arguments: dict[str, Any]) -> Response:
        """Calls an MCP tool. Its error gets the status that the HTTP API has for that code."""
        parameters = {"name": tool, "arguments": arguments}
        request = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": parameters}
        status, reply = self.send_request("/mcp", request)
        if status != 200:
            return status, reply
        content = json.loads(reply["result"]["content"][0]["text"])
        if reply["result"]["isError"]:
            return STATUSES_BY_ERROR_CODE.get(content["error"]["code"], 400), content
        return 200, content

    def get_readiness_errors(self) -> dict[str, Response]:
        responses = {a: self.select_node(a).send_request("/readyz") for a in self.http_addresses}
        return {address: item for address, item in responses.items() if item[0] != 200}

    def attempt_command(self, *arguments: str, **options: Any) -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *arguments, "--bootstrap-server", self.bootstrap_servers]
        command += ["--ca-file", str(self.ca_file)] if self.ca_file else []
        variables = build_environment() | ({"FORKLOG_TOKEN": self.token} if self.token else {})
        return subprocess.run(command, env=variables, capture_output=True, text=True, **options)

    def run_command(
        self,
        *arguments: str,
        stdin: str = "",
        done_error: str | None = None,
        on_error: Callable[[str], None] = lambda _: None,
    ) -> str:
        """Repeats a `forklog` command until it succeeds, and returns its output.

        `done_error` is the message that a repetition gets after an earlier attempt took effect.
        `on_error` receives each other message.
        """
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        error = ""
        while (remaining_s := deadline - time.monotonic()) > 0:
            try:
                result = self.attempt_command(*arguments, input=stdin, timeout=remaining_s)
            except subprocess.TimeoutExpired:
                break
            if result.returncode == 0 or (done_error and done_error in result.stderr):
                return result.stdout
            error = result.stderr
            on_error(error)
            time.sleep(0.3)
        raise TimeoutError(f"{arguments} did not succeed in {RETRY_TIMEOUT_S} s: {error}")

    def is_upgraded(self) -> bool:
        """Whether the cluster has the features that release 0.3 lacks."""
        status = json.loads(self.run_command("cluster", "status", "--json"))
        return bool(status["protocol_version"] > PREVIOUS_PROTOCOL_VERSION)

    def create_user(self, name: str, role: str, **grants: str) -> "Target":
        password = uuid.uuid4().hex
        flags = [f"--role={role}", *(f"--{key}={value}" for key, value in grants.items())]
        arguments = ["user", "create", name, "--password-stdin", *flags]
        self.run_command(*arguments, stdin=password, done_error="a user of that name exists")
        return replace(self, token=f"{name}:{password}")

    def create_initial_user(self, name: str, role: str, **grants: str) -> "Target":
        """Also waits until every node knows the user, so that no later refusal is excusable."""
        user = self.create_user(name, role, **grants)
        nodes = [user.select_node(address) for address in self.http_addresses]
        retry_query(lambda: all(n.send_request("/v1/principal")[0] == 200 for n in nodes) or None)
        return user
