"""Faults, one at a time. All nodes are ready again before the next one starts."""

import ctypes
import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from independent.cluster import NODE_IDS, TMPFS_SIZE, LocalCluster
from independent.membership import move_replicas
from independent.power_loss import remount_volume, shut_down_volume
from independent.splits import split_shards
from independent.target import retry_query

FILE_MAGIC = {
    "wal": b"FLOG_WAL",
    "segment": b"FLOG_SEG",
    "checkpoint": b"FLOGCKPT",
    "blob": b"FLOGBLOB",
}
SECTOR_SIZE = 512
# These can exhaust the pin budget, which stops the continuous forks.
DISK_FAULTS = ("disk_limit", "fill_one_disk", "fill_all_disks")
CLOCK_LAGS_S = [-7200, -40, -3, 3, 40, 7200]
AT_FDCWD, RENAME_EXCHANGE = -100, 2


class FaultInjector:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.copy_directory = cluster.directory / "copy"
        new_ids = itertools.count(max(NODE_IDS) + 1)
        # Each fault takes the three node IDs in a random order.
        self.faults: dict[str, Callable[[list[int]], None]] = {
            "kill_one": partial(self.stop_nodes, 1, signal.SIGKILL),
            "kill_two": partial(self.stop_nodes, 2, signal.SIGKILL),
            "kill_all": partial(self.stop_nodes, 3, signal.SIGKILL),
            "terminate_one": partial(self.stop_nodes, 1, signal.SIGTERM),
            "rolling_restart": self.restart_in_turn,
            "pause_one": partial(self.pause_nodes, 1),
            "pause_two": partial(self.pause_nodes, 2),
            "isolate_one": lambda n: self.block_links(get_links(n[0])),
            "isolate_all": lambda n: self.block_links(set(itertools.permutations(n, 2))),
            "block_outbound": lambda n: self.block_links({(n[0], n[1]), (n[0], n[2])}),
            "block_inbound": lambda n: self.block_links({(n[1], n[0]), (n[2], n[0])}),
            "block_pair": lambda n: self.block_links({(n[0], n[1]), (n[1], n[0])}),
            "disk_limit": self.limit_disk,
            "move_replicas": lambda n: move_replicas(cluster, self.generator, next(new_ids), n),
            "split_shards": lambda _: split_shards(cluster, self.generator),
        }
        for method in ["erase", "restore_copy", "restore_in_place"]:
            self.faults[method] = partial(self.revert_disk, method, False)
            self.faults[f"{method}_with_lagging_peer"] = partial(self.revert_disk, method, True)
        for kind, magic in FILE_MAGIC.items():
            self.faults[f"flip_{kind}"] = partial(self.flip_bits, partial(has_magic, magic=magic))
        if cluster.has_volumes:
            self.faults["power_loss_one"] = lambda n: self.cut_power(n[:1])
            self.faults["power_loss_two"] = lambda n: self.cut_power(n[:2])
            self.faults["power_loss_all"] = lambda _: self.cut_power(cluster.all_node_ids)
        elif cluster.mount_points:
            self.faults["fill_one_disk"] = partial(self.fill_disks, 1)
            self.faults["fill_all_disks"] = partial(self.fill_disks, 3)
        if cluster.wall_clocks:
            self.faults["shift_clock"] = self.shift_clock
        if cluster.object_directory:
            self.faults["hide_store"] = lambda _: self.hide_store([])
            self.faults["hide_store_and_erase"] = lambda n: self.hide_store(n[:1])
        if cluster.replay_node_ids:
            self.add_replay_faults()

    def add_replay_faults(self) -> None:
        replay_ids = self.cluster.replay_node_ids
        # Each takes the IDs of the storage nodes and of the replay nodes, in a random order.
        faults: dict[str, Callable[[list[int], list[int]], None]] = {
            "kill_replay_node": lambda _, r: self.stop_nodes(1, signal.SIGKILL, r),
            "kill_all_replay_nodes": lambda _, r: self.stop_nodes(len(r), signal.SIGKILL, r),
            "kill_both_roles": lambda n, r: self.stop_nodes(2, signal.SIGKILL, [n[0], r[0]]),
            "terminate_replay_node": lambda _, r: self.stop_nodes(1, signal.SIGTERM, r),
            "pause_replay_node": lambda _, r: self.pause_nodes(1, r),
            "pause_all_replay_nodes": lambda _, r: self.pause_nodes(len(r), r),
            "pause_both_roles": lambda n, r: self.pause_nodes(2, [n[0], r[0]]),
            "isolate_replay_node": lambda n, r: self.separate_nodes(r[:1], n + r[1:]),
            "isolate_both_roles": lambda n, r: self.separate_nodes([n[0], r[0]], n[1:] + r[1:]),
            "block_replay_links": lambda n, r: self.separate_nodes(n[:1], r),
            "block_replay_inbound": lambda n, r: self.block_links({(i, r[0]) for i in n}),
            "block_replay_outbound": lambda n, r: self.block_links({(r[0], i) for i in n}),
            "erase_replay_node": lambda _, r: self.revert_disk("erase", False, r),
            "restore_replay_node": lambda _, r: self.revert_disk("restore_copy", False, r),
            "flip_cache": lambda _, r: self.flip_bits(is_cache_file, r),
        }
        if len(replay_ids) > 1:
            faults["drain_replay_node"] = lambda _, r: self.drain_node(r[0])

        def inject_fault(name: str, node_ids: list[int]) -> None:
            faults[name](node_ids, self.generator.sample(replay_ids, len(replay_ids)))

        self.faults |= {name: partial(inject_fault, name) for name in faults}

    def run_faults(self, names: list[str] | None, duration_s: float) -> None:
        if names == []:
            time.sleep(duration_s)
            return
        names = names or list(self.faults)
        if unknown_names := set(names) - set(self.faults):
            raise ValueError(f"unknown faults {unknown_names}; expected {list(self.faults)}")
        deadline = time.monotonic() + duration_s
        time.sleep(4)
        queue: list[str] = []
        while time.monotonic() < deadline:
            queue = queue or self.generator.sample(names, len(names))
            name, node_ids = queue.pop(), self.generator.sample(NODE_IDS, len(NODE_IDS))
            start = time.monotonic()
            print(f"{time.strftime('%T')} {start:.1f} {name} {node_ids}", flush=True)
            self.cluster.recorder.write_event("fault", name=name, node_ids=node_ids)
            self.faults[name](node_ids)
            self.upgrade_due_nodes((time.monotonic() - deadline) / duration_s + 1)
            self.cluster.wait_until_ready()
            if name in DISK_FAULTS:
                self.cluster.recorder.write_event("full_disk", start=start)
            time.sleep(self.generator.uniform(1, 3))

    def upgrade_due_nodes(self, elapsed_fraction: float) -> None:
        """Spreads the upgrades over the first 70% of the run, in a random order of the nodes."""
        binaries, node_count = self.cluster.previous_binaries, len(self.cluster.all_node_ids)
        while binaries and len(binaries) - 1 >= node_count * (1 - elapsed_fraction / 0.7):
            self.cluster.wait_until_ready()
            node_id = self.generator.choice(list(binaries))
            print(f"{time.strftime('%T')} {time.monotonic():.1f} upgrade {node_id}", flush=True)
            del binaries[node_id]
            self.restart_in_turn([node_id])
            if not binaries:
                retry_query(lambda: self.cluster.target.is_upgraded() or None)
                self.cluster.recorder.write_event("upgrade")

    def restart_in_turn(self, node_ids: list[int]) -> None:
        for node_id in node_ids:
            self.cluster.stop_nodes([node_id], signal.SIGTERM)
            self.cluster.wait_until_ready()

    def shift_clock(self, node_ids: list[int]) -> None:
        """One node's wall clock is wrong while all nodes restart in turn."""
        clock = self.cluster.wall_clocks[node_ids[0]]
        clock.set_lag_ns(self.generator.choice(CLOCK_LAGS_S) * 10**9)
        self.hold_fault(has_quorum=True)
        self.restart_in_turn(self.generator.sample(node_ids, len(node_ids)))
        clock.set_lag_ns(0)

    def hold_fault(self, has_quorum: bool) -> None:
        start = time.monotonic()
        time.sleep(self.generator.uniform(1, 5 if has_quorum else 3))
        if not has_quorum:
            self.cluster.recorder.write_event("no_quorum", start=start)

    def stop_nodes(self, count: int, signal_number: int, node_ids: list[int]) -> None:
        self.cluster.stop_nodes(node_ids[:count], signal_number)
        self.hold_fault(has_quorum_without(node_ids[:count]))

    def cut_power(self, node_ids: list[int]) -> None:
        """The nodes are paused first, so that they see no error of their file systems."""
        paths = [self.cluster.get_data_directory(node_id).parent for node_id in node_ids]
        for node_id in node_ids:
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        for path in paths:
            shut_down_volume(path)
        self.cluster.stop_nodes(node_ids)
        for path in paths:
            remount_volume(path)
        self.hold_fault(has_quorum_without(node_ids))

    def pause_nodes(self, count: int, node_ids: list[int]) -> None:
        for node_id in node_ids[:count]:
            process = self.cluster.processes[node_id]
            start = time.monotonic()
            process.send_signal(signal.SIGSTOP)
            # Other threads run until the thread that receives the signal is scheduled.
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.cluster.recorder.write_event("pause", start=start, node_id=node_id)
        self.hold_fault(has_quorum_without(node_ids[:count]))
        for node_id in node_ids[:count]:
            process = self.cluster.processes[node_id]
            if not os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT):
                message = f"another process sent SIGCONT to node {node_id}; the run is invalid"
                self.cluster.recorder.write_event("failure", message=message)
            process.send_signal(signal.SIGCONT)

    def block_links(self, links: set[tuple[int, int]]) -> None:
        self.cluster.proxy.blocked_links = links
        self.hold_fault(has_quorum=not links >= set(itertools.permutations(NODE_IDS, 2)))
        if self.generator.random() < 0.5:
            self.cluster.proxy.close_connections()
        self.cluster.proxy.blocked_links = set()

    def separate_nodes(self, first_ids: list[int], second_ids: list[int]) -> None:
        links = set(itertools.product(first_ids, second_ids))
        self.block_links(links | {(second, first) for first, second in links})

    def drain_node(self, node_id: int) -> None:
        self.cluster.target.run_command("cluster", "drain", str(node_id))
        self.hold_fault(has_quorum=True)
        self.cluster.target.run_command("cluster", "resume", str(node_id))

    def hide_store(self, erased_ids: list[int]) -> None:
        """A regular file replaces the store's directory, so that every request to it fails."""
        directory, path = self.cluster.object_directory, self.cluster.directory / "hidden-objects"
        assert directory is not None
        path.touch()
        exchange_paths(directory, path)
        if erased_ids:
            self.revert_disk("erase", False, erased_ids)
            self.cluster.start_node(erased_ids[0])
        self.hold_fault(has_quorum=True)
        exchange_paths(directory, path)
        path.unlink()

    def revert_disk(self, method: str, has_lagging_peer: bool, node_ids: list[int]) -> None:
        """With a lagging peer, the only node that has the latest appends stays down for a time.

        The other two must not form a quorum in that time.
        """
        target_id = node_ids[0]
        directory = self.cluster.get_data_directory(target_id)
        if has_lagging_peer:
            _, lagging_id, current_id = node_ids
            self.cluster.proxy.blocked_links = get_links(lagging_id)
            time.sleep(1)
        if method != "erase":
            # `cp` fails on files that the running node deletes; such a copy is a valid input.
            subprocess.run(["cp", "-a", directory, self.copy_directory], capture_output=True)
        time.sleep(self.generator.uniform(2, 4))
        self.cluster.stop_nodes([target_id, current_id] if has_lagging_peer else [target_id])
        if method == "restore_in_place":
            options = ["-aI", "--inplace", "--delete"]
            subprocess.run(["rsync", *options, f"{self.copy_directory}/", directory], check=True)
        else:
            shutil.rmtree(directory)
            if method == "restore_copy":
                subprocess.run(["cp", "-a", self.copy_directory, directory], check=True)
        shutil.rmtree(self.copy_directory, ignore_errors=True)
        if has_lagging_peer:
            self.cluster.proxy.close_connections()
            self.cluster.proxy.blocked_links = set()
            self.cluster.start_node(target_id)
            time.sleep(6)

    def flip_bits(self, is_selected: Callable[[Path], bool], node_ids: list[int]) -> None:
        """Flips one bit in a non-zero sector of up to 20 selected files."""
        self.cluster.stop_nodes(node_ids[:1])
        directory = self.cluster.get_data_directory(node_ids[0])
        paths = [path for path in sorted(directory.rglob("*")) if is_selected(path)]
        count = min(len(paths), self.generator.choice([1, 3, 20]))
        for path in self.generator.sample(paths, count):
            data = path.read_bytes()
            starts = range(0, len(data), SECTOR_SIZE)
            start = self.generator.choice([i for i in starts if any(data[i : i + 16])])
            position = min(start + self.generator.randrange(SECTOR_SIZE), len(data) - 1)
            with path.open("r+b") as file:
                file.seek(position)
                file.write(bytes([data[position] ^ (1 << self.generator.randrange(8))]))
            self.cluster.recorder.write_event("bit_flip", path=str(path), position=position)

    def limit_disk(self, node_ids: list[int]) -> None:
        self.cluster.stop_nodes(node_ids[:1])
        paths = self.cluster.get_data_directory(node_ids[0]).rglob("*")
        size_mb = sum(path.stat().st_blocks * 512 for path in paths) >> 20
        self.cluster.start_node(node_ids[0], f"disk_limit_mb={max(size_mb, 1)}")
        time.sleep(6)
        self.cluster.stop_nodes(node_ids[:1])

    def fill_disks(self, count: int, node_ids: list[int]) -> None:
        paths = [self.cluster.get_data_directory(i).parent for i in node_ids[:count]]
        for path in paths:
            # The kernel refuses a size below the current usage, which can grow meanwhile.
            while not resize_tmpfs(path, str(shutil.disk_usage(path).used + 4096)):
                time.sleep(0.01)
        time.sleep(8)
        for path in paths:
            resize_tmpfs(path, TMPFS_SIZE)


def get_links(node_id: int) -> set[tuple[int, int]]:
    return {link for link in itertools.permutations(NODE_IDS, 2) if node_id in link}


def has_quorum_without(node_ids: list[int]) -> bool:
    return len(set(NODE_IDS) - set(node_ids)) >= 2


def exchange_paths(first: Path, second: Path) -> None:
    """Is atomic, since a node would create a missing directory again."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), f"renameat2 cannot exchange {first} and {second}")


def is_cache_file(path: Path) -> bool:
    return "chunk-cache" in path.parts and has_magic(path, b"FLOG")


def has_magic(path: Path, magic: bytes) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(len(magic)) == magic


def resize_tmpfs(path: Path, size: str) -> bool:
    command = ["mount", "-o", f"remount,size={size}", str(path)]
    return subprocess.run(command, capture_output=True).returncode == 0
