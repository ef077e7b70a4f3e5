"""A fault that moves replicas to a joining node and back, and kills a node during each move."""

import random
import shutil
import subprocess
import time

from independent.cluster import PROXY_PORT, LocalCluster

# The joining node uses the three ports after the initial nodes' twelve.
FIRST_PORT_OFFSET = 13
MOVE_TIMEOUT_S = 120


def move_replicas(
    cluster: LocalCluster, generator: random.Random, new_id: int, node_ids: list[int]
) -> None:
    """Adds the node `new_id`, drains and resumes an initial node, and removes `new_id`."""

    def interrupt_move(*arguments: str) -> None:
        cluster.target.run_command("cluster", *arguments, "--no-wait")
        time.sleep(generator.uniform(0, 1.5))
        cluster.stop_nodes([generator.choice(node_ids)])
        time.sleep(generator.uniform(0, 2))
        cluster.wait_until_ready()

    drained_id = str(node_ids[0])
    addresses = [
        f"{name}_address={cluster.get_address(FIRST_PORT_OFFSET + index, 0)}"
        for index, name in enumerate(["kafka", "http", "peer"])
    ]
    seeds = ",".join(cluster.get_address(PROXY_PORT, node_id) for node_id in node_ids)
    cluster.start_node(new_id, *addresses, "initial_nodes=", f"seed_addresses={seeds}")
    interrupt_move("drain", drained_id)
    cluster.target.run_command("cluster", "drain", drained_id)
    cluster.target.run_command("cluster", "resume", drained_id)
    interrupt_move("remove", str(new_id))
    try:
        exit_code = cluster.processes[new_id].wait(MOVE_TIMEOUT_S)
    except subprocess.TimeoutExpired as error:
        raise TimeoutError(f"node {new_id} runs {MOVE_TIMEOUT_S} s after its removal") from error
    del cluster.processes[new_id]
    if exit_code != 0:
        message = f"node {new_id} has the exit code {exit_code} after its removal"
        cluster.recorder.write_event("failure", message=message)
    shutil.rmtree(cluster.get_data_directory(new_id).parent)
