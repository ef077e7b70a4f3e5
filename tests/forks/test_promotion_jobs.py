"""A promotion whose check takes several requests."""

import time
from pathlib import Path

from support.clocks import get_time_ms
from support.cluster import run_cluster
from support.raw import ErrorCode, RawClient, build_batch


def test_appends_to_the_fork_do_not_restart_the_check(tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1) as cluster:
        api = cluster.open_http(1)
        configs = ["fork.promote.enable=true", "producer.idempotence.required=false"]
        cluster.create_topic("shipments", 1, *configs)
        api.create_fork("what-if", "shipments")
        api.append_records("what-if", [{"key": "SHP-7", "value": "first"}])
        timestamps = [get_time_ms()] * 100_000
        batch = build_batch([b""] * 100_000, key=b"SHP-1", codec="zstd", timestamps=timestamps)
        connection = RawClient(cluster).connect_leader("shipments")
        # The parent grows until one request cannot check it.
        path, batch_count = "/v1/forks/what-if/promote", 100
        while True:
            for _ in range(batch_count):
                result = connection.produce_batch("shipments", batch, version=8, timeout_ms=9000)
                assert result.error_code == ErrorCode.NONE
            api.append_records("what-if", [{"key": "SHP-7", "value": "reviewed"}])
            start_time = time.monotonic()
            report = api.send_request("POST", path, {"dry_run": True}).parse_json()
            if report["status"] == "incomplete":
                break
            batch_count = int(batch_count * 9 / (time.monotonic() - start_time))
        record_count = report["pending_record_count"]
        for _ in range(10):
            api.append_records("what-if", [{"key": "SHP-7", "value": "later"}])
            report = api.send_request("POST", path, {"dry_run": True}).parse_json()
            if report["status"] != "incomplete":
                break
        assert (report["status"], report["pending_record_count"]) == ("ready", record_count)
        # That answer has ended the job, so the next one has the later records.
        report = api.send_request("POST", path, {"dry_run": True}).parse_json()
        assert report["pending_record_count"] > record_count
