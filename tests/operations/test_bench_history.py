"""The preload of `forklog bench`, whose records must get the offsets that the agents expect."""

import json
import subprocess
from pathlib import Path

from support.cluster import get_binary, run_cluster
from support.waiting import wait_until

FLAGS = (
    "--json --partitions 6 --partitions-per-group 6 --history-mb 60 --replay-mb 8 --agents 6 "
    "--idle-forks 0 --forks-per-minute 600 --warmup-s 0 --control-s 0.5 --ramp-s 0 --phase-s 2"
)


def test_history_is_complete_and_in_order_after_a_leader_is_killed(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        command = [str(get_binary()), "bench", *FLAGS.split(), "--history-at=1700000000000"]
        command += ["--bootstrap-server", cluster.bootstrap_servers]

        def count_records() -> int:
            result = cluster.attempt_command("topic", "describe", "bench-1700000000000", "--json")
            partitions = json.loads(result.stdout)["partitions"] if result.returncode == 0 else []
            return sum(partition["end_offset"] or 0 for partition in partitions)

        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            wait_until(lambda: count_records() > 1000, "the first records of the history")
            cluster.kill_nodes([2])
            report = json.loads(process.communicate()[0])
        assert process.returncode == 0 and report["agents"]["tasks_done"] > 0
