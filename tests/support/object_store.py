"""MinIO on loopback, behind a proxy that injects faults."""

import contextlib
import hashlib
import hmac
import http.client
import http.server
import os
import random
import shutil
import socket
import subprocess
import threading
import time
import urllib.parse
from collections import Counter
from collections.abc import Iterator, Mapping
from enum import Enum, auto
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from support.waiting import wait_until

BUCKET = "history"
ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"
REGION = "us-east-1"
INSTALLED_BINARY = Path(__file__).parents[2] / ".venv/minio/bin/minio"
ERROR_BODY = "<Error><Code>{0}</Code><Message>injected {0}</Message></Error>"


def find_minio() -> str | None:
    return str(INSTALLED_BINARY) if INSTALLED_BINARY.exists() else shutil.which("minio")


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class S3Server:
    def __init__(self, address: str) -> None:
        self.address = address

    def send_request(
        self, method: str, path: str, query: Mapping[str, str] = {}, form: str = ""
    ) -> bytes:
        """Sends a request with signature version 4. One with a `form` is for the token service."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = f"{timestamp[:8]}/{REGION}/{'sts' if form else 's3'}/aws4_request"
        digest = hashlib.sha256(form.encode()).hexdigest()
        headers = {"host": self.address, "x-amz-content-sha256": digest, "x-amz-date": timestamp}
        query_text = urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
        header_lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join(
            [method, path, query_text, *header_lines, "", ";".join(headers), digest]
        )
        request_digest = hashlib.sha256(request.encode()).hexdigest()
        signature = f"AWS4{SECRET_KEY}".encode()
        for text in [
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_digest}",
        ]:
            signature = hmac.digest(signature, text.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, "
            f"SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
        )
        headers |= {"content-type": "application/x-www-form-urlencoded"} if form else {}
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=30)) as connection:
            connection.request(method, f"{path}?{query_text}", form, headers)
            response = connection.getresponse()
            body = response.read()
        if response.status >= 300:
            raise OSError(f"{method} {path} has the status {response.status}: {body!r}")
        return body

    def list_objects(self, prefix: str) -> dict[str, int]:
        """Returns the length of each object under `prefix`, except for the owner object."""
        objects: dict[str, int] = {}
        while True:
            query = {"prefix": f"{prefix}/", "marker": max(objects, default="")}
            page = ElementTree.fromstring(self.send_request("GET", f"/{BUCKET}", query))
            for item in page.iterfind("{*}Contents"):
                objects[item.findtext("{*}Key", "")] = int(item.findtext("{*}Size", ""))
            if page.findtext("{*}IsTruncated") != "true":
                return {key: size for key, size in objects.items() if key != f"{prefix}/owner"}

    def create_temporary_credentials(self) -> dict[str, str]:
        body = self.send_request("POST", "/", form="Action=AssumeRole&Version=2011-06-15")
        [credentials] = ElementTree.fromstring(body).iterfind(".//{*}Credentials")
        return {field.tag.split("}")[1]: field.text or "" for field in credentials}


@contextlib.contextmanager
def run_minio(binary: str, directory: Path) -> Iterator[S3Server]:
    server = S3Server(f"127.0.0.1:{find_free_port()}")
    variables = {
        "HOME": str(directory),
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    command = [binary, "server", "--quiet", "--address", server.address, str(directory / "data")]
    with (directory / "minio.log").open("wb") as log:
        process = subprocess.Popen(command, env=variables, stdout=log, stderr=log)

    def create_bucket() -> bool:
        with contextlib.suppress(OSError):
            server.send_request("PUT", f"/{BUCKET}")
            return True
        return False

    try:
        wait_until(create_bucket, "MinIO to start")
        yield server
    finally:
        process.kill()
        process.wait()
        shutil.rmtree(directory / "data", ignore_errors=True)


class Fault(Enum):
    DISCONNECTION = auto()
    THROTTLING = auto()
    EXPIRED_TOKEN = auto()
    # The store executes the request.
    LOST_RESPONSE = auto()
    TRUNCATED_RESPONSE = auto()
    CORRUPT_RESPONSE = auto()
    CORRUPT_REQUEST = auto()


def flip_bit(body: bytes) -> bytes:
    middle = len(body) // 2
    return body and body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1 :]


class QuietHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments: Any) -> None:
        """Logs nothing."""

    def send_text(self, status: int, text: str) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else text.encode())


class LoopbackServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, handler: type[QuietHandler]) -> None:
        super().__init__(("127.0.0.1", 0), handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *arguments: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *arguments: Any) -> None:
        """Ignores the connections that a killed node has reset."""


class ProxyHandler(QuietHandler):
    server: "FaultProxy"

    def handle(self) -> None:
        self.upstream = http.client.HTTPConnection(self.server.store.address)
        with contextlib.closing(self.upstream):
            super().handle()

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.endswith("?delete"):
            # As on the S3 servers that lack DeleteObjects.
            return self.send_text(501, ERROR_BODY.format("NotImplemented"))
        if self.command == "PUT" and self.path.endswith("/owner"):
            condition = self.headers["If-Match"] or self.headers["If-None-Match"]
            self.server.owner_write_conditions.append(condition)
        fault = self.server.choose_fault(self.command)
        time.sleep(self.server.delay_s)
        if fault == Fault.THROTTLING:
            return self.send_text(503, ERROR_BODY.format("SlowDown"))
        if fault == Fault.EXPIRED_TOKEN:
            return self.send_text(400, ERROR_BODY.format("ExpiredToken"))
        self.close_connection = fault is not None
        if fault == Fault.DISCONNECTION:
            return None
        body = flip_bit(body) if fault == Fault.CORRUPT_REQUEST else body
        self.upstream.request(self.command, self.path, body or None, dict(self.headers))
        response = self.upstream.getresponse()
        body = response.read()
        if fault == Fault.LOST_RESPONSE:
            return None
        self.send_response_only(response.status)
        for header in response.getheaders():
            self.send_header(*header)
        self.end_headers()
        body = flip_bit(body) if fault == Fault.CORRUPT_RESPONSE else body
        self.wfile.write(body[: len(body) // 2] if fault == Fault.TRUNCATED_RESPONSE else body)
        return None

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class FaultProxy(LoopbackServer):
    def __init__(self, store: S3Server) -> None:
        self.store = store
        self.delay_s = 0.0
        # Each request draws one of these.
        self.faults: list[Fault | None] = [None]
        self.fault_counts: Counter[Fault | None] = Counter()
        self.method_counts: Counter[str] = Counter()
        self.owner_write_conditions: list[str | None] = []
        self.random = random.Random(1)
        super().__init__(ProxyHandler)

    def choose_fault(self, method: str) -> Fault | None:
        fault = self.random.choice(self.faults)
        self.fault_counts[fault] += 1
        self.method_counts[method] += 1
        return fault

    def create_environment(self) -> dict[str, str]:
        """Returns the variables of a node that reaches only this proxy."""
        variables = {key: value for key, value in os.environ.items() if not key.startswith("AWS_")}
        return variables | {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_METADATA_ENDPOINT": self.url,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "NO_PROXY": "127.0.0.1",
        }
