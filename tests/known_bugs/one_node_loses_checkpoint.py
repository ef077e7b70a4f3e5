#!/usr/bin/env python3
"""The checkpoint file of a running one-node cluster is deleted. The node does not write it again
from its memory, so its write cache fills, and it refuses all appends.

--control: nothing is deleted.
"""

from known_support import create_random_value, run_scenario, wait_until

VALUE = create_random_value(500_000)


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    checkpoints = cluster.get_data_directory(1) / "shards/checkpoints"

    def append_until_checkpoint():
        cluster.append_records("orders", 0, [VALUE] * 2)
        return list(checkpoints.glob("*"))

    wait_until(append_until_checkpoint, 60, "a checkpoint")
    for _ in range(20):
        append_until_checkpoint()
    for path in [] if is_control else checkpoints.iterdir():
        path.unlink()
    for count in range(400):
        try:
            cluster.append_records("orders", 0, [VALUE], timeout_s=15)
        except TimeoutError as error:
            assert not any(checkpoints.iterdir()), "the checkpoint exists"
            return True, f"after {count} further appends: {error}"
    return False, "the node took 200 MB"


run_scenario(run_test, storage_count=1, settings=["initial_shard_count=1"])
