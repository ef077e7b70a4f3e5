#!/usr/bin/env python3
"""A cluster of six nodes was restored from file copies. Later, nodes 1 to 3 get empty disks, so
shard 0 has no replica left. `cluster recover` continues it at a lower term than it had, so nodes 4
to 6 never accept its leader.

--control: the cluster is only restarted, not restored.
"""

import shutil
import subprocess
import time

from operator_support import (
    IS_CONTROL,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)

SHARD_COUNT = 12


def restart_cluster(nodes, is_restore):
    for node in nodes:
        node.stop()
    for node in nodes:
        if is_restore:
            backup_directory = node.data_dir.rename(f"{node.data_dir}.backup")
            subprocess.run(["cp", "-a", backup_directory, node.data_dir], check=True)
            shutil.rmtree(backup_directory)
        node.start()
    wait_until_healthy(nodes)


def recover_after_restores(directory, restore_count):
    nodes = start_cluster(directory, 6, initial_shard_count=SHARD_COUNT)
    for index in range(restore_count):
        restart_cluster(nodes, is_restore=not IS_CONTROL)
        run_cli(nodes, "topic", "create", f"topic-{index}", "--partitions", SHARD_COUNT)
    run_cli(nodes, "topic", "create", "orders", "--partitions", SHARD_COUNT)
    for node in nodes[:3]:
        node.kill()
    for node in nodes[:3]:
        shutil.rmtree(node.data_dir)
        node.start()
    time.sleep(6)
    run_cli(nodes[:1], "cluster", "recover", "--accept-data-loss")
    wait_until(nodes[0].is_ready, "/readyz of node 1")
    return nodes


def check_term(directory):
    nodes = recover_after_restores(directory, 1)
    wait_until(nodes[3].is_ready, "/readyz of node 4", 30, is_required=False)
    status, text = nodes[3].send_http("/v1/topics/orders")
    return status != 200, f"after the recovery, node 4 answers {status}: {text[:70]}"


run_test(check_term)
