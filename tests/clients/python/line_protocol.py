"""The driver's side of the protocol that fault_matrix/producer.py describes."""

import json
import sys
from collections.abc import Iterator
from typing import Any


def parse_arguments() -> tuple[str, str, dict[str, Any]]:
    """Returns the bootstrap servers, the topic, and the union of the settings, which are JSON."""
    *objects, bootstrap_servers, topic = sys.argv[1:]
    settings = {key: value for text in objects for key, value in json.loads(text).items()}
    return bootstrap_servers, topic, settings


def read_records() -> Iterator[tuple[str, dict[str, Any]]]:
    """Yields the key that the events report, and the keyword arguments of the client's call."""
    for line in sys.stdin.buffer:
        partition, key, value = line.split()
        routing = {"key": key, "partition": int(partition)} if int(partition) >= 0 else {}
        yield key.decode(), {"value": value, **routing}


def report_event(*fields: object) -> None:
    sys.stdout.buffer.write(" ".join(map(str, fields)).replace("\n", " ").encode() + b"\n")
    sys.stdout.buffer.flush()
