#!/usr/bin/env python3
"""A retried or delayed deletion of a group or its offsets erases a later acknowledged commit.

A proxy stands before one node. The group `router` has the offset 50, and the operator deletes it.
A consumer then commits the offset 100.

Case `retry`: the deletion succeeds, and its response is lost. The commit follows, and the CLI
then repeats the deletion. Case `delay`: the deletion is delayed in the link, and the CLI gives
up. The commit follows, and the deletion then arrives.

--control: the first deletion is answered (`retry`), or is repeated by the operator before the
commit (`delay`).
"""

import contextlib
import socket
import struct
import subprocess
import threading
import time

from confluent_kafka import Consumer, TopicPartition

from store_harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    Cluster,
    HarnessError,
    create_base_environment,
    log_message,
    produce_records,
    run_scenario,
)

TOPIC, PROXY_PORT, DELETION_KEYS = "shipments", BASE_PORT + 20, (42, 47)


class KafkaProxy:
    """Holds the next deletion (`mode` is "delay") or discards its response ("retry") until
    `is_released` is set."""

    def __init__(self, node):
        self.set_mode(None)
        self.node_address, self.listener = (
            ("127.0.0.1", int(node.kafka_address.split(":")[1])),
            socket.create_server(("127.0.0.1", PROXY_PORT)),
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_mode(self, mode):
        self.mode, self.is_held, self.is_released = mode, threading.Event(), threading.Event()

    def accept_connections(self):
        while True:
            client, is_muted = self.listener.accept()[0], threading.Event()
            with contextlib.suppress(OSError):
                node = socket.create_connection(self.node_address)
                threading.Thread(
                    target=self.forward_requests, args=(client, node, is_muted), daemon=True
                ).start()
                threading.Thread(
                    target=self.forward_responses, args=(node, client, is_muted), daemon=True
                ).start()

    def forward_requests(self, client, node, is_muted):
        with contextlib.suppress(OSError, struct.error):
            stream = client.makefile("rb")
            while True:
                header = stream.read(4)
                frame = stream.read(struct.unpack(">i", header)[0])
                if struct.unpack_from(">h", frame)[0] in DELETION_KEYS and self.mode:
                    mode, self.mode = self.mode, None
                    is_muted.set()
                    if mode == "delay":
                        self.is_held.set()
                        self.is_released.wait()
                node.sendall(header + frame)

    def forward_responses(self, node, client, is_muted):
        with contextlib.suppress(OSError):
            while data := node.recv(65536):
                if is_muted.is_set():
                    self.is_held.set()
                    self.is_released.wait()
                    client.shutdown(socket.SHUT_RDWR)
                    return
                client.sendall(data)


def run_test(directory, cleanup):
    settings = {
        "seed_addresses": None,
        "advertised_kafka_address": f"127.0.0.1:{PROXY_PORT}",
        "memory_limit_mb": 256,
    }
    cluster = Cluster(directory / "cluster", settings, node_count=1)
    cleanup.callback(cluster.stop_nodes)
    proxy, servers = KafkaProxy(cluster.nodes[1]), f"127.0.0.1:{PROXY_PORT}"
    cluster.start_nodes()
    cluster.create_topic(TOPIC, 1)
    produce_records(cluster.create_producer(), TOPIC, [0], 200, {}, value_length=10)

    def create_consumer(group_id):
        return contextlib.closing(
            Consumer(
                {
                    "bootstrap.servers": servers,
                    "group.id": group_id,
                    "enable.auto.commit": False,
                    "log_level": 0,
                }
            )
        )

    def commit_offset(group_id, offset):
        with create_consumer(group_id) as consumer:
            if consumer.commit(offsets=[TopicPartition(TOPIC, 0, offset)], asynchronous=False)[
                0
            ].error:
                raise HarnessError("the commit failed")

    def fetch_offset(group_id):
        with create_consumer(group_id) as consumer:
            return max(-1, consumer.committed([TopicPartition(TOPIC, 0)], timeout=10)[0].offset)

    failures = []
    for mode in ("retry", "delay"):
        for subcommand in (["drop"], ["delete-offsets", "--topic", TOPIC]):
            group_id = f"{mode}-{subcommand[0]}"
            commit_offset(group_id, 50)
            command = [
                BINARY,
                "group",
                *subcommand,
                group_id,
                "--bootstrap-server",
                servers,
                "--timeout",
                "2s" if mode == "delay" else "30s",
            ]
            proxy.set_mode(None if IS_CONTROL and mode == "retry" else mode)
            process = subprocess.Popen(
                command,
                env=create_base_environment(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            if IS_CONTROL and mode == "retry":
                process.wait()
            elif not proxy.is_held.wait(10):
                raise HarnessError("the CLI sent no deletion")
            if mode == "delay":
                process.kill()
                process.wait()
                if IS_CONTROL:
                    subprocess.run(
                        command, env=create_base_environment(), capture_output=True, check=True
                    )
            offset_before = fetch_offset(group_id)
            commit_offset(group_id, 100)
            proxy.is_released.set()
            exit_status = process.wait()
            time.sleep(1)
            offset = fetch_offset(group_id)
            log_message(
                f"{group_id}: offset {offset_before} before the commit of 100; CLI exit "
                f"status {exit_status}; final offset {offset}"
            )
            if offset != 100:
                failures.append(group_id)
    return bool(
        failures
    ), f"cases in which the acknowledged commit of offset 100 was erased: {failures}"


run_scenario(run_test)
