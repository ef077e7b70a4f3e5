"""Clusters with default settings have different IDs, so ApiVersions 5 tells them apart."""

import contextlib
from pathlib import Path

from support.cluster import run_cluster
from support.raw import Connection, RawClient, build_metadata

REBOOTSTRAP_REQUIRED = 129


def test_node_refuses_a_client_of_another_default_cluster(
    tmp_path: Path, raw: RawClient, topic: str
) -> None:
    cluster_id = raw.connect_node(1).call(build_metadata(topic)).cluster_id
    assert raw.connect_node(1).check_destination(cluster_id, 1) == 0
    with (
        run_cluster(tmp_path, node_count=1) as other_cluster,
        contextlib.closing(Connection(other_cluster.get_node().kafka_address)) as connection,
    ):
        assert connection.check_destination(cluster_id, 1) == REBOOTSTRAP_REQUIRED
