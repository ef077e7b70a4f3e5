#!/usr/bin/env python3
"""A partition is added while one of three nodes is paused. After the success, a client sends
Metadata on its open connection to that node. When the node resumes, it reports the old count.

--control: the node resumes 1 s before the request.
"""

import contextlib
import signal
import threading
import time

from known_support import run_scenario

ATTEMPT_COUNT = 4


def run_test(cluster, is_control):
    counts = []
    for index in range(ATTEMPT_COUNT):
        name, process = f"orders-{index}", cluster.processes[3]
        cluster.wait_until_healthy()
        cluster.create_topic(name, 1)
        time.sleep(2)
        with contextlib.closing(cluster.open_kafka(3)) as connection:
            connection.get_metadata(name)
            process.send_signal(signal.SIGSTOP)
            cluster.run_json("topic", "add-partitions", name, "--total", 2, node_ids=[1, 2])
            threading.Timer(0.3, process.send_signal, [signal.SIGCONT]).start()
            time.sleep(1.3 if is_control else 0)
            with contextlib.suppress(ConnectionError):
                counts.append(len(connection.get_metadata(name)["leaders"]))
    return 1 in counts, f"after the change to 2 partitions, the node reported {counts}"


run_scenario(run_test)
