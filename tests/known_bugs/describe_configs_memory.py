#!/usr/bin/env python3
"""One DescribeConfigs request of 48 KB makes a node build a response of 590 MB outside any budget.

An agent describes, 2,000 times in one request (the documented limit), its fork of every other
partition of a topic with 100,000. `--control` forks a contiguous half.
"""

from stress_support import IS_CONTROL, Cluster, run_main

MEMORY_LIMIT_MB = 512


def main():
    with Cluster(f"memory_limit_mb={MEMORY_LIMIT_MB}", is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "wide", "--partitions", "100000")
        token = cluster.create_user("planner", "--role", "agent", "--read", "wide")["token"]
        partitions = list(range(50_000) if IS_CONTROL else range(0, 100_000, 2))
        assert (
            cluster.call_http(
                "POST",
                "/v1/forks",
                {"name": "half", "parent": "wide", "partitions": partitions},
                token,
            )[0]
            == 201
        )
        # Version 4 has compact strings, which can be longer than 32 KiB. 0xd1 0x0f is the length
        # 2,000.
        resource = b"\x02\x05half\x02\x10fork.partitions\x00"
        connection = cluster.connect_kafka(0, token, timeout_s=150)
        connection.send_raw(32, 4, b"\x00\xd1\x0f" + resource * 2000 + b"\x00\x00\x00")
        print("response bytes:", int.from_bytes(connection.reader.read(4), "big"))
        return (
            max(cluster.peaks.values()) > MEMORY_LIMIT_MB,
            f"peak resident MB {cluster.peaks} with memory_limit_mb={MEMORY_LIMIT_MB}",
        )


run_main(main)
