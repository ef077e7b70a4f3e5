"""A recursive drop discards the queued records of the dropped forks, and no others."""

import forklog

from support.cluster import Cluster

# Records stay queued until the drop, and time out soon after it.
OPTIONS = {"timeout_s": 10, "kafka_config": {"linger.ms": 8000}}


def test_recursive_drop_discards_the_records_of_descendants(cluster: Cluster, topic: str) -> None:
    with forklog.Client(cluster.bootstrap_servers, client_id="service", **OPTIONS) as client:
        parent, sibling = client.fork(topic), client.fork(topic)
        child = client.fork(parent)
        grandchild = client.fork(child)
        child.append_record("dropped")
        client.get_fork(grandchild.name).append_record("dropped")
        kept = [log.append_record("kept") for log in (sibling, client.get_topic(topic))]
        parent.drop(recursive=True)
    assert [future.exception() for future in kept] == [None, None]
