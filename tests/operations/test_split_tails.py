"""A split's last step takes time for each written partition of a fork."""

from pathlib import Path

from support.cluster import run_cluster


def test_split_is_refused_above_the_default_tail_limit(tmp_path: Path) -> None:
    settings = ["initial_shard_count=1", "memory_limit_mb=1024"]
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        cluster.create_topic("shipments", 2000, "partitioner=murmur2")
        api, tail_count = cluster.open_failover_http(timeout_s=60), 0
        body = {"records": [{"key": str(index), "value": "v"} for index in range(6000)]}
        while tail_count <= 20_000:
            api.create_fork(name := f"fork-{tail_count}", "shipments")
            path, headers = f"/v1/topics/{name}/records", {"Idempotency-Key": name}
            tail_count += api.fetch_json("POST", path, body, headers)["partition_count"]
        result = cluster.attempt_command("cluster", "split-shard", "0", "--first-partition=4")
        assert f"has {tail_count} tails" in result.stderr
        assert "max_split_tails is 20000" in result.stderr
        assert len(cluster.get_status()["shards"]) == 1
