#!/usr/bin/env python3
"""The store refuses every PUT of a shard's leader alone. It keeps leading, so no manifest is
written, although both followers could write one. It needs MinIO.

--control: the store refuses those of a follower.
"""

import time

from known_support import create_random_value, run_scenario, wait_until
from support.object_store import BUCKET, Fault, FaultProxy, find_minio, run_minio

OBSERVATION_S = 45


class WriteRefusingProxy(FaultProxy):
    refuses_writes = False

    def choose_fault(self, method):
        return Fault.EXPIRED_TOKEN if self.refuses_writes and method == "PUT" else None


def run_test(cluster, is_control):
    store = cluster.cleanup.enter_context(run_minio(find_minio(), cluster.directory))
    proxies = {node_id: WriteRefusingProxy(store) for node_id in cluster.node_ids}
    cluster.settings.append(f"object_store_url=s3://{BUCKET}/production")
    for node_id, proxy in proxies.items():
        variables = proxy.create_environment()
        cluster.environment = {k: v for k, v in variables.items() if not k.startswith("FORKLOG_")}
        cluster.start_node(node_id)
    cluster.run_json("cluster", "init")
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 1, "local.retention.ms=0")

    def append_and_list_objects():
        cluster.append_records("orders", 0, [create_random_value(100_000)])
        return store.list_objects("production")

    wait_until(append_and_list_objects, 60, "a chunk is uploaded")
    leader_id = cluster.get_metadata("orders")["leaders"][0]
    proxies[leader_id % 3 + 1 if is_control else leader_id].refuses_writes = True
    chunk_keys, deadline = set(), time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        for key in append_and_list_objects().keys() - chunk_keys:
            if store.send_request("GET", f"/{BUCKET}/{key}").startswith(b"FLOGMNFT"):
                return False, f"a manifest exists, beside {len(chunk_keys)} other objects"
            chunk_keys.add(key)
        time.sleep(0.2)
    has_same_leader = cluster.get_metadata("orders")["leaders"][0] == leader_id
    return (
        has_same_leader,
        f"none of {len(chunk_keys)} objects is a manifest after {OBSERVATION_S} s",
    )


SETTINGS = ["initial_shard_count=1", "segment_size_kb=64", "object_manifest_chunks=8"]
run_scenario(run_test, is_started=False, settings=SETTINGS)
