#!/usr/bin/env python3
"""A delayed join runs after its retry, and fences the running member or brings back one that has
left.

One node and confluent-kafka. A proxy holds member B's first join and closes the client's side,
so B repeats it and gets 2 of 4 partitions. The held request then arrives. With --control it
never arrives.
  --mode=static    B is a classic static member, and runs on (the default)
  --mode=consumer  B has group.protocol=consumer, and runs on
  --mode=closed    B has group.protocol=consumer, and has closed
"""

import contextlib
import socket
import struct
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException

from suspects_harness import BASE_PORT, run_scenario

MODE = next((argument[7:] for argument in sys.argv if argument.startswith("--mode=")), "static")
JOIN_API_KEY, PARTITION_COUNT, PROXY_PORT = (11 if MODE == "static" else 68), 4, BASE_PORT + 9


class HoldingProxy:
    """Forwards all requests but the first join of the client `member-b`."""

    def __init__(self, target_address):
        self.listener, self.target_address, self.held_request = (
            socket.create_server(("127.0.0.1", PROXY_PORT)),
            target_address,
            None,
        )
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = (
                self.listener.accept()[0],
                socket.create_connection(self.target_address),
            )
            threading.Thread(target=self.copy_requests, args=(client, server), daemon=True).start()
            threading.Thread(target=self.copy_responses, args=(server, client), daemon=True).start()

    def copy_requests(self, client, server):
        with contextlib.suppress(OSError):
            while len(header := client.recv(4, socket.MSG_WAITALL)) == 4:
                body = client.recv(struct.unpack(">i", header)[0], socket.MSG_WAITALL)
                if (
                    not self.held_request
                    and struct.unpack_from(">h", body)[0] == JOIN_API_KEY
                    and body[10:18] == b"member-b"
                ):
                    self.held_request = server, header + body
                    return client.shutdown(socket.SHUT_RDWR)
                server.sendall(header + body)
            server.shutdown(socket.SHUT_RDWR)

    def copy_responses(self, server, client):
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                client.sendall(data)

    def release_request(self):
        server, request = self.held_request
        server.sendall(request)


class Member:
    def __init__(self, name):
        protocol = (
            {"group.instance.id": name} if MODE == "static" else {"group.protocol": "consumer"}
        )
        self.consumer = Consumer(
            {
                "bootstrap.servers": f"127.0.0.1:{PROXY_PORT}",
                "client.id": name,
                "group.id": "billing",
                "auto.offset.reset": "earliest",
                "log_level": 0,
                **protocol,
            }
        )
        self.values, self.errors, self.loss_count = [], [], 0
        self.consumer.subscribe(["events"], on_lost=self.record_loss)

    def record_loss(self, _consumer, _partitions):
        self.loss_count += 1

    def poll_records(self):
        try:
            message = self.consumer.poll(0.05)
        except KafkaException as exception:
            return self.errors.append(exception.args[0])
        if message is not None:
            self.errors.append(message.error()) if message.error() else self.values.append(
                message.value()
            )


def poll_until(members, predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate() and time.monotonic() < deadline:
        for member in members:
            member.poll_records()
    return predicate()


def run(cluster, is_control):
    assert (
        cluster.run_command(
            "topic", "create", "events", "--partitions", str(PARTITION_COUNT)
        ).returncode
        == 0
    )
    members = first, second = Member("member-a"), Member("member-b")
    assert (
        poll_until(
            members, lambda: [len(member.consumer.assignment()) for member in members] == [2, 2], 60
        )
        and proxy.held_request
    )
    if MODE == "closed":
        second.consumer.close()
        members = [first]
        assert poll_until(members, lambda: len(first.consumer.assignment()) == PARTITION_COUNT, 30)
    if not is_control:
        proxy.release_request()
    poll_until(members, lambda: False, 8)
    for index in range(PARTITION_COUNT):
        body = {"records": [{"value": f"record-{index}"}], "expected_offset": 0}
        assert (
            cluster.call_http("POST", f"/v1/topics/events/partitions/{index}/records", body)[0]
            == 200
        )
    start_time = time.monotonic()
    poll_until(members, lambda: len({*first.values, *second.values}) == PARTITION_COUNT, 80)
    duration_s, errors = (
        time.monotonic() - start_time,
        sorted({error.str() for error in second.errors}),
    )
    has_fatal_error = any("atal" in error for error in errors)
    return duration_s > 15 or second.loss_count > 0 or has_fatal_error, (
        f"the group got {len({*first.values, *second.values})} of {PARTITION_COUNT} new "
        f"records in {duration_s:.1f} s; "
        f"B lost its partitions {second.loss_count} times; B's errors: {errors}"
    )


proxy = HoldingProxy(("127.0.0.1", BASE_PORT + 3))
run_scenario(run, storage_count=1, settings=[f"advertised_kafka_address=127.0.0.1:{PROXY_PORT}"])
