#!/usr/bin/env python3
"""Node 3 is down while nodes 4 to 6 join and nodes 1 and 2 are removed. It returns with its data.
The members count it as alive, but it never gets the map, so its replicas never catch up.

--control: node 2 stays a member.
"""

from known_support import run_scenario


def run_test(cluster, is_control):
    cluster.create_topic("orders", 3)
    cluster.append_records("orders", 0, ["first"])
    initial_settings = cluster.settings
    seeds = ",".join(cluster.format_address(node_id, "peer") for node_id in (1, 2))
    cluster.stop_node(3)
    cluster.node_ids = [1, 2, 4, 5, 6]
    # With one storage ID, start_node() sets no initial_nodes.
    cluster.storage_ids, cluster.settings = [1], [*initial_settings, f"seed_addresses={seeds}"]
    for node_id in 4, 5, 6:
        cluster.binaries[node_id] = cluster.binaries[1]
        cluster.start_node(node_id)
    cluster.storage_ids = cluster.node_ids
    cluster.wait_until_ready()

    removed_ids = [1] if is_control else [1, 2]
    result = cluster.run_command("cluster", "remove", *removed_ids)
    assert result.returncode == 0, result.stderr
    for node_id in removed_ids:
        assert cluster.processes[node_id].wait(30) == 0

    cluster.storage_ids, cluster.settings = [1, 2, 3], initial_settings
    cluster.start_node(3)
    cluster.storage_ids = cluster.node_ids = [
        node_id for node_id in range(1, 7) if node_id not in removed_ids
    ]
    try:
        cluster.wait_until_healthy(40)
    except TimeoutError:
        return True, f"node 3 after 40 s: {cluster.send_http(3, 'GET', '/readyz')}"
    return False, "node 3 has caught up"


run_scenario(run_test)
