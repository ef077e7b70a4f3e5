#!/usr/bin/env python3
"""The checkpoint file of a running one-node cluster is overwritten. The node does not write it
again from its memory, so its write cache fills, and it refuses all appends.

--control: the file stays intact.
"""

from known_support import create_random_value, run_scenario, wait_until

VALUE = create_random_value(500_000)


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    checkpoints = cluster.get_data_directory(1) / "shards/checkpoints"

    def append_and_list_checkpoints():
        cluster.append_records("orders", 0, [VALUE] * 2)
        return list(checkpoints.glob("*"))

    wait_until(append_and_list_checkpoints, 60, "a checkpoint exists")
    for _ in range(20):
        append_and_list_checkpoints()
    for path in [] if is_control else checkpoints.iterdir():
        with path.open("r+b") as file:
            file.write(b"\xff" * path.stat().st_size)
    for append_count in range(800):
        try:
            cluster.append_records("orders", 0, [VALUE], timeout_s=15)
        except TimeoutError as error:
            assert "invalid checksum" in cluster.read_log(1), f"no checkpoint has failed: {error}"
            return True, f"after {append_count} further appends: {error}"
    return False, "the node took 400 MB"


run_scenario(run_test, storage_count=1, settings=["initial_shard_count=1", "segment_size_kb=64"])
