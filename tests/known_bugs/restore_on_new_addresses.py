#!/usr/bin/env python3
"""A backup of a cluster that has ever replaced a controller voter never starts on other machines.

Three nodes; node 3 is replaced by node 4, as the manual describes. All nodes are stopped and
copied with `cp -al`. The copies start on new addresses, which `initial_nodes` and
`seed_addresses` name.
`--control` leaves the replacement out, and also restores on new addresses.
"""

import subprocess

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    format_initial_nodes,
    get_status,
    log,
    produce_values,
    read_records,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)

PARTITIONS = range(4)


def test(directory):
    initial_nodes = nodes = start_cluster(directory, initial_shard_count=4)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 4)
    acknowledged = produce_values(
        nodes, "orders", {p: [b"%d-%d" % (p, i) for i in range(100)] for p in PARTITIONS}
    )
    if not IS_CONTROL:
        nodes = [*nodes[:2], Node(directory, 4, 3, seed_addresses=nodes[0].peer_address).start()]
        wait_until_healthy(nodes)
        run_cli(nodes, "cluster", "remove", 3)
        initial_nodes[2].stop()
        wait_until_healthy(nodes)
    log("controller voters:", get_status(nodes)["controller_replicas"])

    for node in nodes:
        node.stop()
    for node in nodes:
        backup_dir = directory / f"backup-{node.node_id}"
        subprocess.run(["cp", "-al", node.data_dir, backup_dir], check=True)
        node.data_dir = backup_dir
        node.set_port_index(4 + node.node_id)
    for node in nodes:
        if "initial_nodes" in node.settings:
            node.settings["initial_nodes"] = format_initial_nodes(initial_nodes)
        else:
            node.settings["seed_addresses"] = ",".join(peer.peer_address for peer in nodes[:2])
        node.start()

    is_up = wait_until(
        lambda: all(node.is_ready() for node in nodes), "/readyz", 60, is_required=False
    )
    if not all(node.is_running() for node in nodes):
        raise HarnessError("a restored node exited")
    log("node 1 reports:", (get_status(nodes[:1]) or {}).get("problems"))
    log("the last node logs:", nodes[-1].read_log().splitlines()[-1])
    records, _ = read_records(nodes, "orders", PARTITIONS, 10)
    readable_count = sum(records.get(key) == value for key, value in acknowledged.items())
    return not is_up or readable_count < len(acknowledged), (
        f"all restored nodes run, and are {'ready' if is_up else 'not ready after 60 s'}; "
        f"{readable_count} of {len(acknowledged)} records are readable"
    )


run_test(test)
