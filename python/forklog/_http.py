"""Requests to the HTTP API, with retries."""

import contextlib
import http.client
import itertools
import json
import os
import random
import ssl
import time
import uuid
from collections.abc import Iterator, Mapping, Sized
from typing import Any
from urllib.parse import quote, urlencode

from forklog._discovery import discover_http_address
from forklog._processes import guard_connection_setup
from forklog._settings import Settings
from forklog.errors import (
    ForklogError,
    InvalidArgumentError,
    PermissionDeniedError,
    UnavailableError,
    convert_http_error,
)

# The longest time that a node spends on a content diff or a query.
MAX_ANALYSIS_TIME_S = 60.0
_CONNECT_TIMEOUT_S = 3.0
_MIN_BACKOFF_S = 0.01
_MAX_BACKOFF_S = 1.0


def build_path(collection: str, name: str, suffix: str = "") -> str:
    return f"/v1/{collection}/{quote(name, safe='')}{suffix}"


def _remove_absent(values: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in values.items() if value is not None}


class RepeatedParameter(list[bytes]):
    """The values of a query parameter that occurs once for each."""


def _encode_query(parameters: Mapping[str, Any]) -> str:
    pairs: list[tuple[str, Any]] = []
    for name, value in parameters.items():
        if isinstance(value, RepeatedParameter):
            pairs += [(name, element) for element in value]
        elif isinstance(value, bytes | bytearray | memoryview):
            pairs.append((name, bytes(value)))
        elif isinstance(value, Sized) and not isinstance(value, str):
            raise InvalidArgumentError(f"{name} must be a single value, but is {value!r}")
        else:
            pairs.append((name, value))
    # Without `doseq`, a subclass of `str`, such as an enum, would be sent as its `str()`.
    return urlencode(pairs, doseq=True)


class HttpApi:
    """Thread-safe. Every request that it is given must be safe to repeat."""

    def __init__(self, settings: Settings, address: str | None) -> None:
        # The API of the `Client` that this is a copy of.
        self.owner: HttpApi | None = None
        self._settings = settings
        self._configured_address = address
        self._address = address
        # The Kafka addresses of the nodes at the last discovery.
        self._listed_servers: str | None = None
        self._idle_connections: list[http.client.HTTPConnection] = []
        self._process_id = os.getpid()
        self._headers = {"X-Client-Id": settings.kafka_config["client.id"]}
        if settings.token:
            self._headers["Authorization"] = f"Bearer {settings.token}"

    def copy_with_settings(self, settings: Settings) -> "HttpApi":
        """Returns a client of the same node, with another credential."""
        api = HttpApi(settings, self._configured_address)
        api.owner, api._address = self.owner or self, self._address
        api._listed_servers = self._listed_servers
        return api

    def close(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle_connections.pop().close()

    def send_request(
        self,
        method: str,
        path: str,
        body: Mapping[str, Any] | None = None,
        *,
        expected_id: int | None = None,
        work_time_s: float = 0.0,
        idempotency_key: str | None = None,
        **query: Any,
    ) -> Any:
        """Returns the response's JSON. Fields and parameters that are `None` are left out.

        With `expected_id`, a fork or branch with another ID counts as not found. An attempt waits
        `work_time_s` longer for its response.
        """
        if parameters := _remove_absent(query):
            path = f"{path}?{_encode_query(parameters)}"
        content = None if body is None else json.dumps(_remove_absent(body)).encode()
        headers = {**self._headers, "Forklog-Request-Id": uuid.uuid4().hex}
        if idempotency_key is not None:
            headers["Idempotency-Key"] = idempotency_key
        if expected_id is not None:
            headers["Forklog-Expected-Id"] = str(expected_id)
        deadline = time.monotonic() + self._settings.timeout_s
        for attempt in itertools.count():
            try:
                return self._try_request(method, path, content, headers, deadline, work_time_s)
            except UnavailableError:
                backoff_s = min(_MAX_BACKOFF_S, _MIN_BACKOFF_S * 2 ** min(attempt, 10))
                if time.monotonic() + backoff_s >= deadline:
                    raise
                time.sleep(backoff_s * random.uniform(0.5, 1))

    def list_items(self, path: str, field: str, **query: Any) -> Iterator[Any]:
        """Yields the elements of `field` in each page."""
        cursor = None
        while True:
            page = self.send_request("GET", path, cursor=cursor, **query)
            yield from page[field]
            if (cursor := page["next_cursor"]) is None:
                return

    def _discover_address(self, deadline: float) -> str:
        """The two lists are not joined, because they can name nodes of different roles."""
        servers = self._settings.kafka_config["bootstrap.servers"]
        try:
            result = discover_http_address(self._settings, servers, deadline)
        except UnavailableError:
            if self._listed_servers is None:
                raise
            result = discover_http_address(self._settings, self._listed_servers, deadline)
        address, self._listed_servers = result
        return address

    def _open_connection(self, deadline: float) -> http.client.HTTPConnection:
        # Processes that share an inherited connection would read each other's responses.
        if self._process_id != os.getpid():
            self.close()
            self._process_id = os.getpid()
        with contextlib.suppress(IndexError):
            return self._idle_connections.pop()
        address = self._address = self._address or self._discover_address(deadline)
        if not self._settings.uses_tls:
            return http.client.HTTPConnection(address, timeout=_CONNECT_TIMEOUT_S)
        config = self._settings.kafka_config
        context = ssl.create_default_context(
            cafile=config.get("ssl.ca.location"), cadata=config.get("ssl.ca.pem")
        )
        return http.client.HTTPSConnection(address, timeout=_CONNECT_TIMEOUT_S, context=context)

    def _try_request(
        self,
        method: str,
        path: str,
        content: bytes | None,
        headers: dict[str, str],
        deadline: float,
        work_time_s: float,
    ) -> Any:
        connection = self._open_connection(deadline)
        address = f"{connection.host}:{connection.port}"
        try:
            if connection.sock is None:
                with guard_connection_setup():
                    connection.connect()
            # A node that has stopped answering must leave time to try another.
            remaining_s = max(0.001, deadline - time.monotonic())
            connection.sock.settimeout(min(remaining_s, self._settings.timeout_s / 2) + work_time_s)
            connection.request(method, path, content, headers)
            response = connection.getresponse()
            payload = response.read()
        except ssl.SSLCertVerificationError as error:
            connection.close()
            raise PermissionDeniedError(f"cannot verify {address}: {error}") from error
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self._leave_node()
            raise UnavailableError(f"no HTTP response from {address}: {error!r}") from error
        self._idle_connections.append(connection)
        if response.status == http.HTTPStatus.SERVICE_UNAVAILABLE:
            self._leave_node()
        return _parse_response(address, path, response.status, payload)

    def _leave_node(self) -> None:
        self._address = self._configured_address
        self.close()


def _parse_response(address: str, path: str, status: int, payload: bytes) -> Any:
    """A proxy can answer with any status and any body of its own."""
    is_retriable = status >= 500 or status == http.HTTPStatus.TOO_MANY_REQUESTS
    error_type = UnavailableError if is_retriable else ForklogError
    try:
        result = json.loads(payload) if payload else None
    except ValueError:
        raise error_type(
            f"{address} sent status {status} without JSON: {payload[:200]!r}"
        ) from None
    if 200 <= status < 300:
        return result
    match result:
        case {"error": {"code": str(code), "message": str(message)}}:
            raise convert_http_error(code, message)
        # A promotion has its report as the body of an error status too.
        case {"status": str(), "partitions": list()} if path.endswith("/promote"):
            return result
    raise error_type(f"{address} sent status {status}: {payload[:200]!r}")
