"""Measures production's p99 in each 5 s around faults or operations, on a new local cluster.

The load is the `freight` profile without agents. The first fault starts with the third interval.
`cut`, `silence`, `slow-link` and `power-loss` need root and an own network namespace, as from
`unshare --net`.
"""

import argparse
import atexit
import collections
import contextlib
import functools
import itertools
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.network import create_bridged_nodes, create_namespace, run_shell
from support.node import get_binary
from support.raw import (
    BATCH_HEADER_SIZE,
    RawClient,
    build_batch,
    encode_frame,
    encode_string,
    replace_payload,
)

INTERVAL_S = 5
BASELINE_INTERVAL_COUNT = 2
LOAD_START_DELAY_S = 8
ZONE_COUNT = 3
# The time for a throttled node's pauses, and their period.
PAUSE_S, THROTTLE_PERIOD_S = 0.03, 0.1
LINK_DELAY_MS, SLOW_DISK_IOPS = 20, 50
COPY_TIMEOUT_S = 600
NOT_LEADER_OR_FOLLOWER = 6
CHURN_IDS_PER_S, CHURN_WINDOW = 20_000, 200


def print_status(cluster: Cluster) -> None:
    status = cluster.get_status([2])
    leader_counts = [node["leader_count"] for node in status["nodes"]]
    print("leaderships:", *leader_counts, *(text for text in status["problems"] if "slow" in text))


def throttle_node(cluster: Cluster, duration_s: float) -> None:
    for _ in range(int(duration_s / THROTTLE_PERIOD_S)):
        cluster.nodes[1].pause()
        time.sleep(PAUSE_S)
        cluster.nodes[1].resume()
        time.sleep(THROTTLE_PERIOD_S - PAUSE_S)
    print_status(cluster)


def delay_link(cluster: Cluster, duration_s: float) -> None:
    script = Path(__file__).with_name("delay_packets.py")
    command = [sys.executable, str(script), str(LINK_DELAY_MS), str(duration_s)]
    subprocess.run([*cluster.nodes[1].command_prefix, *command], check=True)
    print_status(cluster)


def limit_disk(cluster: Cluster, duration_s: float) -> None:
    """Needs cgroup v1, and a temporary directory on a whole disk."""
    node, group = cluster.nodes[1], Path("/sys/fs/cgroup/blkio", f"forklog-{os.getpid()}")
    device = os.stat(node.data_dir).st_dev
    group.mkdir()
    try:
        limit = f"{os.major(device)}:{os.minor(device)} {SLOW_DISK_IOPS}"
        (group / "blkio.throttle.write_iops_device").write_text(limit)
        (group / "cgroup.procs").write_text(str(node.pid))
        time.sleep(duration_s)
        print_status(cluster)
    finally:
        (group.parent / "cgroup.procs").write_text(str(node.pid))
        group.rmdir()


def pause_node(cluster: Cluster, duration_s: float) -> None:
    cluster.nodes[1].pause()
    time.sleep(duration_s)
    cluster.nodes[1].resume()


def cut_off_node(_: Cluster, duration_s: float, is_cut_from_clients: bool = False) -> None:
    """One command drops all packets of node 1, so the fault has one start time."""
    matches = [("forward", "iifname"), ("forward", "oifname")]
    if is_cut_from_clients:
        matches += [("input", "iifname"), ("output", "oifname")]
    rules = "".join(
        f"add chain bridge faults {hook} {{ type filter hook {hook} priority 0; }};"
        f"add rule bridge faults {hook} {interface} veth1 drop;"
        for hook, interface in matches
    )
    run_shell(f"nft 'add table bridge faults; {rules}'")
    time.sleep(duration_s)
    run_shell("nft delete table bridge faults")


def kill_and_start(cluster: Cluster, node_ids: list[int], duration_s: float) -> None:
    cluster.kill_nodes(node_ids)
    time.sleep(duration_s)
    print_status(cluster)
    cluster.start_nodes(node_ids)


def cut_power(cluster: Cluster, _: float) -> None:
    """All nodes restart at once. Their sockets vanish, and the clients get no packet about that."""
    run_shell(";".join(f"ip link set veth{node_id} nomaster" for node_id in cluster.nodes))
    cluster.kill_nodes(cluster.nodes)
    for node_id, node in cluster.nodes.items():
        run_shell(f"ip link delete veth{node_id}")
        pid, node.command_prefix = create_namespace(node_id)
        atexit.register(os.kill, pid, signal.SIGKILL)
    run_shell("ip neighbour flush dev br0")
    cluster.start_nodes(cluster.nodes)


