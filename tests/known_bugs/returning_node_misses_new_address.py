#!/usr/bin/env python3
"""All nodes use `seed_addresses`. While node 3 is down, node 2 restarts at another address and
registers it. Node 1 then fails, and node 3 returns. Node 2 contacts node 3, but no longer announces
its address, so the intact majority elects no leader.

--control: node 2 keeps its address.
"""

import time

from operator_support import (
    IS_CONTROL,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)

VALUES = {partition: [b"value"] for partition in range(3)}


def check_majority(directory):
    first, second, third = nodes = start_cluster(directory, initial_shard_count=3)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 3)
    for node in nodes:
        node.stop()
        del node.settings["initial_nodes"]
        node.settings["seed_addresses"] = f"{first.peer_address},{third.peer_address}"
        node.start()
        wait_until_healthy(nodes)
    third.stop()
    second.stop()
    if not IS_CONTROL:
        second.set_port_index(3)
    wait_until(second.start().is_ready, "/readyz of node 2")
    assert len(produce_values([first, second], "orders", VALUES)) == 3
    # The registration of the address follows the controller's election.
    time.sleep(5)
    first.kill()
    acknowledged = produce_values([second, third.start()], "orders", VALUES, timeout_s=30)
    return len(acknowledged) < 3, f"nodes 2 and 3 acknowledged {len(acknowledged)} of 3 appends"


run_test(check_majority)
