#!/usr/bin/env python3
"""A checkpoint file that is deleted on one running node is never repaired.

The checkpointer retries `NotFound` for ever, the write cache fills, and the node then refuses
all appends to the shards that it leads, without handing them over. With `--control`, nothing is
deleted.
"""

import time

from core_harness import IS_CONTROL, HarnessError, create_cluster, log, run_main

PARTITIONS = list(range(48))
RECORD_BYTES = 10_000


def main():
    with create_cluster({"memory_limit_mb": 256}) as cluster:
        cluster.start()
        cluster.create_topic("busy", 1)
        cluster.create_topic("events", len(PARTITIONS))
        time.sleep(5)
        cluster.produce_records("busy", [0], 4000, RECORD_BYTES, rate_mb=30)
        time.sleep(2)
        leader_id = cluster.get_leaders("busy")[0]
        follower = next(node for node in cluster.nodes.values() if node.node_id != leader_id)
        paths = list((follower.data_dir / "shards" / "checkpoints").iterdir())
        if len(paths) != 1:
            raise HarnessError(f"expected the checkpoint of one shard, found {paths}")
        if not IS_CONTROL:
            paths[0].unlink()
            log(f"deleted {paths[0].relative_to(cluster.directory)}, of a follower")
        counts = cluster.produce_records("busy", [0], 20_000, RECORD_BYTES, rate_mb=30)
        log(f"topic busy: {counts[0]} of 20000 records acknowledged; no load for 30 s")
        time.sleep(30)
        failed = cluster.probe_partitions("events", PARTITIONS, 20)
        leaders = cluster.get_leaders("events")
        log(cluster.run_command("cluster", "status").stdout)
        lines = follower.find_log_lines("checkpoint I/O failed")
        log(f"{len(lines)} checkpoint errors; the last: {lines[-1:]}")
        return bool(failed), (
            f"in an idle cluster, {len(failed)} of {len(PARTITIONS)} partitions of another topic "
            f"acknowledge no record in 20 s (leaders: {sorted({leaders[p] for p in failed})}); "
            f"the file exists: {paths[0].exists()}"
        )


run_main(main)
