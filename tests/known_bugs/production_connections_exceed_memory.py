#!/usr/bin/env python3
"""Thousands of connections of a service each send most of a request of under 32 KiB. Such a request
needs no reservation, and the node never refuses production's connections for memory.

--control: a hundredth of the connections.
"""

import resource
import struct

from support.cluster import Cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.raw import Connection, build_metadata, encode_string
from support.scenario import Verdict, run_scenario

CONNECTION_COUNT, REQUEST_SIZE = 8000, 32_000


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    node, connections = cluster.get_node(), []
    header = struct.pack(">ihhi", REQUEST_SIZE, 0, 8, 1) + encode_string(b"service")
    for _ in range(CONNECTION_COUNT // (100 if is_control else 1)):
        connections.append(Connection(node.kafka_address, "service"))
        connections[-1].call(build_metadata("orders"))
        connections[-1].socket.sendall(header + bytes(REQUEST_SIZE - 1000))
    peak_mb = read_peak_memory_mb(node.pid)
    return peak_mb > MEMORY_LIMIT_MB, f"a peak of {peak_mb} MiB with a limit of {MEMORY_LIMIT_MB}"


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
run_scenario(run_test, node_count=1)
