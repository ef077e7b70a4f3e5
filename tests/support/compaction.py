"""Steps of the tests of applications that keep their state in compacted topics."""

import contextlib
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import get_records_path
from support.waiting import TIMEOUT_S, wait_until


@contextlib.contextmanager
def run_program(command: list[str | Path], working_directory: Path) -> Iterator[None]:
    working_directory.mkdir()
    with subprocess.Popen(command, cwd=working_directory) as process:
        try:
            yield
            assert process.poll() is None, "the program has exited"
            process.terminate()
            process.wait(TIMEOUT_S)
        finally:
            process.kill()


def restart_each_node(cluster: Cluster, send_input: Callable[[], None]) -> None:
    """Calls `send_input` while each node is killed."""
    for node_id in cluster.nodes:
        cluster.kill_nodes([node_id])
        send_input()
        cluster.restart_nodes([node_id])


def list_compacted_partitions(cluster: Cluster) -> list[tuple[str, int]]:
    client = ConfluentClient(cluster.bootstrap_servers)
    return [
        (name, index)
        for name, topic in client.admin.list_topics(timeout=TIMEOUT_S).topics.items()
        if client.describe_configs(name)["cleanup.policy"] == "compact"
        for index in topic.partitions
    ]


def wait_for_stored_state(cluster: Cluster) -> None:
    """Waits for a record in a compacted topic, which the next state then overwrites."""
    api, partitions = cluster.open_failover_http(), list_compacted_partitions(cluster)
    wait_until(lambda: any(api.read_values(*item) for item in partitions), "state", interval_s=0.3)


def compact_topics(cluster: Cluster) -> list[str]:
    """Lowers the compacted topics' lag, and waits until one has a hole. Returns all topics."""
    client, api = ConfluentClient(cluster.bootstrap_servers), cluster.open_failover_http()
    partitions = list_compacted_partitions(cluster)
    for name in {name for name, _ in partitions}:
        cluster.run_text_command("topic", "alter", name, "--config=max.compaction.lag.ms=100")

    def has_hole(name: str, partition: int) -> bool:
        records = api.fetch_json("GET", get_records_path(name, partition))["records"]
        return any(record["offset"] != index for index, record in enumerate(records))

    wait_until(lambda: any(has_hole(*item) for item in partitions), "compaction", interval_s=0.3)
    return list(client.admin.list_topics(timeout=TIMEOUT_S).topics)
