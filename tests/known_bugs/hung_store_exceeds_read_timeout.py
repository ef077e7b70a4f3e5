#!/usr/bin/env python3
"""The object store stops responding. The first HTTP read of evicted records fails after 10 s, as
documented, but its immediate retry takes 15 s. It needs MinIO.

--control: the store responds with 503 instead of not responding.
"""

import signal
import time

from known_support import create_random_value, run_scenario, wait_until
from support.object_store import BUCKET, Fault, FaultProxy, find_minio, run_minio

MAX_DURATION_S = 10
TOLERANCE_S = 2


def run_test(cluster, is_control):
    store = cluster.cleanup.enter_context(run_minio(find_minio(), cluster.directory))
    proxy = FaultProxy(store)
    variables = proxy.create_environment()
    cluster.environment = {k: v for k, v in variables.items() if not k.startswith("FORKLOG_")}
    cluster.settings += [f"object_store_url=s3://{BUCKET}/production"]
    cluster.start().create_topic("shipments", 1, "local.retention.ms=1000")
    for _ in range(60):
        cluster.append_records("shipments", 0, [create_random_value(30_000)])

    def sum_metric(name):
        text = "".join(cluster.send_http(i, "GET", "/metrics")[1] for i in cluster.node_ids)
        return sum(float(line.split()[1]) for line in text.splitlines() if line.startswith(name))

    wait_until(lambda: sum_metric("forklog_object_stored_bytes"), 60, "a chunk is uploaded")
    time.sleep(5)
    wait_until(lambda: not sum_metric("forklog_object_local_copy_bytes"), 60, "it is evicted")
    time.sleep(5)
    # The restart empties the caches.
    for node_id in cluster.node_ids:
        cluster.stop_node(node_id, signal.SIGTERM)
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    cluster.wait_until_ready()
    time.sleep(3)
    proxy.faults, proxy.delay_s = ([Fault.THROTTLING], 0) if is_control else ([None], 60)
    path, durations_s = "/v1/topics/shipments/partitions/0/records?limit=1", []
    for _ in range(3):
        start_time = time.monotonic()
        status, _ = cluster.send_http(1, "GET", path, timeout_s=40)
        assert status == 503, f"the read of evicted records has the status {status}"
        durations_s.append(round(time.monotonic() - start_time, 1))
    return max(durations_s) > MAX_DURATION_S + TOLERANCE_S, f"the reads took {durations_s} s"


run_scenario(run_test, is_started=False, settings=["segment_size_kb=64"])
