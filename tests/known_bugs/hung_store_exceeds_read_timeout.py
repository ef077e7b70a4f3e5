#!/usr/bin/env python3
"""The object store stops responding. The first HTTP read of evicted records fails after 10 s, as
documented, but its immediate retry takes 15 s. It needs MinIO.

--control: the store responds with 503 instead of not responding.
"""

import time

from support.cluster import Cluster
from support.http import create_random_value
from support.object_store import BUCKET, Fault, FaultProxy, S3Server, find_minio, run_minio
from support.scenario import Verdict, run_scenario
from support.usage import sum_metric
from support.waiting import wait_until

MAX_DURATION_S = 10
TOLERANCE_S = 2


def run_test(cluster: Cluster, is_control: bool, store: S3Server) -> Verdict:
    proxy = FaultProxy(store)
    for node in cluster.nodes.values():
        node.environment = proxy.create_environment()
    cluster.update_settings(object_store_url=f"s3://{BUCKET}/production")
    cluster.initialize()
    cluster.create_topic("shipments", 1, "local.retention.ms=1000")
    for _ in range(60):
        cluster.open_failover_http().append_values("shipments", [create_random_value(30_000)])

    wait_until(lambda: sum_metric(cluster.nodes, "object_stored_bytes"), "an upload", 60)
    time.sleep(5)
    wait_until(lambda: not sum_metric(cluster.nodes, "object_local_copy_bytes"), "the eviction", 60)
    time.sleep(5)
    # The restart empties the caches.
    cluster.stop_nodes(cluster.nodes)
    cluster.restart_nodes(cluster.nodes)
    time.sleep(3)
    proxy.faults, proxy.delay_s = ([Fault.THROTTLING], 0) if is_control else ([None], 60)
    path, durations_s = "/v1/topics/shipments/partitions/0/records?limit=1", []
    for _ in range(3):
        start_time = time.monotonic()
        status = cluster.open_http(1, 40).send_request("GET", path).status
        assert status == 503, f"the read of evicted records has the status {status}"
        durations_s.append(round(time.monotonic() - start_time, 1))
    return max(durations_s) > MAX_DURATION_S + TOLERANCE_S, f"the reads took {durations_s} s"


def run_with_minio(cluster: Cluster, is_control: bool) -> Verdict:
    with run_minio(find_minio(), cluster.directory) as store:
        return run_test(cluster, is_control, store)


run_scenario(run_with_minio, is_started=False, segment_size_kb=64)
