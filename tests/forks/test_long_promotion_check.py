"""A promotion whose check takes several requests."""

import time
from pathlib import Path
from typing import Any

from support.clocks import get_time_ms
from support.cluster import run_cluster
from support.raw import ErrorCode, RawClient, build_batch


def test_promotion_of_a_written_fork_finishes_with_the_requested_records(tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1) as cluster:
        api = cluster.open_http(1)
        configs = ["fork.promote.enable=true", "producer.idempotence.required=false"]
        cluster.create_topic("shipments", 1, *configs)
        api.create_fork("what-if", "shipments")
        timestamps = [get_time_ms()] * 100_000
        batch = build_batch([b""] * 100_000, key=b"other", codec="zstd", timestamps=timestamps)
        connection = RawClient(cluster).connect_leader("shipments")
        keys: list[str] = []

        def append_record(key: str) -> None:
            api.append_records("what-if", [{"key": key, "value": str(len(keys))}])
            keys.append(key)

        def promote_fork(**options: Any) -> Any:
            return api.send_request("POST", "/v1/forks/what-if/promote", options).parse_json()

        def check_report(report: Any, record_count: int) -> None:
            counts = (report["promoted_record_count"], report["pending_record_count"])
            assert (report["status"], counts) == ("promoted", (record_count, 0)), report
            [partition] = report["partitions"]
            ranges = partition["promoted_ranges"]
            sql = " UNION ALL ".join(
                f"SELECT key FROM shipments WHERE offset >= {r['start_offset']}"
                f" AND offset < {r['end_offset']}"
                for r in ranges
            )
            rows = api.send_request("POST", "/v1/query", {"sql": sql}).parse_json()["rows"]
            assert [key for [key] in rows] == keys[:record_count]

        # The parent grows until one request cannot check it.
        batch_count = 100
        while True:
            for _ in range(batch_count):
                result = connection.produce_batch("shipments", batch, version=8, timeout_ms=9000)
                assert result.error_code == ErrorCode.NONE
            append_record(f"SHP-{len(keys)}")
            start_time = time.monotonic()
            if (report := promote_fork())["status"] == "incomplete":
                break
            batch_count = int(batch_count * 9 / (time.monotonic() - start_time))
        assert report["partitions"][0]["state"] == "unchecked"

        # Without limits, a request covers every earlier record.
        for _ in range(10):
            append_record(keys[-1])
            if (report := promote_fork())["status"] != "incomplete":
                break
        check_report(report, len(keys))

        # With limits, new keys do not restart the check.
        append_record(f"SHP-{len(keys)}")
        limits = api.send_request("GET", "/v1/forks/what-if").parse_json()["record_limits"]
        record_count = len(keys)
        for _ in range(10):
            append_record(f"SHP-{len(keys)}")
            if (report := promote_fork(record_limits=limits))["status"] != "incomplete":
                break
        check_report(report, record_count)
