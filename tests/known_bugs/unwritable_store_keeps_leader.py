#!/usr/bin/env python3
"""The store refuses every PUT of a shard's leader alone. It keeps leading, so no manifest is
written, although both followers could write one. It needs MinIO.

--control: the store refuses those of a follower.
"""

import time

from support.cluster import Cluster
from support.http import create_random_value
from support.object_store import BUCKET, Fault, FaultProxy, S3Server, find_minio, run_minio
from support.raw import (
    RawClient,
)
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

OBSERVATION_S = 45


class WriteRefusingProxy(FaultProxy):
    refuses_writes = False

    def choose_fault(self, method: str) -> Fault | None:
        return Fault.EXPIRED_TOKEN if self.refuses_writes and method == "PUT" else None


def run_test(cluster: Cluster, is_control: bool, store: S3Server) -> Verdict:
    raw = RawClient(cluster)
    proxies = {node_id: WriteRefusingProxy(store) for node_id in cluster.nodes}
    cluster.update_settings(object_store_url=f"s3://{BUCKET}/production")
    for node_id, proxy in proxies.items():
        cluster.nodes[node_id].environment = proxy.create_environment()
    cluster.initialize()
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 1, "local.retention.ms=0")

    def append_and_list_objects() -> dict[str, int]:
        cluster.open_failover_http().append_values("orders", [create_random_value(100_000)])
        return store.list_objects("production")

    wait_until(append_and_list_objects, "an upload", 60)
    leader_id = raw.find_leader("orders")
    proxies[leader_id % 3 + 1 if is_control else leader_id].refuses_writes = True
    chunk_keys, deadline = set(), time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        for key in append_and_list_objects().keys() - chunk_keys:
            if store.send_request("GET", f"/{BUCKET}/{key}").startswith(b"FLOGMNFT"):
                return False, f"a manifest exists, beside {len(chunk_keys)} other objects"
            chunk_keys.add(key)
        time.sleep(0.2)
    has_same_leader = raw.find_leader("orders") == leader_id
    return (
        has_same_leader,
        f"none of {len(chunk_keys)} objects is a manifest after {OBSERVATION_S} s",
    )


def run_with_minio(cluster: Cluster, is_control: bool) -> Verdict:
    with run_minio(find_minio(), cluster.directory) as store:
        return run_test(cluster, is_control, store)


run_scenario(
    run_with_minio,
    is_started=False,
    initial_shard_count=1,
    segment_size_kb=64,
    object_manifest_chunks=8,
)
