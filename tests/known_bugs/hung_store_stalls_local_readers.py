#!/usr/bin/env python3
"""S3 stops answering. A few consumers that ask for evicted records each reserve up to 16 MiB of the
node's memory for production responses, and hold it until the store's timeout. Other consumers, of
another topic whose records are all on the node's disk, wait for that memory.

--control: the store hangs as well, but nobody asks for evicted records.
"""

import signal
import time

import confluent_kafka

from store_harness import (
    BUCKET,
    IS_CONTROL,
    MINIO_PORT,
    Cluster,
    HttpProxy,
    Minio,
    log_message,
    produce_records,
    run_scenario,
    wait_until,
)

LATE_CONSUMER_COUNT = 12
DURATION_S = 45


def create_consumer(cluster, topic):
    consumer = confluent_kafka.Consumer(
        {"bootstrap.servers": cluster.get_bootstrap_servers(), "group.id": topic, "log_level": 0}
    )
    consumer.assign([confluent_kafka.TopicPartition(topic, 0, 0)])
    return consumer


def measure_read(cluster, record_count):
    """Returns the seconds that a new consumer takes for the local topic, up to DURATION_S."""
    consumer, start_time, count = create_consumer(cluster, "local"), time.monotonic(), 0
    while count < record_count and time.monotonic() - start_time < DURATION_S:
        count += sum(not message.error() for message in consumer.consume(1000, 0.05))
    duration_s = time.monotonic() - start_time
    consumer.close()
    return duration_s, count


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    proxy = HttpProxy(MINIO_PORT + 1)
    settings = {
        "object_store_url": f"s3://{BUCKET}/production",
        "initial_shard_count": 1,
        "memory_limit_mb": 1024,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    for node in cluster.nodes.values():
        node.endpoint_port = MINIO_PORT + 1
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("local", 1, local_retention_ms=-1)
    cluster.create_topic("evicted", 1, local_retention_ms=0)
    producer = cluster.create_producer()
    produce_records(producer, "local", [0], 6000, {}, value_length=10_000)
    produce_records(producer, "evicted", [0], 10000, {}, value_length=10_000)
    nodes = cluster.nodes.values()
    time.sleep(3)
    wait_until(
        lambda: not any(node.get_metric("object_pending_bytes") for node in nodes), "uploads"
    )
    time.sleep(4)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(is_new=False)
    cluster.wait_until_healthy()
    time.sleep(4)

    proxy.delay_s = 3600
    before_s, _ = measure_read(cluster, 6000)
    log_message(f"the store hangs; 60 MB of the local topic took {before_s:.1f} s")
    late_consumers = [
        create_consumer(cluster, "evicted") for _ in range(0 if IS_CONTROL else LATE_CONSUMER_COUNT)
    ]
    time.sleep(2)
    results, start_time = [], time.monotonic()
    while time.monotonic() - start_time < 20:
        results.append(measure_read(cluster, 6000))
    log_message("seconds and records of each read:", [(round(s, 1), n) for s, n in results][:20])
    longest_s = max(results)[0]
    summary = (
        f"60 MB of local records took up to {longest_s:.1f} s beside {len(late_consumers)} "
        "consumers "
        f"of an evicted topic, and {before_s:.1f} s without them"
    )
    return longest_s > max(6, 5 * before_s), summary


run_scenario(run_test)
