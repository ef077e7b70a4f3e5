"""Retention on a parent shard while it deletes what its split has moved."""

import contextlib
import time
from pathlib import Path

from support.cluster import run_cluster
from support.raw import RawClient, build_batch, build_produce
from support.waiting import wait_until

PARTITION_COUNT = 1000
# Their state makes each release take about 200 entries, so retention passes run during some.
PRODUCER_COUNT = 200
SPLIT_COUNT = 14
RETENTION_INTERVAL_S = 2


def test_splits_advance_no_start_offset(tmp_path: Path, name: str) -> None:
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        cluster.create_topic(name, PARTITION_COUNT)
        connection = raw.connect_leader(name)
        for _ in range(PRODUCER_COUNT):
            batch = build_batch([b"value"], raw.allocate_producer_id())
            request = build_produce(name, batch)
            items = request.topic_data[0].partition_data
            items += [type(items[0])(index=i, records=batch) for i in range(1, PARTITION_COUNT)]
            connection.call(request)
        for shard_id in range(SPLIT_COUNT):
            option = f"--first-partition={shard_id + 1}"
            cluster.run_command("cluster", "split-shard", str(shard_id), option)
            wait_until(lambda: not cluster.get_status()["moves"], "the split", interval_s=0.05)
        time.sleep(2 * RETENTION_INTERVAL_S)
        partitions = cluster.open_http(1).fetch_json("GET", f"/v1/topics/{name}")["partitions"]
        assert {(p["start_offset"], p["end_offset"]) for p in partitions} == {(0, PRODUCER_COUNT)}
