#!/usr/bin/env python3
"""Over a link of 1 MB/s, `forklog produce` gives up at the first retriable error, since
`--timeout` also counts the time that a batch waits in the command's own buffer of 64 MiB.

The trigger is the graceful restart of one node, 35 s after the start. The control restarts it
after 5 s.
"""

import signal
import threading
import time

from interfaces_harness import run_cluster, run_main

PRODUCE_API_KEY = 0
BYTES_PER_SECOND = 1_000_000
LINE_COUNT = 90_000


def run_scenario(is_control):
    with run_cluster(has_proxies=True) as cluster:
        cluster.create_topic("shipments")
        cluster.on_request = lambda api_key, frame: time.sleep(
            len(frame) / BYTES_PER_SECOND * (api_key == PRODUCE_API_KEY)
        )
        producer = cluster.start_command("produce", "shipments")

        def write_lines():
            try:
                producer.write_input(
                    "".join(f"{index} {'x' * 1000}\n" for index in range(LINE_COUNT))
                )
                producer.process.stdin.close()
            except BrokenPipeError:
                pass

        threading.Thread(target=write_lines, daemon=True).start()
        time.sleep(5 if is_control else 35)
        leader_id = cluster.run_json_command("topic", "describe", "shipments")["partitions"][0][
            "leader"
        ]
        cluster.stop_node(leader_id, signal.SIGTERM)
        cluster.start_node(leader_id)
        status = producer.wait_for_exit(130)
        cluster.wait_until_ready()
        indexes = [
            int(record["value"].split()[0])
            for record in cluster.read_records("shipments", max_value_bytes=10)
        ]
        gaps = [
            (left + 1, right - 1)
            for left, right in zip([-1, *indexes], indexes, strict=False)
            if right != left + 1
        ]
        summary = (
            f"status {status}; stored {len(indexes)} of {LINE_COUNT} lines, with the gaps "
            f"{gaps}; {producer.error_lines}"
        )
        return status == 1, summary


run_main(run_scenario)
