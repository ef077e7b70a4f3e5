#!/usr/bin/env python3
"""A replay node that was paused during a restore does not exit, and briefly serves one topic's
records as another's.

The replay node is paused while the storage nodes are restored, and until the restored catalog
has as many entries as the abandoned one. It then passes the controller's check of its history.
Until the next change of the cluster map it keeps the abandoned one, in which `late` has the ID
that `salaries` has now. bob has no grant for `salaries`.

--control: the replay node is killed for the restore, and restarted with its cache.
"""

import shutil
import signal
import subprocess
import time

from leads_support import IS_CONTROL, DevCluster, log_message, run_scenario, wait_until

STORAGE_IDS, REPLAY_ID = (1, 2, 3), 4


def restart_storage_nodes(cluster, while_stopped):
    for node_id in STORAGE_IDS:
        cluster.send_signal(node_id, signal.SIGKILL)
    time.sleep(1)
    for node_id in STORAGE_IDS:
        data_directory = cluster.nodes[node_id]["data_dir"]
        while_stopped(data_directory, f"{data_directory}.backup")
    for node_id in STORAGE_IDS:
        cluster.restart_node(node_id)
    wait_until(lambda: all(is_ready(cluster, node_id) for node_id in STORAGE_IDS), "/readyz")


def is_ready(cluster, node_id):
    return cluster.call_http("GET", "/readyz", node_id=node_id)[0] == 200


def create_backup(data_directory, backup_directory):
    subprocess.run(["cp", "-a", data_directory, backup_directory], check=True)


def restore_backup(data_directory, backup_directory):
    shutil.rmtree(data_directory)
    subprocess.run(["cp", "-a", backup_directory, data_directory], check=True)


def append_value(cluster, name, value, token=None):
    wait_until(
        lambda: (
            cluster.append_values(name, [value], token=token, headers={"Idempotency-Key": value})[0]
            == 200
        ),
        "an append",
    )


def run_test(directory, cleanup):
    cluster = DevCluster(directory, cleanup, "initial_shard_count=1", replay_node_count=1)
    for name in ("shipments", "payroll"):
        cluster.run_command("topic", "create", name, "--partitions", 1)
        append_value(cluster, name, f"{name} record")
    alice = cluster.create_user("alice", "agent", "--read", "payroll")
    bob = cluster.create_user("bob", "agent", "--read", "shipments,late")
    restart_storage_nodes(cluster, create_backup)
    wait_until(lambda: is_ready(cluster, REPLAY_ID), "the replay node")

    cluster.run_command("topic", "create", "late", "--partitions", 1)
    append_value(cluster, "late", "abandoned record")
    carol = cluster.create_user("carol", "agent", "--read", "payroll")
    for index in range(10):
        cluster.run_command(
            "topic", "alter", "shipments", "--config", f"retention.ms={10**9 + index}"
        )
    log_message(
        "before the restore, bob reads", cluster.read_values("late", token=bob, node_id=REPLAY_ID)
    )

    cluster.send_signal(REPLAY_ID, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    restart_storage_nodes(cluster, restore_backup)
    cluster.run_command("topic", "create", "salaries", "--partitions", 1)
    append_value(cluster, "salaries", "salary record")
    for index in range(40):
        cluster.run_command("fork", "create", f"task-{index}", "--parent", "payroll", token=alice)
    cluster.restart_node(REPLAY_ID) if IS_CONTROL else cluster.send_signal(
        REPLAY_ID, signal.SIGCONT
    )
    start_time, served = time.monotonic(), {}
    while time.monotonic() < start_time + 8:
        for key, name, token in (
            ("bob reads late", "late", bob),
            ("carol reads payroll", "payroll", carol),
        ):
            if isinstance(
                values := cluster.read_values(name, token=token, node_id=REPLAY_ID), list
            ):
                served[f"{key}: {values}"] = f"until {time.monotonic() - start_time:.2f} s"
        time.sleep(0.02)
    log_message(
        "/readyz of the replay node:", cluster.call_http("GET", "/readyz", node_id=REPLAY_ID)
    )
    log_message(
        "a storage node answers bob with",
        cluster.read_values("late", token=bob),
        "and",
        cluster.read_values("salaries", token=bob),
    )
    return bool(served), f"the replay node served {served}"


run_scenario(run_test)
