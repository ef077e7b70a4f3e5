"""Loopback ports for the nodes."""

import contextlib
import itertools
import os
import random
import socket
from collections.abc import Iterator

HOST = "127.0.0.1"
# `forklog dev` needs three consecutive ports for each node.
MAX_DEV_NODE_COUNT = 7
PORT_COUNT = 3 * MAX_DEV_NODE_COUNT
# Below the ephemeral range, so that no outgoing connection takes the port of a killed node.
FIRST_PORT, END_PORT = map(int, os.environ.get("FORKLOG_TEST_PORTS", "21000-24000").split("-"))
BASE_PORTS = range(FIRST_PORT, END_PORT - PORT_COUNT, PORT_COUNT)
# Each pytest-xdist worker has its own ports, because those of a killed node appear to be free.
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKER_BASE_PORTS = BASE_PORTS[WORKER_INDEX :: int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))]
# A random order keeps concurrent test runs apart. The cycle delays the reuse of a port.
BASE_PORT_CYCLE = itertools.cycle(random.sample(WORKER_BASE_PORTS, len(WORKER_BASE_PORTS)))


def parse_address(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def find_free_base_port() -> int:
    for base_port in itertools.islice(BASE_PORT_CYCLE, len(WORKER_BASE_PORTS)):
        with contextlib.ExitStack() as listeners, contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_COUNT):
                listeners.enter_context(socket.create_server((HOST, port)))
            return base_port
    raise RuntimeError(f"no {PORT_COUNT} consecutive ports are free in {WORKER_BASE_PORTS}")


def generate_free_ports() -> Iterator[int]:
    while True:
        base_port = find_free_base_port()
        yield from range(base_port, base_port + PORT_COUNT)
