#!/usr/bin/env python3
"""A replay node that runs on through a restore neither exits nor serves, and stays in the routing.

After the backup, the storage nodes that do not lead the controller are restarted, so the replay
node has seen later Raft terms but no later catalog. With --control the replay node is stopped
for the restore, as the manual advises.
"""

import shutil
import signal
import time

from replay_support import Cluster, HarnessError, run_script

PARTITION_COUNT = 6
OBSERVATION_S = 30


def restart_storage_nodes(cluster, while_stopped=lambda: None):
    for node in cluster.storage_nodes:
        node.process.send_signal(signal.SIGKILL)
    for node in cluster.storage_nodes:
        node.process.wait()
    while_stopped()
    for node in cluster.storage_nodes:
        node.start_process()
    for node in cluster.storage_nodes:
        node.wait_until_ready()


def run_scenario(is_control):
    with Cluster(replay_count=1, settings={"initial_shard_count": 6}) as cluster:
        cluster.start_nodes()
        [replay_node], storage_node = cluster.replay_nodes, cluster.storage_nodes[0]
        cluster.run_command("topic", "create", "events", "--partitions", str(PARTITION_COUNT))
        for partition in range(PARTITION_COUNT):
            storage_node.connect_http().append_records(
                "events", partition, [{"value": "before the backup"}]
            )

        def copy_directories():
            for node in cluster.storage_nodes:
                shutil.copytree(node.data_directory, f"{node.data_directory}.backup")

        def restore_directories():
            if is_control:
                replay_node.stop_process()
            for node in cluster.storage_nodes:
                shutil.rmtree(node.data_directory)
                shutil.copytree(f"{node.data_directory}.backup", node.data_directory)

        restart_storage_nodes(cluster, copy_directories)
        controller_id = cluster.run_command("cluster", "status")["controller_leader"]
        for node in 2 * [node for node in cluster.storage_nodes if node.node_id != controller_id]:
            node.stop_process(signal.SIGTERM)
            node.start_process()
            node.wait_until_ready()
            time.sleep(4)
        restart_storage_nodes(cluster, restore_directories)
        if is_control:
            replay_node.start_process()
            replay_node.wait_until_ready()
        deadline = time.monotonic() + OBSERVATION_S
        while True:
            time.sleep(2)
            if not replay_node.is_running():
                return (
                    False,
                    "the replay node has exited: "
                    + replay_node.log_path.read_text().splitlines()[-1],
                )
            connection = replay_node.connect_kafka("agent-1")
            results = connection.fetch_partitions(
                {("events", partition): 0 for partition in range(PARTITION_COUNT)}
            )
            failed = {
                partition: result[0] for (_, partition), result in results.items() if not result[3]
            }
            if not failed:
                return False, "the replay node serves all partitions"
            if time.monotonic() > deadline:
                break
        for partition in failed:
            page = storage_node.connect_http().require_success(
                "GET", f"/v1/topics/events/partitions/{partition}/records"
            )
            if len(page["records"]) != 1:
                raise HarnessError(f"the restored cluster returned {page}")
        status = cluster.run_command("cluster", "status", "--check", check=False)
        leaders = {
            leader
            for _, leader, _ in storage_node.connect_kafka("agent-1")
            .describe_partitions("events")[1]
            .values()
        }
        return True, (
            f"{OBSERVATION_S} s after the restore the replay node runs, and {len(failed)} of "
            f"{PARTITION_COUNT} partitions "
            f"fail with {set(failed.values())}; agents' leaders are {leaders}, /readyz is "
            f"{'200' if replay_node.is_ready() else '503'}, and `cluster status --check` "
            f"exits {status.returncode}"
        )


run_script(run_scenario)
