#!/usr/bin/env python3
"""Each connection between nodes carries 40 Mbit/s. While a batch of 15 MB is replicated, small
appends to the other shards of its leader wait for it, if they follow one to its own shard on a
Kafka connection.

--control: the same bytes are sent as 30 records of 500 kB, one at a time.
"""

import os
import time

from confluent_kafka import KafkaError, Message, Producer

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.tcp_proxy import Hook, Link, Proxy

LINK_BYTES_PER_SECOND, LATENCY_LIMIT_S, PARTITION_COUNT = 5_000_000, 2, 48


def create_pacer() -> Hook:
    """The hook delays each chunk until the earlier ones have taken their transmission time."""
    next_time = 0.0

    def pace_chunk(chunk: bytes) -> bytes:
        nonlocal next_time
        time.sleep(max(0, next_time - time.monotonic()))
        next_time = max(next_time, time.monotonic() - 0.01) + len(chunk) / LINK_BYTES_PER_SECOND
        return chunk

    return pace_chunk


class PacedProxy(Proxy):
    def serve_link(self, link: Link) -> None:
        self.forward_messages(link, create_pacer(), create_pacer())


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    record_count, record_bytes = (30, 500_000) if is_control else (1, 15_000_000)
    proxy = PacedProxy()
    cluster.set_initial_nodes(
        {key: proxy.add_listener(node.peer_address) for key, node in cluster.nodes.items()}
    )
    cluster.initialize()
    cluster.wait_until_healthy()
    cluster.create_topic("large", 1)
    cluster.create_topic("other", PARTITION_COUNT)
    time.sleep(8)
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    large_producer = Producer(config | {"message.max.bytes": 16_000_000})
    small_producer, latencies = Producer(config), {}

    def append_small_records() -> None:
        def record_latency(error: KafkaError | None, message: Message) -> None:
            assert error is None, error
            partition = message.partition()
            latencies[partition] = max(latencies.get(partition, 0), message.latency())

        for partition in range(PARTITION_COUNT):
            small_producer.produce("other", b"x", None, partition, record_latency)
        assert small_producer.flush(30) == 0, "small records are undelivered"

    small_producer.produce("large", b"x")
    append_small_records()
    latencies = dict.fromkeys(latencies, 0)
    for _ in range(record_count):
        large_producer.produce("large", os.urandom(record_bytes))
        while large_producer.flush(0.05):
            # The other requests follow once this one waits for the large batch.
            small_producer.produce("large", b"x")
            if small_producer.flush(0.3) or is_control:
                append_small_records()
    delayed_count = sum(latency > LATENCY_LIMIT_S for latency in latencies.values())
    # The large batch's own shard has at most a sixth of the partitions.
    return delayed_count > PARTITION_COUNT // 6, (
        f"appends to {delayed_count} of {PARTITION_COUNT} partitions took over "
        f"{LATENCY_LIMIT_S} s, and up to {max(latencies.values()):.1f} s"
    )


# With aliases, the number of connections to a leader would vary between runs.
run_scenario(
    run_test,
    is_started=False,
    memory_limit_mb=1024,
    initial_shard_count=None,
    max_broker_ids_per_node=1,
)
