#!/usr/bin/env python3
"""A fork by time lacks ordinary records before that time, if they lie between two runs of postdated
records, and the first takes over 1 s to read.

With `--control`, the first run has 1,100 small records.
"""

import time

from core_harness import IS_CONTROL, HarnessError, create_cluster, run_main
from support.http import HttpClient, get_records_path

HOUR_MS = 3_600_000
# Compressed values make the run slow to read, and small on disk.
FIRST_RUN_LENGTH, FIRST_RUN_VALUE = (1100, b"v") if IS_CONTROL else (100_000, bytes(200_000))


def main():
    with create_cluster({"initial_shard_count": 3}) as cluster:
        cluster.start()
        cluster.create_topic("events", 1)
        client, now_ms = HttpClient(cluster.nodes[1].http_address), int(time.time() * 1000)
        producer = cluster.create_producer({"compression.type": "zstd"})

        def get_end_offset(name):
            response = client.send_request("GET", get_records_path(name), limit=1)
            return response.parse_json()["end_offset"]

        # (record count, hours from now, value). The ordinary timestamps ascend.
        runs = [
            (FIRST_RUN_LENGTH, 24, FIRST_RUN_VALUE),
            (100, -3, b"v"),
            (3 * FIRST_RUN_LENGTH, 24, b"v"),
            (100, -1, b"v"),
        ]
        for record_count, hours, value in runs:
            for index in range(record_count):
                producer.produce("events", value, timestamp=now_ms + hours * HOUR_MS)
                if index % 1000 == 0:
                    producer.flush(60)
        producer.flush(60)
        if get_end_offset("events") != sum(run[0] for run in runs):
            raise HarnessError("the topic lacks produced records")
        client.create_fork("replay", "events", timestamp="-2h")
        record_count, expected_count = get_end_offset("replay"), FIRST_RUN_LENGTH + 100
        return record_count != expected_count, (
            f"the fork at -2h has {record_count} records; expected {expected_count}"
        )


run_main(main)
