#!/usr/bin/env python3
"""A fetch session keeps every topic name that it is sent, and no budget counts them.

One agent on one connection sends 150 incremental fetches. Each names 300 new topics of 30,000
characters, without partitions. `--control` repeats the same 300 names.
"""

import struct
import time

from stress_support import IS_CONTROL, Cluster, run_main

MEMORY_LIMIT_MB = 512


def build_fetch_v7(session_id, epoch, names):
    topics = b"".join(struct.pack(">h", len(name)) + name + struct.pack(">i", 0) for name in names)
    return (
        struct.pack(">iiiibiii", -1, 0, 0, 1 << 20, 0, session_id, epoch, len(names))
        + topics
        + struct.pack(">i", 0)
    )


def main():
    with Cluster(f"memory_limit_mb={MEMORY_LIMIT_MB}", is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "shipments")
        token = cluster.create_user("planner", "--role", "agent", "--read", "shipments")["token"]
        connection, session_id = cluster.connect_kafka(0, token), 0
        try:
            for epoch in range(150):
                names = [
                    f"{0 if IS_CONTROL else epoch}-{index}-".encode().ljust(30_000, b"x")
                    for index in range(300)
                ]
                _, error_code, session_id = struct.unpack_from(
                    ">ihi", connection.call_raw(1, 7, build_fetch_v7(session_id, epoch, names))
                )
                if error_code:
                    print(f"fetch {epoch} got the error {error_code}")
                    break
        except OSError as error:
            print(f"fetch {epoch}: {error!r}")
        time.sleep(3)
        status, _ = cluster.call_http(
            "POST", "/v1/forks", {"name": "other", "parent": "shipments"}, node_index=1
        )
        print(
            f"3 s later, with the connection idle: resident MB {cluster.get_rss_mb()}; an "
            f"administrator's new fork gets {status}"
        )
        return (
            max(cluster.peaks.values()) > MEMORY_LIMIT_MB,
            f"peak resident MB {cluster.peaks} with memory_limit_mb={MEMORY_LIMIT_MB}",
        )


run_main(main)
