#!/usr/bin/env python3
"""A node that cannot write one shard's segments keeps its leaderships and refuses all appends.

The shard's directory under `segments/` is deleted on one running node. The node never creates it
again, so neither repair nor a checkpoint succeeds. With `--control`, only the files in it are
deleted.
With `--read-only`, which needs root, the directory is instead mounted read-only with its files
intact.
"""

import shutil
import subprocess
import sys
import time

from core_harness import IS_CONTROL, HarnessError, create_cluster, log, run_main

PARTITIONS = list(range(48))
RECORD_BYTES, RECORD_COUNT = 10_000, 20_000


def main():
    with create_cluster({"memory_limit_mb": 256}) as cluster:
        cluster.start()
        cluster.create_topic("busy", 1)
        cluster.create_topic("events", len(PARTITIONS))
        time.sleep(5)
        counts = cluster.produce_records("busy", [0], RECORD_COUNT, RECORD_BYTES, rate_mb=30)
        time.sleep(2)
        leader = cluster.nodes[cluster.get_leaders("busy")[0]]
        paths = [path for path in (leader.data_dir / "segments").iterdir() if path.name.isdigit()]
        if len(paths) != 1 or counts[0] != RECORD_COUNT:
            raise HarnessError(f"segment directories: {paths}; acknowledged: {counts}")
        if IS_CONTROL:
            for path in paths[0].iterdir():
                path.unlink()
        elif "--read-only" in sys.argv:
            subprocess.run(["mount", "--bind", "-o", "ro", paths[0], paths[0]], check=True)
            cluster.cleanups.callback(subprocess.run, ["umount", paths[0]])
        else:
            shutil.rmtree(paths[0])
        log(f"injected the fault in {paths[0].relative_to(cluster.directory)}, on the leader")
        read_count = cluster.count_readable_records("busy", counts, 30)[0]
        log(f"read {read_count} of {RECORD_COUNT} acknowledged records")
        counts = cluster.produce_records("busy", [0], RECORD_COUNT, RECORD_BYTES, rate_mb=30)
        log(f"topic busy: {counts[0]} of {RECORD_COUNT} further records acknowledged")
        time.sleep(10)
        failed = cluster.probe_partitions("events", PARTITIONS, 20)
        log(cluster.run_command("cluster", "status").stdout)
        log(leader.find_log_lines("cannot write a segment")[-1:])
        return bool(failed) or read_count < RECORD_COUNT, (
            f"{read_count} of {RECORD_COUNT} records are readable; {len(failed)} of "
            f"{len(PARTITIONS)} partitions of another topic acknowledge no record in 20 s"
        )


run_main(main)
