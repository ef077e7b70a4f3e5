#!/usr/bin/env python3
"""`forklog cluster drain --json` prints several JSON values. With --control the command is
`cluster status --json`."""

import json

from replay_support import Cluster, HarnessError, run_script


def run_scenario(is_control):
    with Cluster(replay_count=0, storage_count=4, settings={"initial_shard_count": 12}) as cluster:
        cluster.start_nodes()
        result = cluster.run_command(
            "cluster", *(["status"] if is_control else ["drain", "2"]), check=False
        )
        if result.returncode:
            raise HarnessError(f"the command failed: {result.stderr}")
        try:
            json.loads(result.stdout)
        except ValueError as error:
            return (
                True,
                f"standard output has {len(result.stdout.splitlines())} JSON values, and "
                f"parsing fails: {error}",
            )
        return False, "standard output is one JSON value"


run_script(run_scenario)
