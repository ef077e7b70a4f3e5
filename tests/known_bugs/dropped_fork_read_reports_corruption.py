#!/usr/bin/env python3
"""A read that is in progress when its fork is dropped reports "segment corruption" on an intact
disk.

One node. A fork is the only holder of partition 0's records, and its segments also have
partition 1's. strace delays the one disk read of an HTTP request by 10 s, in which the fork is
dropped and its chunks are freed. With --control the fork is not dropped.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from suspects_harness import run_scenario, wait_until

AGENT_HEADERS, READ_CALLS = {"X-Client-Id": "agent-1"}, "pread64,preadv,preadv2"


def read_record(cluster, offset):
    query = f"offset={offset}&limit=1&max_bytes=1000&max_value_bytes=4"
    path = f"/v1/topics/what-if/partitions/0/records?{query}"
    return cluster.send_http(1, "GET", path, None, AGENT_HEADERS, timeout_s=40)


def is_thread_delayed(task_path):
    try:
        return (task_path / "stat").read_text().rpartition(")")[2].split()[0] == "t"
    except OSError:
        return False


def run(cluster, is_control):
    assert cluster.run_command("topic", "create", "events", "--partitions", "2").returncode == 0
    for index in range(200):
        body = {"records": [{"value": os.urandom(30000).hex()}], "expected_offset": index // 2}
        assert (
            cluster.call_http("POST", f"/v1/topics/events/partitions/{index % 2}/records", body)[0]
            == 200
        )
    time.sleep(2)
    # The restart empties the write cache.
    cluster.stop_node(1)
    cluster.start_node(1)
    cluster.wait_until_ready()
    assert (
        cluster.call_http(
            "POST", "/v1/forks", {"name": "what-if", "parent": "events"}, AGENT_HEADERS
        )[0]
        == 201
    )
    assert cluster.open_kafka(1).delete_records("events", 0, 100)["error"] == 0
    assert read_record(cluster, 0)[0] == 200
    tracers = {
        path: subprocess.Popen(
            [
                "strace",
                "-qq",
                "-o",
                os.devnull,
                "-p",
                path.name,
                "-e",
                f"trace={READ_CALLS}",
                "-e",
                f"inject={READ_CALLS}:delay_enter=10s:when=1",
            ]
        )
        for path in Path(f"/proc/{cluster.processes[1].pid}/task").iterdir()
    }
    cluster.tracers += tracers.values()
    wait_until(
        lambda: all("TracerPid:\t0" not in (path / "status").read_text() for path in tracers),
        10,
        "all threads are traced",
    )
    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(read_record, cluster, 40)
        time.sleep(0.5)
        delayed_paths = [path for path in tracers if is_thread_delayed(path)]
        assert delayed_paths and not read.done(), (
            f"no disk read is delayed: {len(tracers)} threads, {read.done() and read.result()}"
        )
        for path in tracers.keys() - delayed_paths:
            tracers[path].kill()
        if not is_control:
            assert cluster.call_http("DELETE", "/v1/forks/what-if", None, AGENT_HEADERS)[0] == 204
        status, reply = read.result()
    message = f"{len(reply['records'])} record" if status == 200 else reply["error"]["message"]
    return "corrupt" in message, f"the read gives {status}: {message}"


run_scenario(
    run,
    storage_count=1,
    settings=["initial_shard_count=1", "memory_limit_mb=32", "segment_size_kb=1024"],
)
