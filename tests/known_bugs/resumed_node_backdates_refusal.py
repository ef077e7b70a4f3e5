#!/usr/bin/env python3
"""An append is delayed in its link. Its retry gets 413 from a node that has just resumed from a
pause of 4 s. The delayed attempt is stored once the size limit is raised. The script delays it
by opening the connection first and writing the request later.

--control: that node is not paused.
"""

import signal
import time

from known_support import run_scenario


def run_test(cluster, is_control):
    for index in range(8):
        name = f"orders-{index}"
        cluster.wait_until_healthy()
        cluster.create_topic(name, 1, "max.message.bytes=1000")
        body = {"records": [{"value": "x" * 5000}]}
        request = "POST", f"/v1/topics/{name}/partitions/0/records", body, {"Idempotency-Key": "1"}
        time.sleep(3)
        if not is_control:
            cluster.processes[3].send_signal(signal.SIGSTOP)
        time.sleep(3.7)
        connection = cluster.open_http(1)
        assert cluster.send_http(1, "GET", "/v1/principal", connection=connection)[0] == 200
        time.sleep(0.3)
        cluster.processes[3].send_signal(signal.SIGCONT)
        time.sleep(0.05)
        refusal = cluster.call_http(*request, node_ids=[3])
        assert refusal[0] == 413, refusal
        cluster.run_json("topic", "alter", name, "--config=max.message.bytes=10000")
        status = cluster.send_http(1, *request, connection=connection)[0]
        assert status in (200, 503), status
        if status == 200:
            return True, f"in round {index + 1}, the delayed append got 200 after its retry got 413"
    return False, "each delayed append got 503"


run_scenario(run_test, settings=["initial_shard_count=1"])
