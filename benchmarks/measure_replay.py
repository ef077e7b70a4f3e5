"""Measures replay on a local cluster: one kcat reader, and many readers that discard responses.

    PYTHONPATH=tests python benchmarks/measure_replay.py [--replay-nodes 1] [BINARY ...]

With several binaries, the serving nodes are restarted with each of them in turn.
"""

import argparse
import contextlib
import mmap
import multiprocessing
import os
import random
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from support.clients import ConfluentClient
from support.cluster import Cluster, Node, get_binary, run_cluster
from support.raw import Connection, RawClient, build_batch, build_produce

VALUE_BYTES = 1000
FETCH_BYTES = 1 << 20
READER_COUNT = 16
# Forks are paced for this long after the last append to a topic.
PACING_S = 6


class Topic(NamedTuple):
    name: str
    partition_count: int
    batch_record_count: int
    record_count: int


SINGLE_TOPICS = [
    Topic("one-100k", 1, 100, 300_000),
    Topic("one-1k", 1, 1, 200_000),
    Topic("wide-1k", 2000, 1, 300_000),
]
ROOFLINE_TOPICS = [
    Topic("many-100k", READER_COUNT, 100, 640_000),
    Topic("many-1k", READER_COUNT, 1, 480_000),
]


def fill_topic(cluster: Cluster, topic: Topic) -> None:
    client = ConfluentClient(cluster.storage_bootstrap_servers)
    client.create_topic(topic.name, topic.partition_count)
    values = [random.randbytes(VALUE_BYTES)] * topic.batch_record_count
    timestamps = [int(time.time() * 1000)] * len(values)
    with contextlib.closing(RawClient(cluster)) as raw:
        raw.find_leader(topic.name)
        producer_id, partitions = raw.allocate_producer_id(), defaultdict(list)
    metadata = client.admin.list_topics(topic.name).topics[topic.name]
    for partition in metadata.partitions.values():
        partitions[cluster.storage_nodes[partition.leader].kafka_address].append(partition.id)
    connections = {address: Connection(address) for address in partitions}
    window = max(1, 200 // (len(values) * topic.partition_count))
    sequences = range(0, topic.record_count // topic.partition_count, len(values))
    for start in range(0, len(sequences), window):
        batches = [
            build_batch(values, producer_id, sequence, timestamps=timestamps)
            for sequence in sequences[start : start + window]
        ]
        for address, connection in connections.items():
            requests = [build_produce(topic.name, batch) for batch in batches]
            for data in (request.topic_data[0].partition_data for request in requests):
                item = data.pop()
                data += [type(item)(index=p, records=item.records) for p in partitions[address]]
            connection.send_requests(*requests)
        for connection in list(connections.values()) * len(batches):
            results = connection.receive_response().responses[0].partition_responses
            assert not any(result.error_code for result in results), results[0]
    for connection in connections.values():
        connection.close()
    client.create_fork(f"{topic.name}-fork", topic.name)


def measure_kcat(servers: str, name: str, record_count: int) -> float:
    """Returns MB/s, from a tenth of the records on, which leaves out the client's start."""
    command = [
        "kcat",
        "-C",
        "-q",
        "-b",
        servers,
        "-t",
        name,
        "-c",
        str(record_count),
        "-f",
        "." * 8,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.read(record_count // 10 * 8)
        start_time, timed_count = time.monotonic(), record_count * 89 // 100
        assert len(process.stdout.read(timed_count * 8)) == timed_count * 8
        duration = time.monotonic() - start_time
        process.stdout.read()
    return timed_count * VALUE_BYTES / duration / 1e6


def discard_partition(address: str, topic: Topic, partition: int, seconds: float) -> int:
    """Reads a partition of equal batches in a loop with Fetch v4, and returns the bytes."""
    host, port = address.split(":")
    name, buffer = f"{topic.name}-fork".encode(), bytearray(2 * FETCH_BYTES)
    prefix = struct.pack(">hhihiiiibih", 1, 4, 0, -1, -1, 500, 1, FETCH_BYTES, 0, 1, len(name))
    records_start = 48 + len(name)
    offset, byte_count, deadline = 0, 0, time.monotonic() + seconds
    with socket.create_connection((host, int(port))) as connection:
        while time.monotonic() < deadline:
            request = prefix + name + struct.pack(">iiqi", 1, partition, offset, FETCH_BYTES)
            connection.sendall(struct.pack(">i", len(request)) + request)
            (length,) = struct.unpack(">i", connection.recv(4, socket.MSG_WAITALL))
            connection.recv_into(buffer, length, socket.MSG_WAITALL)
            if length > records_start:
                base_offset, batch_length = struct.unpack_from(">qi", buffer, records_start)
                assert base_offset == offset
                offset += (length - records_start) // (batch_length + 12) * topic.batch_record_count
                offset %= topic.record_count // topic.partition_count
                byte_count += length - records_start
    return byte_count


def read_files_directly(paths: list[Path], seconds: float) -> int:
    """Returns the bytes of direct reads of FETCH_BYTES."""
    buffer, byte_count, deadline = mmap.mmap(-1, FETCH_BYTES), 0, time.monotonic() + seconds
    while time.monotonic() < deadline:
        descriptor = os.open(random.choice(paths), os.O_RDONLY | os.O_DIRECT)
        while time.monotonic() < deadline and (length := os.readv(descriptor, [buffer])):
            byte_count += length
        os.close(descriptor)
    return byte_count


def read_usage(node: Node) -> tuple[float, int]:
    """Returns the CPU seconds and the bytes read from the disk."""
    fields = Path(f"/proc/{node.pid}/stat").read_text().split()
    read_bytes = int(Path(f"/proc/{node.pid}/io").read_text().split()[9])
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), read_bytes


def measure_roofline(cluster: Cluster, seconds: float) -> dict[str, float]:
    node, figures = cluster.get_node(), {}
    with multiprocessing.get_context("spawn").Pool(READER_COUNT) as pool:
        pool.map(time.sleep, [1] * READER_COUNT)
        paths = list(Path(node.data_dir).glob("chunk-cache/*.data"))
        byte_count = sum(pool.starmap(read_files_directly, [(paths, 1)] * READER_COUNT))
        figures["direct reads, MB/s"] = byte_count / 1e6
        for topic in ROOFLINE_TOPICS:
            tasks = [(node.kafka_address, topic, index, seconds) for index in range(READER_COUNT)]
            before = read_usage(node)
            byte_count = sum(pool.starmap(discard_partition, tasks))
            after = read_usage(node)
            figures[f"{topic.name}, MB/s"] = byte_count / seconds / 1e6
            figures[f"{topic.name}, MB/s from disk"] = (after[1] - before[1]) / seconds / 1e6
            figures[f"{topic.name}, MB/s a core"] = byte_count / (after[0] - before[0]) / 1e6
    return figures


def measure_tcp_stream() -> float:
    buffer = bytearray(200_000_000)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        start_time = time.monotonic()
        threading.Thread(target=sender.sendall, args=[buffer]).start()
        byte_count = receiver.recv_into(buffer, 0, socket.MSG_WAITALL)
        return byte_count / (time.monotonic() - start_time) / 1e6


def measure_single_readers(cluster: Cluster) -> dict[str, float]:
    figures = {"TCP stream, MB/s": measure_tcp_stream()}
    for name, _, _, count in SINGLE_TOPICS:
        figures[f"{name} topic, MB/s"] = measure_kcat(
            cluster.storage_bootstrap_servers, name, count
        )
        figures[f"{name} fork, MB/s"] = measure_kcat(
            cluster.bootstrap_servers, f"{name}-fork", count
        )
    return figures


def restart_with_binary(cluster: Cluster, binary: Path, topic: Topic) -> None:
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes.values():
        node.command[0] = str(binary)
    cluster.restart_nodes(cluster.nodes)
    with contextlib.closing(RawClient(cluster)) as raw:
        raw.find_leader(f"{topic.name}-fork")
    time.sleep(1 if cluster.replay_nodes else PACING_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", type=Path)
    parser.add_argument("--replay-nodes", type=int, default=1, choices=[0, 1])
    parser.add_argument("--only", default="single,roofline")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--set", action="append", default=["memory_limit_mb=256"])
    parser.add_argument("--qdisc", help='needs root; "tbf rate 1800mbit burst 128k limit 8m"')
    arguments = parser.parse_args()
    if arguments.qdisc:
        if "IS_OWN_NETWORK" not in os.environ:
            command = ["unshare", "--net", sys.executable, *sys.argv]
            os.execvpe("unshare", command, os.environ | {"IS_OWN_NETWORK": "1"})
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
    binaries = [path.resolve() for path in arguments.binaries] or [get_binary()]
    has_single = "single" in arguments.only
    has_roofline = "roofline" in arguments.only and arguments.replay_nodes > 0
    topics = SINGLE_TOPICS * has_single + ROOFLINE_TOPICS * has_roofline
    results: dict[tuple[str, str], list[float]] = defaultdict(list)
    with (
        tempfile.TemporaryDirectory(prefix="measure-replay-") as directory,
        run_cluster(
            Path(directory), arguments.set, False, binaries[0], arguments.replay_nodes
        ) as cluster,
    ):
        for topic in topics:
            fill_topic(cluster, topic)
        time.sleep(PACING_S)
        if arguments.qdisc:
            subprocess.check_call(f"tc qdisc add dev lo root {arguments.qdisc}".split())
        for binary in binaries * arguments.rounds:
            if len(binaries) > 1:
                restart_with_binary(cluster, binary, topics[0])
            figures = measure_single_readers(cluster) if has_single else {}
            figures |= measure_roofline(cluster, arguments.seconds) if has_roofline else {}
            for label, value in figures.items():
                results[label, binary.name].append(value)
    labels = list(dict.fromkeys(label for label, _ in results))
    print("binary", *labels, sep=" | ")
    for binary in binaries:
        cells = (" ".join(f"{rate:.0f}" for rate in results[key, binary.name]) for key in labels)
        print(binary.name, *cells, sep=" | ")


if __name__ == "__main__":
    main()
