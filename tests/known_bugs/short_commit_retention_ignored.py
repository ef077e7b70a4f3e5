#!/usr/bin/env python3
"""OffsetCommit 2 with a retention of 1 s succeeds, and the offset still exists after 10 s.

--control: the commit has the default retention.
"""

import struct
import time

from known_support import encode_array, encode_string, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    connection = cluster.open_leader("orders")
    partitions = encode_array([struct.pack(">iq", 0, 0) + encode_string("")])
    request = encode_string("billing") + struct.pack(">i", -1) + encode_string("")
    request += struct.pack(">q", -1 if is_control else 1000)
    request += encode_array([encode_string("orders") + partitions])
    wait_until(lambda: connection.call(8, 2, request).data[-2:] == b"\0\0", 20, "the commit")
    time.sleep(10)
    offset = connection.fetch_offset("billing", "orders", 0)["offset"]
    expected_offset = 0 if is_control else -1
    return offset != expected_offset, f"the offset after 10 s is {offset}"


run_scenario(run_test, storage_count=1, settings=["initial_shard_count=1"])
