"""Measures replay on a local cluster: one kcat reader, and many readers that discard responses.

    PYTHONPATH=tests python benchmarks/measure_replay.py [--replay-nodes 1] [BINARY ...]

The nodes are restarted with each binary in turn, and with an empty cache. The first one writes the
data, and $FORKLOG_BINARY generates it.
"""

import argparse
import contextlib
import itertools
import mmap
import multiprocessing
import os
import random
import shutil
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

import confluent_kafka

from support.clients import ConfluentClient
from support.cluster import Cluster, Node, get_binary, run_cluster
from support.object_store import BUCKET, FaultProxy, find_minio, run_minio
from support.raw import Connection, RawClient, build_batch, build_produce
from support.usage import wait_until_evicted

# The mean of a key and its value.
VALUE_BYTES = 1000
SAMPLE_COUNT = 20_000
HUGE_PAGE_BYTES = 2 << 20
FETCH_BYTES = 1 << 20
READER_COUNT = 16
BATCH_HEADER = struct.Struct(">qi11xi")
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
    Topic("many-1k", READER_COUNT, 1, 960_000),
]


def generate_values(cluster: Cluster, binary: Path, content: str) -> list[bytes]:
    """Returns distinct records of `forklog bench`, each as its key and then its value."""
    servers = cluster.storage_bootstrap_servers
    options = (
        f"--bootstrap-server {servers} --record-content {content} --history-at 1700000000000 "
        f"--history-mb {SAMPLE_COUNT * VALUE_BYTES // 10**6} --history-batch-kb 64 --partitions 1 "
        "--partitions-per-group 1 --agents 0 --idle-forks 0 --warmup-s 0 --phase-s 1"
    )
    subprocess.run([binary, "bench", *options.split()], check=True, capture_output=True)
    config = {"bootstrap.servers": servers, "group.id": "unused"}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.assign([confluent_kafka.TopicPartition("bench-1700000000000", 0, 0)])
        messages = consumer.consume(SAMPLE_COUNT)
        return [(message.key() or b"") + (message.value() or b"") for message in messages]


