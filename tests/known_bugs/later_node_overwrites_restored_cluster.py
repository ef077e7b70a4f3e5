#!/usr/bin/env python3
"""A cluster is backed up, gains node 4, and is restored with node 4 among its seeds. It takes a new
topic. Node 4 then runs on its own disk while node 1 starts alone, and node 1 adopts its map.

--control: node 4 is not among the seeds.
"""

import re
import shutil
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    run_cli,
    run_test,
    start_cluster,
    wait_until_healthy,
)


def check_later_node(directory):
    nodes = start_cluster(directory, initial_shard_count=3)
    for node in nodes:
        node.stop()
    for node in nodes:
        shutil.copytree(node.data_dir, directory / f"backup-{node.node_id}")
        node.start()
    later_node = Node(directory, 4, 3, seed_addresses=nodes[0].peer_address).start()
    wait_until_healthy([*nodes, later_node])
    # The version of the abandoned map must exceed that of the restored cluster's.
    for index in range(50):
        run_cli(nodes, "topic", "create", f"abandoned-{index}", "--partitions", 1)
    time.sleep(1)

    for node in [*nodes, later_node]:
        node.stop()
    seeds = nodes if IS_CONTROL else [*nodes, later_node]
    for node in nodes:
        shutil.rmtree(node.data_dir)
        (directory / f"backup-{node.node_id}").rename(node.data_dir)
        node.settings["seed_addresses"] = ",".join(s.peer_address for s in seeds if s is not node)
        node.start()
    wait_until_healthy(nodes)
    run_cli(nodes, "topic", "create", "invoices", "--partitions", 1)
    run_cli(nodes, "produce", "invoices", input_text="acknowledged\n")

    for node in nodes:
        node.stop()
    later_node.start()
    nodes[0].start()
    time.sleep(8)
    later_node.stop()
    for node in nodes[1:]:
        node.start()
    time.sleep(8)
    result = run_cli(nodes, "consume", "invoices", "--until-end", "--timeout=5s", is_checked=False)
    values, readiness = result.stdout.split(), nodes[0].send_http("/readyz")[1].strip()
    # Only the abandoned map has more than three shards.
    has_abandoned_map = bool(re.search(r"shard [3-9]", readiness))
    if has_abandoned_map == (values == ["acknowledged"]):
        raise HarnessError(f"/readyz says {readiness!r}, and the new topic has {values}")
    return has_abandoned_map, f"the new topic has {values}; /readyz of node 1 says {readiness!r}"


run_test(check_later_node)
