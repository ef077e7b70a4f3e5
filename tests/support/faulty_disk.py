"""An in-memory FUSE file system whose writes can hang or fail. It needs root and /dev/fuse."""

import contextlib
import ctypes
import errno
import itertools
import multiprocessing
import os
import resource
import select
import stat
import struct
import time
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from support.cluster import Cluster
from support.volumes import mount_tmpfs

LIBC = ctypes.CDLL(None, use_errno=True)
FUSE_DEVICE = "/dev/fuse"
OPERATION_NAMES = {
    1: "lookup", 2: "forget", 3: "getattr", 4: "setattr", 9: "mkdir", 10: "unlink", 11: "rmdir",
    12: "rename", 14: "open", 15: "read", 16: "write", 17: "statfs", 18: "release", 20: "fsync",
    25: "flush", 26: "init", 27: "opendir", 28: "readdir", 29: "releasedir", 30: "fsyncdir",
    35: "create", 36: "interrupt", 42: "forget", 43: "fallocate", 52: "statx",
}  # fmt: skip
NAME_OFFSETS = {"lookup": 0, "mkdir": 8, "unlink": 0, "rmdir": 0, "rename": 8, "create": 16}
OPEN_FLAGS = 1 | 32  # FOPEN_DIRECT_IO | FOPEN_NOFLUSH
BLOCK_COUNT = 2 << 20


@dataclass
class Fault:
    """The next `count` of `operations` on paths that contain `path` get `error_number`, or hang."""

    operations: list[str]
    path: str = ""
    error_number: int | None = None
    count: int = 1 << 30


class Inode:
    def __init__(self, number: int, mode: int, path: str) -> None:
        self.number, self.mode, self.path = number, mode, path
        self.birth_ns = self.change_ns = time.time_ns()
        self.entries: dict[str, Inode] = {}
        self.link_count, self.open_count = 1, 0
        self.descriptor = os.memfd_create("content")

    def get_size(self) -> tuple[int, int]:
        status = os.fstat(self.descriptor)
        return status.st_size, status.st_blocks

    def encode_attributes(self) -> bytes:
        seconds, nanoseconds = divmod(self.change_ns, 10**9)
        times = (seconds,) * 3 + (nanoseconds,) * 3
        fields = (self.number, *self.get_size(), *times, self.mode, self.link_count)
        return struct.pack("<6Q10I", *fields, 0, 0, 0, 4096, 0)

    def encode_entry(self) -> bytes:
        return struct.pack("<4Q2I", self.number, 0, 0, 0, 0, 0) + self.encode_attributes()

    def release_content(self, link_count: int = 0, open_count: int = 0) -> None:
        self.link_count -= link_count
        self.open_count -= open_count
        if not self.link_count and not self.open_count:
            os.ftruncate(self.descriptor, 0)