def fill_topic(cluster: Cluster, topic: Topic, values: list[bytes], codec: str | None) -> None:
    client = ConfluentClient(cluster.storage_bootstrap_servers)
    client.create_topic(
        topic.name, topic.partition_count, {"compression.type": codec} if codec else {}
    )
    batch_length, start_time_ms = topic.batch_record_count, int(time.time() * 1000) - 3_600_000
    with contextlib.closing(RawClient(cluster)) as raw:
        raw.find_leader(topic.name)
        producer_id, partitions = raw.allocate_producer_id(), defaultdict(list)
    metadata = client.admin.list_topics(topic.name).topics[topic.name]
    for partition in metadata.partitions.values():
        partitions[cluster.storage_nodes[partition.leader].kafka_address].append(partition.id)
    connections = {address: Connection(address) for address in partitions}
    window = max(1, 200 // (batch_length * topic.partition_count))
    sequences = range(0, topic.record_count // topic.partition_count, batch_length)
    for start in range(0, len(sequences), window):
        batches = [
            build_batch(
                [values[(sequence + index) % len(values)] for index in range(batch_length)],
                producer_id,
                sequence,
                timestamps=itertools.count(start_time_ms + sequence),
            )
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


def discard_partition(
    address: str, topic: Topic, partition: int, seconds: float | None
) -> tuple[int, int]:
    """Reads a partition with Fetch v4, once or for `seconds`, and returns the bytes and records."""
    host, port = address.split(":")
    name, buffer = f"{topic.name}-fork".encode(), bytearray(2 * FETCH_BYTES)
    prefix = struct.pack(">hhihiiiibih", 1, 4, 0, -1, -1, 500, 1, FETCH_BYTES, 0, 1, len(name))
    records_start = 48 + len(name)
    end_offset, deadline = (
        topic.record_count // topic.partition_count,
        time.monotonic() + (seconds or 0),
    )
    byte_count, record_count = 0, 0
    with socket.create_connection((host, int(port))) as connection:
        while time.monotonic() < deadline if seconds else record_count < end_offset:
            offset = record_count % end_offset
            request = prefix + name + struct.pack(">iiqi", 1, partition, offset, FETCH_BYTES)
            connection.sendall(struct.pack(">i", len(request)) + request)
            (length,) = struct.unpack(">i", connection.recv(4, socket.MSG_WAITALL))
            connection.recv_into(buffer, length, socket.MSG_WAITALL)
            position = records_start
            while position < length:
                base_offset, batch_length, last_delta = BATCH_HEADER.unpack_from(buffer, position)
                assert base_offset == record_count % end_offset
                position += batch_length + 12
                record_count += last_delta + 1
            byte_count += length - records_start
    return byte_count, record_count


def read_files_directly(paths: list[Path], seconds: float) -> int:
    """Returns the bytes of direct reads of FETCH_BYTES into a huge page."""
    page = mmap.mmap(-1, HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    page.madvise(mmap.MADV_HUGEPAGE)
    buffer, byte_count, deadline = memoryview(page)[:FETCH_BYTES], 0, time.monotonic() + seconds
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


def measure_roofline(cluster: Cluster, topics: list[Topic], seconds: float) -> dict[str, float]:
    node, figures = cluster.get_node(), {}
    with multiprocessing.get_context("spawn").Pool(READER_COUNT) as pool:
        for topic in topics:
            tasks = [(node.kafka_address, topic, index) for index in range(READER_COUNT)]
            for label, duration in [(f"{topic.name}, first pass", None), (topic.name, seconds)]:
                before, start_time = read_usage(node), time.monotonic()
                counts = pool.starmap(discard_partition, [(*task, duration) for task in tasks], 1)
                after, elapsed_s = read_usage(node), time.monotonic() - start_time
                byte_count, record_count = map(sum, zip(*counts, strict=True))
                cpu_s = after[0] - before[0]
                figures[f"{label}, thousand records/s a core"] = record_count / cpu_s / 1e3
                time.sleep(0.5)
            figures[f"{topic.name}, MB/s a core"] = byte_count / cpu_s / 1e6
            figures[f"{topic.name}, MB/s"] = byte_count / elapsed_s / 1e6
            figures[f"{topic.name}, MB/s from disk"] = (after[1] - before[1]) / elapsed_s / 1e6
            figures[f"{topic.name}, bytes a record"] = byte_count / record_count
        pattern = "chunk-cache/*.data" if cluster.replay_nodes else "segments/*/*.segment"
        paths = list(Path(node.data_dir).glob(pattern))
        byte_count = sum(pool.starmap(read_files_directly, [(paths, 1)] * READER_COUNT, 1))
        figures["direct reads, MB/s"] = byte_count / 1e6
        figures["files, MB"] = sum(path.stat().st_size for path in paths) / 1e6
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


def measure_single_readers(cluster: Cluster, topics: list[Topic]) -> dict[str, float]:
    figures = {"TCP stream, MB/s": measure_tcp_stream()}
    for name, _, _, count in topics:
        # The first pass fills the cache.
        measure_kcat(cluster.bootstrap_servers, f"{name}-fork", count)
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
        shutil.rmtree(Path(node.data_dir) / "chunk-cache", ignore_errors=True)
    cluster.restart_nodes(cluster.nodes)
    with contextlib.closing(RawClient(cluster)) as raw:
        raw.find_leader(f"{topic.name}-fork")
    time.sleep(1 if cluster.replay_nodes else PACING_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", type=Path)
    parser.add_argument("--replay-nodes", type=int, default=1, choices=[0, 1])
    parser.add_argument("--nodes", type=int, default=1, help="storage nodes")
    names = [topic.name for topic in SINGLE_TOPICS + ROOFLINE_TOPICS]
    parser.add_argument("--topics", nargs="+", default=["one-1k", "many-1k"], choices=names)
    parser.add_argument("--content", default="shipment", choices=["shipment", "text"])
    parser.add_argument("--compression", help="the topics' compression.type")
    parser.add_argument("--cache-mb", type=int, help="the replay node's disk_limit_mb")
    parser.add_argument("--store-delay-ms", type=float, help="keeps the history only in MinIO")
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
    single_topics = [topic for topic in SINGLE_TOPICS if topic.name in arguments.topics]
    roofline_topics = [topic for topic in ROOFLINE_TOPICS if topic.name in arguments.topics]
    topics = single_topics + roofline_topics
    results: dict[tuple[str, str], list[float]] = defaultdict(list)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="measure-replay-")))
        proxy = None
        if arguments.store_delay_ms is not None:
            store = stack.enter_context(run_minio(find_minio() or "minio", directory))
            proxy = stack.enter_context(FaultProxy(store))
            os.environ.update(proxy.create_environment())
            arguments.set += [f"object_store_url=s3://{BUCKET}/replay", "local_retention_ms=0"]
        node_counts = arguments.replay_nodes, arguments.nodes
        cluster = stack.enter_context(
            run_cluster(directory, arguments.set, False, binaries[0], *node_counts)
        )
        for node in cluster.replay_nodes.values() if arguments.cache_mb else []:
            node.command.append(f"--set=disk_limit_mb={arguments.cache_mb}")
        values = generate_values(cluster, get_binary(), arguments.content)
        for topic in topics:
            fill_topic(cluster, topic, values, arguments.compression)
        if proxy:
            wait_until_evicted(cluster)
            proxy.delay_s = arguments.store_delay_ms / 1000
            print("objects, MB:", sum(proxy.store.list_objects("replay").values()) / 1e6)
            print("store:", cluster.get_status()["object_store"])
        if arguments.qdisc:
            subprocess.check_call(f"tc qdisc add dev lo root {arguments.qdisc}".split())
        for binary in binaries * arguments.rounds:
            restart_with_binary(cluster, binary, topics[0])
            figures = measure_single_readers(cluster, single_topics)
            figures |= measure_roofline(cluster, roofline_topics, arguments.seconds)
            for label, value in figures.items():
                results[label, binary.name].append(value)
    labels = list(dict.fromkeys(label for label, _ in results))
    print("figure", *(binary.name for binary in binaries), sep=" | ")
    for label in labels:
        rows = (results[label, binary.name] for binary in binaries)
        print(label, *(" ".join(f"{value:.0f}" for value in row) for row in rows), sep=" | ")


if __name__ == "__main__":
    main()
