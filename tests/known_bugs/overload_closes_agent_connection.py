#!/usr/bin/env python3
"""Other agents' unfinished requests take a replay node's request memory. An agent that appends to
its fork gets no error: the node closes its connection.

--control: the other agents send nothing.
"""

import contextlib
import os
import struct
import time

from kafka.protocol.admin import CreateTopicsRequest

from support.cluster import Cluster
from support.raw import (
    Connection,
    ErrorCode,
    build_batch,
    build_metadata,
    build_produce,
    encode_string,
)
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

AGENT_COUNT, REQUEST_BYTES = 200, 1_000_000


def try_fork_creation(connection: Connection) -> bool:
    topic_type = CreateTopicsRequest.CreatableTopic
    configs = [topic_type.CreatableTopicConfig(name="fork.parent", value="orders")]
    topics = [topic_type(name="draft", num_partitions=-1, replication_factor=-1, configs=configs)]
    response = connection.call(CreateTopicsRequest(version=4, topics=topics, timeout_ms=5000))
    return response.topics[0].error_code == ErrorCode.NONE


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    address = cluster.get_node().kafka_address
    connection = Connection(address, "agent-main")
    wait_until(lambda: try_fork_creation(connection), "a fork", 30)
    batch = build_batch([os.urandom(REQUEST_BYTES)])
    wait_until(
        lambda: not connection.produce_batch("draft", batch, version=8).error_code, "an append", 30
    )

    agent_count = 0 if is_control else AGENT_COUNT
    others = [Connection(address, f"agent-{index}") for index in range(agent_count)]
    for other in others:
        other.call(build_metadata("orders"))
    for index, other in enumerate(others):
        # The first ones get the memory. Half a second separates its release from later timeouts.
        time.sleep(0.5 if index == 10 else 0)
        header = struct.pack(">ihhi", REQUEST_BYTES, 0, 8, 1)
        header += encode_string(other.client_id.encode())
        other.socket.sendall(header + bytes(40_000))
    time.sleep(0.05)
    start_time = time.monotonic()
    with contextlib.suppress(ConnectionError):
        connection.send_requests(build_produce("draft", batch, version=8, timeout_ms=30_000))
        if connection.reader.peek(1):
            return False, f"the append got {connection.receive_response()}"
    return True, f"the node closed the connection after {time.monotonic() - start_time:.1f} s"


run_scenario(run_test, replay_node_count=1)
