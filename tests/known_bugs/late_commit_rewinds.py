#!/usr/bin/env python3
"""A delayed OffsetCommit undoes a later, acknowledged one that names another set of partitions.

One node behind a proxy. A librdkafka consumer with assign() commits offset 10 for partitions 0
and 1; the proxy holds that request, and the consumer is killed. Its replacement commits 90 for
partition 0.
--control: the replacement commits both partitions, so the node recognizes the held request.
"""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time

from confluent_kafka import Consumer, TopicPartition

from clients_harness import run_main, wait_until

OFFSET_COMMIT_KEY = 8
FIRST_CONSUMER = """
import sys
from confluent_kafka import Consumer, TopicPartition
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing", "log_level": 0})
partitions = [TopicPartition("shipments", index, 10) for index in (0, 1)]
consumer.committed(partitions, 20)
consumer.commit(offsets=partitions, asynchronous=False)
"""


class Proxy:
    """Holds the first OffsetCommit, and all that follows on its connection, until
    `release_event`."""

    def __init__(self, port, node_port):
        self.listener, self.node_port = socket.create_server(("127.0.0.1", port)), node_port
        self.hold_event, self.release_event = threading.Event(), threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                node = socket.create_connection(("127.0.0.1", self.node_port))
            except OSError:
                client.close()
                continue
            for target in (self.forward_requests, self.forward_responses):
                threading.Thread(target=target, args=(client, node), daemon=True).start()

    def forward_requests(self, client, node):
        with contextlib.suppress(OSError), client.makefile("rb") as reader:
            while prefix := reader.read(4):
                frame = reader.read(int.from_bytes(prefix, "big"))
                if (
                    int.from_bytes(frame[:2], "big") == OFFSET_COMMIT_KEY
                    and not self.hold_event.is_set()
                ):
                    self.hold_event.set()
                    self.release_event.wait()
                node.sendall(prefix + frame)
            node.shutdown(socket.SHUT_WR)

    def forward_responses(self, client, node):
        with contextlib.suppress(OSError):
            while data := node.recv(65536):
                client.sendall(data)


@contextlib.contextmanager
def run_node(port, advertised_address):
    """`forklog dev` does not accept `advertised_kafka_address`, so this runs `forklog server`."""
    binary = os.environ["FORKLOG_BINARY"]
    environment = {
        key: value for key, value in os.environ.items() if not key.startswith("FORKLOG_")
    }
    with tempfile.TemporaryDirectory(prefix="forklog-clients-") as directory:
        settings = [f"data_dir={directory}/data", f"advertised_kafka_address={advertised_address}"]
        settings += [
            f"{name}_address=127.0.0.1:{port + index}"
            for index, name in enumerate(["kafka", "http", "peer"])
        ]
        command = [
            binary,
            "server",
            "--set=memory_limit_mb=512",
            *(f"--set={item}" for item in settings),
        ]
        node = subprocess.Popen(
            command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        try:
            command = [
                binary,
                "topic",
                "create",
                "shipments",
                "--partitions",
                "2",
                "--if-not-exists",
            ]
            command += ["--bootstrap-server", advertised_address, "--timeout", "3s"]
            wait_until(
                lambda: (
                    not subprocess.run(command, env=environment, capture_output=True).returncode
                ),
                "the topic",
                20,
            )
            yield
        finally:
            node.kill()
            node.wait()


def check_commit(is_control):
    node_port = int(os.environ["FORKLOG_BASE_PORT"])
    address = f"127.0.0.1:{node_port + 9}"
    proxy = Proxy(node_port + 9, node_port)
    with run_node(node_port, address):
        first = subprocess.Popen([sys.executable, "-c", FIRST_CONSUMER, address])
        try:
            wait_until(proxy.hold_event.is_set, "the first commit", 20)
        finally:
            first.kill()

        second = Consumer({"bootstrap.servers": address, "group.id": "billing", "log_level": 0})

        def fetch_offset():
            return second.committed([TopicPartition("shipments", 0)], 20)[0].offset

        offsets = [
            TopicPartition("shipments", index, 90) for index in ((0, 1) if is_control else (0,))
        ]
        assert not any(
            partition.error for partition in second.commit(offsets=offsets, asynchronous=False)
        )
        assert fetch_offset() == 90
        proxy.release_event.set()
        time.sleep(2)
        offset = fetch_offset()
        return (
            offset != 90,
            f"partition 0 has the committed offset {offset} after the acknowledged commit of 90",
        )


run_main(check_commit)
