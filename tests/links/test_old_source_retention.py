"""A cut-over from release 0.4, which keeps an evicted base's chunk until all of it expires."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.links import Link, create_topic, open_link, open_producer, read_contents
from support.releases import get_release_binary
from support.usage import sum_metric
from support.waiting import TIMEOUT_S, wait_until

DAY_MS = 86_400_000
SETTINGS = {"initial_shard_count": 1, "segment_size_kb": 256}


@pytest.fixture
def link(tmp_path: Path) -> Iterator[Link]:
    binary, store = get_release_binary("0.4"), {"object_store_url": f"file://{tmp_path}/objects"}
    for name in ["objects", "source", "target"]:
        (tmp_path / name).mkdir()
    with (
        contextlib.closing(Cluster(tmp_path / "source", SETTINGS | store, binary)) as source,
        contextlib.closing(Cluster(tmp_path / "target", SETTINGS)) as target,
    ):
        source.free_ports = target.free_ports
        for cluster, node_count in [(source, 3), (target, 1)]:
            cluster.create_nodes(node_count)
            cluster.initialize()
        with open_link(source, target, "state") as link:
            yield link


@pytest.mark.timeout(400)
def test_cutover_does_not_wait_for_a_base_that_outlives_its_retention(link: Link) -> None:
    """The record of day 0 expires on day 7, and the source deletes it on day 11."""
    source, target = clusters = link.source, link.target
    # No pass is due before day 6.
    configs = {"cleanup.policy": "compact,delete", "min.compaction.lag.ms": str(6 * DAY_MS)}
    create_topic(source, "state", 1, configs)
    for cluster in clusters:
        create_topic(cluster, "filler")
    link.create()

    def advance_to_day(day: float) -> None:
        link.kill_processes()
        for cluster in clusters:
            cluster.stop_nodes(cluster.nodes)
            cluster.update_settings(clock_offset_ms=int(day * DAY_MS))
            cluster.restart_nodes(cluster.nodes)
        link.start_process()

    def seal_segments() -> None:
        for cluster in clusters:
            producer = open_producer(cluster)
            for _ in range(10):
                producer.produce("filler", os.urandom(100_000))
                assert producer.flush(TIMEOUT_S) == 0

    for day in (0, 4):
        advance_to_day(day)
        producer = open_producer(source)
        timestamp = int(time.time() * 1000) + day * DAY_MS
        producer.produce("state", "value", f"day {day}", timestamp=timestamp)
        assert producer.flush(TIMEOUT_S) == 0
        link.wait_for_equal_contents()
        seal_segments()
    advance_to_day(6)
    source.run_text_command("topic", "alter", "state", f"--config=min.compaction.lag.ms={DAY_MS}")
    wait_until(
        lambda: all(sum_metric(cluster.nodes, "compaction_passes_total") for cluster in clusters),
        "a pass in each cluster",
        interval_s=0.5,
    )
    seal_segments()
    advance_to_day(6.5)
    # The source uploads and evicts the base meanwhile.
    time.sleep(20)
    advance_to_day(9)
    wait_until(lambda: len(read_contents(target, "state")) == 1, "the retention", interval_s=0.5)
    link.run_command("cutover", "--max-wait=40s")
    assert list(read_contents(target, "state")) == [(0, 1)]
