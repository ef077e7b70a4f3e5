#!/usr/bin/env python3
"""A refused `forklog fork promote` exits with 0, without an error, if the reader of its report
exits early.

The reader is `head -n 5`. In the control it is `tail -n 5`.
"""

import subprocess

from interfaces_harness import get_clean_environment, run_cluster, run_main

PARTITION_COUNT = 2000


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT, "fork.promote.enable=true")
        cluster.run_command("fork", "create", "what-if", "--parent", "shipments")
        lines = "".join(f"SHP-{index}=rerouted\n" for index in range(5000)).encode()
        for name in ("what-if", "shipments"):
            cluster.run_command("produce", name, "--key-separator", "=", input_bytes=lines)
        promotion = subprocess.Popen(
            cluster.build_command("fork", "promote", "what-if"),
            env=get_clean_environment(),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        reader = subprocess.Popen(
            ["tail" if is_control else "head", "-n", "5"], stdin=promotion.stdout
        )
        promotion.stdout.close()
        reader.wait(60)
        error_text, status = promotion.stderr.read().decode(), promotion.wait(60)
        promoted_count = cluster.call_api("GET", "/v1/topics/shipments")["record_count"] - 5000
        summary = (
            f"status {status}; {promoted_count} of 5000 records are promoted; standard error: "
            f"{error_text[:120]!r}"
        )
        return status == 0 and promoted_count == 0, summary


run_main(run_scenario)