class FileSystem:
    def __init__(self, device: int) -> None:
        self.device = device
        self.counter = itertools.count(2)
        self.inodes = {1: Inode(1, stat.S_IFDIR | 0o755, "")}
        self.listings: dict[int, list[tuple[str, Inode]]] = {}
        self.fault = Fault([])

    def send_reply(self, unique: int, body: bytes = b"", error: int = 0) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.writev(self.device, [struct.pack("<IiQ", 16 + len(body), -error, unique), body])

    def add_inode(self, directory: Inode, name: str, mode: int) -> Inode:
        if name in directory.entries:
            raise OSError(errno.EEXIST, name)
        inode = Inode(next(self.counter), mode, f"{directory.path}/{name}")
        self.inodes[inode.number] = directory.entries[name] = inode
        return inode

    def handle_request(self, request: bytes) -> None:
        _, opcode, unique, number = struct.unpack_from("<IIQQ", request)
        operation, inode, fault = OPERATION_NAMES.get(opcode), self.inodes[number or 1], self.fault
        if operation is None:
            self.send_reply(unique, error=errno.ENOSYS)
        elif fault.count and operation in fault.operations and fault.path in inode.path:
            fault.count -= 1
            if fault.error_number:
                self.send_reply(unique, error=fault.error_number)
        elif operation not in ("forget", "interrupt"):
            try:
                self.send_reply(unique, self.run_operation(operation, inode, request[40:]))
            except OSError as error:
                self.send_reply(unique, error=error.errno)
            except KeyError:
                self.send_reply(unique, error=errno.ENOENT)

    def run_operation(self, operation: str, inode: Inode, body: bytes) -> bytes:
        names = []
        if operation in NAME_OFFSETS:
            names = [name.decode() for name in body[NAME_OFFSETS[operation] :].split(b"\0")]
        match operation:
            case "init":
                flags = 1 | 1 << 5 | 1 << 18 | 1 << 22
                return struct.pack("<4I2H2I2H32x", 7, 39, 0, flags, 64, 48, 1 << 20, 1, 256, 0)
            case "lookup":
                return inode.entries[names[0]].encode_entry()
            case "getattr" | "setattr":
                if operation == "setattr" and struct.unpack_from("<I", body)[0] & 8:
                    os.ftruncate(inode.descriptor, struct.unpack_from("<Q", body, 16)[0])
                return bytes(16) + inode.encode_attributes()
            case "statx":
                times = [inode.change_ns, inode.birth_ns, inode.change_ns, inode.change_ns]
                fields = (0xFFF, 4096, 0, inode.link_count, 0, 0, inode.mode, 0, inode.number)
                head = struct.pack("<IIQ3I2H4Q", *fields, *inode.get_size(), 0)
                tail = b"".join(struct.pack("<qI4x", *divmod(value, 10**9)) for value in times)
                return bytes(32) + head + tail + bytes(128)
            case "mkdir":
                return self.add_inode(inode, names[0], stat.S_IFDIR | 0o755).encode_entry()
            case "create":
                child = self.add_inode(inode, names[0], stat.S_IFREG | 0o600)
                return child.encode_entry() + self.run_operation("open", child, b"")
            case "unlink" | "rmdir":
                if inode.entries[names[0]].entries:
                    raise OSError(errno.ENOTEMPTY, names[0])
                inode.entries.pop(names[0]).release_content(link_count=1)
            case "rename":
                target = self.inodes[struct.unpack_from("<Q", body)[0]]
                child = inode.entries.pop(names[0])
                if replaced := target.entries.get(names[1]):
                    replaced.release_content(link_count=1)
                child.path, target.entries[names[1]] = f"{target.path}/{names[1]}", child
            case "open":
                inode.open_count += 1
                return struct.pack("<QII", 0, OPEN_FLAGS, 0)
            case "release":
                inode.release_content(open_count=1)
            case "opendir":
                self.listings[handle := next(self.counter)] = list(inode.entries.items())
                return struct.pack("<QII", handle, 0, 0)
            case "releasedir":
                del self.listings[struct.unpack_from("<Q", body)[0]]
            case "readdir":
                handle, offset, size = struct.unpack_from("<QQI", body)
                reply = b""
                for index, (name, child) in enumerate(self.listings[handle][offset:], offset + 1):
                    item = struct.pack("<QQII", child.number, index, len(name), child.mode >> 12)
                    item += name.encode() + bytes(-len(name) % 8)
                    if len(reply) + len(item) > size:
                        break
                    reply += item
                return reply
            case "read":
                _, offset, size = struct.unpack_from("<QQI", body)
                return os.pread(inode.descriptor, size, offset)
            case "write":
                _, offset, size = struct.unpack_from("<QQI", body)
                os.pwrite(inode.descriptor, body[40 : 40 + size], offset)
                inode.change_ns = time.time_ns()
                return struct.pack("<II", size, 0)
            case "fallocate":
                _, offset, length, mode = struct.unpack_from("<QQQI", body)
                LIBC.fallocate(inode.descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length))
            case "statfs":
                counts = (BLOCK_COUNT,) * 3 + (1 << 20, 1 << 19)
                return struct.pack("<5Q4I24x", *counts, 4096, 255, 4096, 0)
        return b""

    def serve_requests(self, control: Connection) -> None:
        buffer = bytearray((1 << 20) + 8192)
        while True:
            if control in select.select([self.device, control], [], [])[0]:
                self.fault = control.recv()
                continue
            with contextlib.suppress(BlockingIOError, FileNotFoundError):
                length = os.readv(self.device, [buffer])
                self.handle_request(bytes(memoryview(buffer)[:length]))


class FaultyDisk:
    """Mounts a `FileSystem`, which runs in a child process. Create it before any thread."""

    def __init__(self, mount_point: Path) -> None:
        mount_point.mkdir()
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        device = os.open(FUSE_DEVICE, os.O_RDWR | os.O_NONBLOCK)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        if LIBC.mount(b"faulty", bytes(mount_point), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), f"cannot mount {mount_point}")
        self.control, child_control = multiprocessing.Pipe()
        multiprocessing.get_context("fork").Process(
            target=lambda: FileSystem(device).serve_requests(child_control), daemon=True
        ).start()
        os.close(device)

    def inject_fault(self, fault: Fault) -> None:
        self.control.send(fault)


def start_on_faulty_disk(cluster: Cluster) -> FaultyDisk:
    """Starts node 1 on the returned disk, and the other nodes on tmpfs."""
    disk = FaultyDisk(cluster.directory / "disk")
    mount_tmpfs(cluster.directory / "tmpfs", 2 << 30)
    for node_id, node in cluster.nodes.items():
        volume = "disk" if node_id == 1 else "tmpfs"
        node.update_settings(data_dir=cluster.directory / volume / str(node_id))
    cluster.initialize()
    return disk
