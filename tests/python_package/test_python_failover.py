"""A client of the `forklog` package outlasts the node through which it connected."""

from pathlib import Path

import forklog

from support.cluster import run_cluster


def test_client_moves_to_a_listed_node_while_its_bootstrap_server_is_down(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        cluster.run_command("topic", "create", "orders")
        node_id, node = next(iter(cluster.nodes.items()))
        client = forklog.Client(node.kafka_address, client_id="service", timeout_s=60)
        # The client selects a random node.
        while client._api._address != node.http_address:
            client._api._leave_node()
            client.list_topics()
        cluster.kill_nodes([node_id])
        assert client.list_topics() == ["orders"]
