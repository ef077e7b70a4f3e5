"""What the nodes report in their metrics, and keep on their disks."""

import os
from collections.abc import Mapping
from pathlib import Path

from support.cluster import Cluster, Node
from support.http import HttpClient
from support.waiting import wait_until


def sum_metric(nodes: Mapping[int, Node], name: str) -> float:
    texts = (
        HttpClient(n.http_address).send_request("GET", "/metrics").body for n in nodes.values()
    )
    lines = (line for text in texts for line in text.decode().splitlines())
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"forklog_{name}"))


def count_segments(cluster: Cluster) -> int:
    directories = (os.walk(node.data_dir) for node in cluster.storage_nodes.values())
    names = (name for entries in directories for _, _, names in entries for name in names)
    return sum(name.endswith(".segment") for name in names)


def wait_until_evicted(cluster: Cluster) -> None:
    wait_until(lambda: count_segments(cluster) == 0, "all segments to be evicted")


def sum_cpu_times_s(process_ids: list[int]) -> float:
    rows = (Path(f"/proc/{process_id}/stat").read_text().split() for process_id in process_ids)
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")
