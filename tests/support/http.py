"""A client of the HTTP API."""

import base64
import contextlib
import http.client
import json
import os
import ssl
import time
import uuid
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlencode

from support.waiting import TIMEOUT_S

ATTEMPT_TIMEOUT_S = 10
LATE_PROMOTION_ATTEMPT_COUNT = 3
RETRIABLE_STATUSES = (429, 503)


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body) if self.body else None

    def get_error(self) -> tuple[int, str]:
        """Returns the status and the code, and checks that the error says what to do."""
        error = self.parse_json()["error"]
        assert error["message"] and error["hint"]
        return self.status, error["code"]


def create_random_value(length: int) -> str:
    """HTTP appends are compressed, so a value that must take space is random."""
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


def get_records_path(name: str, partition: int = 0) -> str:
    return f"/v1/topics/{name}/partitions/{partition}/records"


@dataclass
class HttpClient:
    address: str
    headers: Mapping[str, str] = field(default_factory=dict)
    ca_file: str | None = None
    timeout_s: float = TIMEOUT_S

    def open_connection(self) -> http.client.HTTPConnection:
        if not self.ca_file:
            return http.client.HTTPConnection(self.address, timeout=self.timeout_s)
        context = ssl.create_default_context(cafile=self.ca_file)
        return http.client.HTTPSConnection(self.address, timeout=self.timeout_s, context=context)

    @contextlib.contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        body: object = None,
        headers: Mapping[str, str] | None = None,
        **query: object,
    ) -> Iterator[http.client.HTTPResponse]:
        """`body` is sent as JSON unless it is bytes. A query value of `None` is left out."""
        pairs = {name: value for name, value in query.items() if value is not None}
        target = f"{path}?{urlencode(pairs, doseq=True)}" if pairs else path
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        with contextlib.closing(self.open_connection()) as connection:
            connection.request(method, target, content, {**self.headers, **(headers or {})})
            yield connection.getresponse()

    def send_request(self, method: str, path: str, *arguments: Any, **query: Any) -> Response:
        """Repeats a promotion that a stalled node takes to be older than the fork's last record."""
        for _ in range(LATE_PROMOTION_ATTEMPT_COUNT):
            with self.open_response(method, path, *arguments, **query) as response:
                result = Response(response.status, response.headers, response.read())
            if result.status != 503 or b"records since this request was sent" not in result.body:
                break
        return result

    def fetch_json(self, method: str, path: str, *arguments: Any, **query: Any) -> Any:
        response = self.send_request(method, path, *arguments, **query)
        assert 200 <= response.status < 300, response.body
        return response.parse_json()

    def create_fork(self, name: str, parent: str, **fields: object) -> Any:
        return self.fetch_json("POST", "/v1/forks", {"name": name, "parent": parent, **fields})

    def append_records(self, name: str, records: list[Any], partition: int = 0) -> Any:
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        path = get_records_path(name, partition)
        return self.fetch_json("POST", path, {"records": records}, headers)

    def append_values(self, name: str, values: list[str], partition: int = 0) -> Any:
        return self.append_records(name, [{"value": value} for value in values], partition)

    def read_values(self, name: str, partition: int = 0) -> list[Any]:
        values: list[Any] = []
        offset = None
        while True:
            page = self.fetch_json("GET", get_records_path(name, partition), offset=offset)
            values.extend(record["value"] for record in page["records"])
            if (offset := page["next_offset"]) == page["end_offset"]:
                return values

    def search_pages(self, name: str, **query: object) -> list[Any]:
        pages = [self.fetch_json("GET", f"/v1/topics/{name}/search", **query)]
        while cursor := pages[-1]["next_cursor"]:
            pages.append(
                self.fetch_json("GET", f"/v1/topics/{name}/search", cursor=cursor, **query)
            )
        return pages

    def search_records(self, name: str, **query: object) -> list[Any]:
        return [record for page in self.search_pages(name, **query) for record in page["records"]]


class FailoverHttpClient(HttpClient):
    """`address` is a comma-separated list, and `timeout_s` covers all attempts of a request."""

    def send_request(self, method: str, path: str, *arguments: Any, **query: Any) -> Response:
        """Repeats the request on each node in turn, until its status is not retriable."""
        headers = {"Forklog-Request-Id": uuid.uuid4().hex, **self.headers}
        deadline = time.monotonic() + self.timeout_s
        outcome: object = None
        while time.monotonic() < deadline:
            for address in self.address.split(","):
                client = HttpClient(address, headers, self.ca_file, ATTEMPT_TIMEOUT_S)
                try:
                    response = client.send_request(method, path, *arguments, **query)
                except (OSError, http.client.HTTPException) as error:
                    outcome = error
                    continue
                if response.status not in RETRIABLE_STATUSES:
                    return response
                outcome = response.status, response.body
            time.sleep(0.1)
        raise TimeoutError(f"{method} {path}: no final status in {self.timeout_s} s: {outcome!r}")
