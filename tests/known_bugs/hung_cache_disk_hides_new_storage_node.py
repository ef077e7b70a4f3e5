#!/usr/bin/env python3
"""A replay node whose cache disk hangs never learns the address of a storage node that joins.

Needs root, mkfs.ext4, a loop device and fsfreeze: the replay node's data_dir is a file system of
its own, which is frozen. Storage node 5 then replaces node 2. With --control the file system is
not frozen.
"""

import os
import subprocess
import time

from replay_support import Cluster, HarnessError, Node, run_script, wait_until

PARTITION_COUNT = 12
OBSERVATION_S = 30


def run_scenario(is_control):
    with Cluster(replay_count=1, settings={"initial_shard_count": 12}) as cluster:
        [replay_node], image_path = cluster.replay_nodes, cluster.directory / "cache.img"
        mount_directory = cluster.directory / "cache-disk"
        mount_directory.mkdir()
        replay_node.data_directory = mount_directory / "data"
        with image_path.open("wb") as image:
            image.truncate(128 << 20)
        subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, mount_directory], check=True)
        try:
            if not os.path.ismount(mount_directory):
                raise HarnessError(f"{mount_directory} is not a mount point")
            cluster.start_nodes()
            cluster.run_command("topic", "create", "events", "--partitions", str(PARTITION_COUNT))
            client = cluster.storage_nodes[0].connect_http()
            for partition in range(PARTITION_COUNT):
                client.append_records("events", partition, [{"value": "record"}])

            def list_failed_partitions():
                connection = replay_node.connect_kafka("agent-1")
                results = connection.fetch_partitions(
                    {("events", partition): 0 for partition in range(PARTITION_COUNT)}
                )
                connection.close()
                return {
                    partition: result[0]
                    for (_, partition), result in results.items()
                    if not result[3]
                }

            if not is_control:
                subprocess.run(["fsfreeze", "--freeze", mount_directory], check=True)
            cluster.run_command("topic", "create", "other", "--partitions", "1")
            time.sleep(1)
            wait_until(lambda: not list_failed_partitions(), "reads with the hung disk")
            new_node = Node(cluster, 5, "storage")
            cluster.other_nodes.append(new_node)
            new_node.start_process()
            new_node.wait_until_ready()
            if (result := cluster.run_command("cluster", "drain", "2", check=False)).returncode:
                raise HarnessError(f"the drain failed: {result.stderr}")

            def list_leader_ids():
                return [
                    leader
                    for _, leader, _ in cluster.storage_nodes[0]
                    .connect_kafka()
                    .describe_partitions("events")[1]
                    .values()
                ]

            wait_until(
                lambda: new_node.node_id in list_leader_ids(), "a leadership on the new node", 40
            )
            deadline = time.monotonic() + OBSERVATION_S
            while (failed := list_failed_partitions()) and time.monotonic() < deadline:
                time.sleep(1)
            if not failed:
                return False, "the replay node serves all partitions"
            for partition in failed:
                client.require_success("GET", f"/v1/topics/events/partitions/{partition}/records")
            status = cluster.run_command("cluster", "status", "--check", check=False)
            return True, (
                f"for {OBSERVATION_S} s the replay node has failed the partitions {failed} "
                "(error codes), whose leaders are "
                f"{[list_leader_ids()[partition] for partition in failed]}; /readyz is "
                f"{'200' if replay_node.is_ready() else '503'}, and `cluster status --check` "
                f"exits {status.returncode}"
            )
        finally:
            if os.path.ismount(mount_directory):
                subprocess.run(
                    ["fsfreeze", "--unfreeze", mount_directory], stderr=subprocess.DEVNULL
                )
                replay_node.stop_process()
                subprocess.run(["umount", mount_directory])


run_script(run_scenario)
