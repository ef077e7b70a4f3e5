"""Keeps the machines in step, and exchanges their results. It carries data, and no commands."""

import contextlib
import json
import socket
import threading
import time
from typing import Any, TextIO

CONNECT_TIMEOUT_S = 120
# A machine that is silent for about a minute counts as lost.
KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 10, socket.TCP_KEEPINTVL: 10, socket.TCP_KEEPCNT: 5}


def open_stream(connection: socket.socket) -> TextIO:
    connection.settimeout(None)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in KEEPALIVE_OPTIONS.items():
        connection.setsockopt(socket.IPPROTO_TCP, option, value)
    return connection.makefile("rw")


def send_message(stream: TextIO, message: Any) -> None:
    stream.write(json.dumps(message) + "\n")
    stream.flush()


def serve_barriers(listener: socket.socket, machine_count: int) -> None:
    streams: dict[int, TextIO] = {}
    while len(streams) < machine_count:
        stream = open_stream(listener.accept()[0])
        streams[json.loads(stream.readline())] = stream
    while streams:
        messages = {}
        for index, stream in streams.items():
            with contextlib.suppress(OSError, ValueError):
                messages[index] = json.loads(stream.readline())
        streams = {index: streams[index] for index in sorted(messages)}
        values = [[index, messages[index]["value"]] for index in streams]
        # The last machine runs this thread, and must not exit before the others have their reply.
        for index, stream in streams.items():
            with contextlib.suppress(OSError):
                send_message(stream, values if messages[index]["needs_values"] else [])


class Barrier:
    """The last machine listens on `address`."""

    def __init__(self, address: tuple[str, int], machine_index: int, machine_count: int) -> None:
        self.machine_count = machine_count
        if machine_index == machine_count - 1:
            arguments = (socket.create_server(address, backlog=machine_count), machine_count)
            threading.Thread(target=serve_barriers, args=arguments, daemon=True).start()
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while True:
            try:
                self.stream = open_stream(socket.create_connection(address, CONNECT_TIMEOUT_S))
                break
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)
        send_message(self.stream, machine_index)

    def gather_values(self, value: Any, needs_values: bool = True) -> dict[int, Any]:
        """Waits for the machines that are not lost, and returns their values by machine index."""
        send_message(self.stream, {"value": value, "needs_values": needs_values})
        if not (line := self.stream.readline()):
            raise ConnectionError("the last machine has exited; see its output")
        return dict(json.loads(line))

    def wait_for_all(self, value: Any = None) -> dict[int, Any]:
        """Like `gather_values`, but fails if a machine is lost."""
        values = self.gather_values(value)
        if missing_indexes := sorted(set(range(self.machine_count)) - set(values)):
            raise ConnectionError(f"the machines {missing_indexes} have exited; see their output")
        return values
