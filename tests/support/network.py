"""Nodes in network namespaces on one bridge. The caller is root, and has its own namespace."""

import itertools
import os
import subprocess
from collections.abc import Iterable

from support.cluster import Cluster
from support.waiting import wait_until

GATEWAY_HOST = "10.0.0.254"


def get_host(node_id: int) -> str:
    return f"10.0.0.{node_id}"


def run_shell(script: str, command_prefix: Iterable[str] = ()) -> None:
    subprocess.run([*command_prefix, "sh", "-ec", script], check=True)


def create_namespace(node_id: int) -> tuple[int, list[str]]:
    """Returns the process that holds the new namespace, and the command prefix that enters it."""
    pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
    own_namespace = os.readlink("/proc/self/ns/net")
    wait_until(lambda: os.readlink(f"/proc/{pid}/ns/net") != own_namespace, "the namespace")
    command_prefix = ["nsenter", f"--target={pid}", "--net"]
    run_shell(
        f"ip link add name veth{node_id} type veth peer name eth0 netns {pid};"
        f"ip link set veth{node_id} master br0 up"
    )
    run_shell(
        f"ip link set lo up; ip addr add {get_host(node_id)}/24 dev eth0; ip link set eth0 up;"
        "nft add table ip faults;"
        "nft 'add chain ip faults input { type filter hook input priority 0; }'",
        command_prefix,
    )
    return pid, command_prefix


def create_bridged_nodes(cluster: Cluster, node_count: int) -> list[int]:
    """Like `Cluster.create_nodes`, but each node gets its own namespace and IP address. Returns the
    processes that hold the namespaces."""
    run_shell(
        f"ip link add br0 type bridge; ip addr add {GATEWAY_HOST}/24 dev br0; ip link set br0 up"
    )
    pids = []
    for node_id in range(1, node_count + 1):
        node = cluster.create_node(node_id, get_host(node_id), insecure="true")
        pid, node.command_prefix = create_namespace(node_id)
        pids.append(pid)
    cluster.set_initial_nodes({key: node.peer_address for key, node in cluster.nodes.items()})
    return pids


def cut_links(cluster: Cluster, first_ids: Iterable[int], second_ids: Iterable[int]) -> None:
    """Drops all packets between the two groups of nodes."""
    for pair in itertools.product(first_ids, second_ids):
        for source_id, target_id in itertools.permutations(pair):
            rule = f"nft add rule ip faults input ip saddr {get_host(source_id)} drop"
            run_shell(rule, cluster.nodes[target_id].command_prefix)