def restart_each_node(cluster: Cluster, _: float) -> None:
    for node_id in cluster.nodes:
        cluster.stop_nodes([node_id])
        cluster.restart_nodes([node_id])
        cluster.wait_until_healthy()


def drain_node(cluster: Cluster, _: float) -> None:
    cluster.run_text_command("cluster", "drain", "1")


def rebuild_node(cluster: Cluster, _: float) -> None:
    cluster.stop_nodes([1])
    shutil.rmtree(cluster.nodes[1].data_dir)
    cluster.start_nodes([1])
    cluster.wait_until_healthy(COPY_TIMEOUT_S)


def churn_producers(cluster: Cluster, duration_s: float, has_new_ids: bool = True) -> None:
    """Each of very many producer IDs appends one record to the same partition, and then the topic
    is forked. Without `has_new_ids`, one producer sends as many requests.
    """
    topic = f"churn-{time.monotonic_ns()}"
    cluster.create_topic(topic, 1)
    template, start_time = build_batch([b"value"], producer_id=0), time.monotonic()
    prefix = struct.pack(">hhii", -1, -1, 30_000, 1) + encode_string(topic.encode())
    prefix += struct.pack(">iii", 1, 0, len(template))

    def encode_request(index: int) -> bytes:
        producer_id, sequence = (index, 0) if has_new_ids else (0, index)
        batch = template[:43] + struct.pack(">qhi", producer_id, 0, sequence) + template[57:]
        batch = replace_payload(batch, "none", template[BATCH_HEADER_SIZE:])
        return encode_frame(0, 3, b"churn", prefix + batch)

    id_count, error_counts = int(duration_s * CHURN_IDS_PER_S), collections.Counter[int]()
    with contextlib.closing(RawClient(cluster)) as client:
        connection = client.connect_leader(topic)
        for first_id in range(0, id_count, CHURN_WINDOW):
            time.sleep(max(0, start_time + first_id / CHURN_IDS_PER_S - time.monotonic()))
            requests = b"".join(map(encode_request, range(first_id, first_id + CHURN_WINDOW)))
            while True:
                connection.socket.sendall(requests)
                # The error code precedes two offsets and the throttle time.
                frames = (connection.receive_frame() or b"" for _ in range(CHURN_WINDOW))
                codes = [int.from_bytes(frame[-22:-20], "big") for frame in frames]
                error_counts.update(codes)
                if NOT_LEADER_OR_FOLLOWER not in codes:
                    break
                connection = client.connect_leader(topic)
    print("requests by error code:", dict(error_counts))
    cluster.run_command("fork", "create", f"{topic}-fork", "--parent", topic)
    resident_pages = (
        Path(f"/proc/{node.pid}/statm").read_text().split()[1] for node in cluster.nodes.values()
    )
    print("resident MB:", *(int(count) * mmap.PAGESIZE // 10**6 for count in resident_pages))


def wait_for_removal(cluster: Cluster) -> None:
    """The command returns once the replicas of node 1 have moved."""
    command = [str(get_binary()), "cluster", "remove", "1"]
    command.append(f"--bootstrap-server={cluster.get_bootstrap_servers([2])}")
    subprocess.run(command, check=True, capture_output=True, timeout=COPY_TIMEOUT_S)


def remove_dead_node(cluster: Cluster, _: float) -> None:
    cluster.kill_nodes([1])
    wait_for_removal(cluster)


FAULTS: dict[str, Callable[[Cluster, float], None]] = {
    "none": lambda _, duration_s: time.sleep(duration_s),
    "throttle": throttle_node,
    "slow-link": delay_link,
    "slow-disk": limit_disk,
    "pause": pause_node,
    "cut": cut_off_node,
    "silence": lambda cluster, duration_s: cut_off_node(cluster, duration_s, True),
    "kill": lambda cluster, duration_s: kill_and_start(cluster, [1], duration_s),
    "zone": lambda cluster, duration_s: kill_and_start(
        cluster, list(cluster.nodes)[::ZONE_COUNT], duration_s
    ),
    "power-loss": cut_power,
    "rolling-restart": restart_each_node,
    "drain": drain_node,
    "rebuild": rebuild_node,
    "producer-churn": churn_producers,
    "producer-churn-control": functools.partial(churn_producers, has_new_ids=False),
    "remove-dead": remove_dead_node,
}


def start_load(
    cluster: Cluster, arguments: argparse.Namespace, client: str, start_time_ms: int
) -> subprocess.Popen[str]:
    command = [
        *(str(get_binary()), "bench", "--profile=freight", "--json"),
        *("--agents=0", "--idle-forks=0", "--warmup-s=5"),
        f"--bootstrap-server={cluster.bootstrap_servers}",
        f"--phase-s={arguments.phase_s}",
        f"--history-mb={arguments.history_mb}",
        f"--client={client}",
        f"--start-at={start_time_ms}",
        *arguments.bench_options,
    ]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def wait_for_phase(load: subprocess.Popen[str]) -> None:
    output = ""
    for line in load.stderr or ():
        if line.startswith("Measuring"):
            return
        output += line
    raise SystemExit(f"forklog bench ended before its measured phase:\n{output}")


def apply_faults(cluster: Cluster, arguments: argparse.Namespace) -> dict[int, str]:
    """Returns each fault by the index of its first interval. A whole interval follows each."""
    phase_start_time, interval_index, faults = time.monotonic(), BASELINE_INTERVAL_COUNT, {}
    for fault in arguments.faults:
        time.sleep(max(0, phase_start_time + interval_index * INTERVAL_S - time.monotonic()))
        faults[interval_index], start_time = fault, time.monotonic()
        FAULTS[fault](cluster, arguments.fault_s)
        print(f"{fault} took {time.monotonic() - start_time:.1f} s")
        interval_index = int((time.monotonic() - phase_start_time) / INTERVAL_S) + 2
    return faults


def print_intervals(client: str, report: str, faults: dict[int, str]) -> None:
    phase = json.loads(report)["control"]
    print(f"{client}, p99/maximum in ms:", end="")
    for index, pair in enumerate(
        zip(phase["interval_p99_ms"], phase["interval_max_ms"], strict=True)
    ):
        print(
            f"\n  {faults[index]}:" if index in faults else "",
            "{:.1f}/{:.0f}".format(*pair),
            end="",
        )
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--history-mb", type=int, default=0)
    parser.add_argument("--fault-s", type=float, default=14)
    parser.add_argument("--phase-s", type=int, default=40)
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE for each node")
    parser.add_argument("--server-binary", type=Path, help="for the nodes, such as a release")
    parser.add_argument("--clients", default="builtin", help="each has a load of its own")
    parser.add_argument("faults", type=lambda text: text.split(","), help=", ".join(FAULTS))
    parser.add_argument("bench_options", nargs=argparse.REMAINDER, help="for `forklog bench`")
    arguments = parser.parse_args()
    if unknown_faults := set(arguments.faults) - set(FAULTS):
        parser.error(f"unknown faults: {', '.join(sorted(unknown_faults))}")
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        settings = {"memory_limit_mb": 1024, "production_threads": 2}
        cluster = Cluster(directory, settings, arguments.server_binary)
        cleanup.callback(cluster.close)
        cluster.update_settings(**dict(setting.split("=", 1) for setting in arguments.set))
        if {"cut", "silence", "slow-link", "power-loss"} & set(arguments.faults):
            for pid in create_bridged_nodes(cluster, arguments.nodes):
                cleanup.callback(os.kill, pid, signal.SIGKILL)
        else:
            cluster.create_nodes(arguments.nodes)
        for node_id, node in cluster.nodes.items():
            node.update_settings(rack=f"zone-{node_id % ZONE_COUNT}")
        cluster.initialize()
        # The start time names a load's topic.
        start_times_ms = itertools.count(int((time.time() + LOAD_START_DELAY_S) * 1000))
        loads = {}
        for client in arguments.clients.split(","):
            loads[client] = start_load(cluster, arguments, client, next(start_times_ms))
            cleanup.callback(loads[client].terminate)
        for load in loads.values():
            wait_for_phase(load)
        faults = apply_faults(cluster, arguments)
        for client, load in loads.items():
            report, log = load.communicate()
            print_intervals(client, report, faults)
            print(log.splitlines()[-1])


if __name__ == "__main__":
    main()
