"""A node that has lost its disk confirms no map until the controller has."""

import contextlib
import shutil
import time
from pathlib import Path

from support.cluster import run_cluster
from support.raw import Connection, build_metadata
from support.waiting import wait_until

# The erased node takes its peer's map within this time, and would store it.
OBSERVATION_S = 3


def test_restart_does_not_confirm_an_old_map(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        cluster.create_topic("orders", 2)
        cluster.wait_until_healthy()
        cluster.stop_nodes([3])
        cluster.run_command("topic", "add-partitions", "orders", "--total=6")
        cluster.kill_nodes([1, 2])
        shutil.rmtree(cluster.nodes[2].data_dir)
        cluster.start_nodes([2, 3])
        time.sleep(OBSERVATION_S)
        cluster.kill_nodes([2])
        cluster.start_nodes([2])

        def count_partitions() -> int | None:
            address = cluster.nodes[3].kafka_address
            with (
                contextlib.suppress(OSError, AssertionError),
                contextlib.closing(Connection(address)) as connection,
            ):
                return len(connection.call(build_metadata("orders")).topics[0].partitions)
            return None

        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            assert not count_partitions()
            time.sleep(0.05)
        cluster.start_nodes([1])
        assert wait_until(count_partitions, "the topic's metadata") == 6
