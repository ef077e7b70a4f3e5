"""An in-memory FUSE file system whose power loss discards every change that was not synced.

Ext4 on a loop device keeps a direct write that has reached the device, and so hides a missing sync.
The caller is root, and has its own mount namespace. <linux/fuse.h> defines the messages.
"""

import contextlib
import ctypes
import errno
import itertools
import multiprocessing
import os
import select
import stat
import struct
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

OPERATION_NAMES = {
    1: "lookup", 2: "forget", 3: "getattr", 4: "setattr", 9: "mkdir", 10: "unlink", 11: "rmdir",
    12: "rename", 13: "link", 14: "open", 15: "read", 16: "write", 17: "statfs", 18: "release",
    20: "fsync", 26: "init", 27: "opendir", 28: "readdir", 29: "releasedir", 30: "fsyncdir",
    35: "create", 36: "interrupt", 42: "forget", 43: "fallocate", 52: "statx",
}  # fmt: skip
# Where the names start in a request's body.
NAME_OFFSETS = {"lookup": 0, "mkdir": 8, "unlink": 0, "rmdir": 0, "rename": 8, "create": 16}
HEADER_LENGTH = 40
MAX_WRITE_LENGTH = 1 << 20
# FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_PARALLEL_DIROPS | FUSE_MAX_PAGES
INIT_FLAGS = 1 | 1 << 5 | 1 << 18 | 1 << 22
# FOPEN_DIRECT_IO | FOPEN_NOFLUSH, so the kernel caches no data.
OPEN_REPLY = struct.pack("<QII", 0, 1 | 32, 0)
FATTR_SIZE, PUNCH_HOLE_MODE = 8, 3
BLOCK_SIZE, BLOCK_COUNT = 4096, 2 << 20


class Change(NamedTuple):
    offset: int
    # None sets the file's length to `offset`.
    data: bytes | None

    def apply_to(self, content: bytearray) -> None:
        content.extend(bytes(max(0, self.offset - len(content))))
        if self.data is None:
            del content[self.offset :]
        else:
            content[self.offset : self.offset + len(self.data)] = self.data

    def is_synced_by(self, write: "Change") -> bool:
        """A write with O_DSYNC also syncs the file's length, and the writes that it overlaps."""
        return self.data is None or (
            self.offset < write.offset + len(write.data)
            and write.offset < self.offset + len(self.data)
        )


class Inode:
    def __init__(self, number: int, mode: int) -> None:
        self.number, self.mode, self.link_count = number, mode, 1
        self.birth_ns = self.change_ns = self.durable_change_ns = time.time_ns()
        self.content, self.durable_content = bytearray(), bytearray()
        self.unsynced_changes: list[Change] = []
        self.entries: dict[str, Inode] = {}
        self.durable_entries: dict[str, Inode] = {}

    def add_change(self, change: Change) -> None:
        change.apply_to(self.content)
        self.unsynced_changes.append(change)
        self.change_ns = time.time_ns()

    def replace_entry(self, name: str, child: "Inode | None") -> None:
        if previous := self.entries.pop(name, None):
            previous.link_count -= 1
        if child:
            self.entries[name] = child
        self.change_ns = time.time_ns()

    def sync_changes(self, write: Change | None) -> None:
        changes, self.unsynced_changes = self.unsynced_changes, []
        for change in changes:
            if write is None or change.is_synced_by(write):
                change.apply_to(self.durable_content)
            else:
                self.unsynced_changes.append(change)
        self.durable_entries, self.durable_change_ns = dict(self.entries), self.change_ns

    def get_sizes(self) -> tuple[int, int]:
        """In bytes and in sectors."""
        return len(self.content), -(-len(self.content) // 512)

    def encode_attributes(self) -> bytes:
        seconds, nanoseconds = divmod(self.change_ns, 10**9)
        fields = (self.number, *self.get_sizes(), *[seconds] * 3, *[nanoseconds] * 3)
        return struct.pack("<6Q10I", *fields, self.mode, self.link_count, 0, 0, 0, BLOCK_SIZE, 0)

    def encode_statx(self) -> bytes:
        fields = (0xFFF, BLOCK_SIZE, 0, self.link_count, 0, 0, self.mode, 0, self.number)
        times = [self.change_ns, self.birth_ns, self.change_ns, self.change_ns]
        timestamps = b"".join(struct.pack("<qI4x", *divmod(value, 10**9)) for value in times)
        return struct.pack("<32xIIQ3I2H4Q", *fields, *self.get_sizes(), 0) + timestamps + bytes(128)

    def encode_entry(self) -> bytes:
        return struct.pack("<Q32x", self.number) + self.encode_attributes()


class FileSystem:
    def __init__(self, device: int) -> None:
        self.device = device
        self.numbers = itertools.count(2)
        self.inodes = {1: Inode(1, stat.S_IFDIR | 0o755)}
        self.listings: dict[int, list[tuple[str, Inode]]] = {}
        # The IDs of the requests that wait for a sync, or None while syncs complete.
        self.held_request_ids: list[int] | None = None
        self.has_power = True

    def hold_syncs(self) -> None:
        self.held_request_ids = []

    def cut_power(self) -> None:
        for request_id in self.held_request_ids or []:
            self.send_reply(request_id, error_number=errno.EIO)
        self.held_request_ids, self.has_power = None, False

    def restore_power(self) -> int:
        discarded_count = sum(len(inode.unsynced_changes) for inode in self.inodes.values())
        for inode in self.inodes.values():
            inode.content, inode.unsynced_changes = bytearray(inode.durable_content), []
            inode.entries, inode.change_ns = dict(inode.durable_entries), inode.durable_change_ns
            inode.link_count = 0
        reachable = [self.inodes[1]]
        for inode in reachable:
            inode.link_count += 1
            reachable += inode.entries.values()
        self.has_power = True
        return discarded_count

    def send_reply(self, request_id: int, body: bytes = b"", error_number: int = 0) -> None:
        header = struct.pack("<IiQ", 16 + len(body), -error_number, request_id)
        # The kernel has forgotten an interrupted request.
        with contextlib.suppress(FileNotFoundError):
            os.writev(self.device, [header, body])

    def handle_request(self, request: bytes) -> None:
        _, opcode, request_id, number = struct.unpack_from("<IIQQ", request)
        operation, body = OPERATION_NAMES.get(opcode), request[HEADER_LENGTH:]
        if operation in ("forget", "interrupt"):
            return
        if operation is None or not self.has_power:
            return self.send_reply(request_id, b"", errno.EIO if operation else errno.ENOSYS)
        try:
            inode = self.inodes[number or 1]
            reply = self.run_operation(operation, inode, body)
        except (OSError, KeyError) as error:
            return self.send_reply(request_id, b"", getattr(error, "errno", errno.ENOENT))
        is_write = operation == "write"
        is_sync = is_write and struct.unpack_from("<I", body, 32)[0] & os.O_DSYNC
        if is_sync or operation in ("fsync", "fsyncdir"):
            if self.held_request_ids is not None:
                return self.held_request_ids.append(request_id)
            inode.sync_changes(inode.unsynced_changes[-1] if is_write else None)
        self.send_reply(request_id, reply)

    def create_inode(self, directory: Inode, name: str, mode: int) -> Inode:
        if name in directory.entries:
            raise OSError(errno.EEXIST, name)
        inode = Inode(next(self.numbers), mode)
        self.inodes[inode.number] = inode
        directory.replace_entry(name, inode)
        return inode

    def encode_listing(self, handle: int, offset: int, max_length: int) -> bytes:
        reply = b""
        for index, (name, child) in enumerate(self.listings[handle][offset:], offset + 1):
            item = struct.pack("<QQII", child.number, index, len(name), child.mode >> 12)
            item += name.encode() + bytes(-len(name) % 8)
            if len(reply) + len(item) > max_length:
                break
            reply += item
        return reply

    def run_operation(self, operation: str, inode: Inode, body: bytes) -> bytes:
        names = []
        if operation in NAME_OFFSETS:
            names = body[NAME_OFFSETS[operation] :].decode().split("\0")
        match operation:
            case "init":
                fields = (7, 39, 0, INIT_FLAGS, 64, 48, MAX_WRITE_LENGTH, 1, 256, 0)
                return struct.pack("<4I2H2I2H32x", *fields)
            case "lookup":
                return inode.entries[names[0]].encode_entry()
            case "getattr" | "setattr":
                if operation == "setattr" and struct.unpack_from("<I", body)[0] & FATTR_SIZE:
                    inode.add_change(Change(struct.unpack_from("<Q", body, 16)[0], None))
                return bytes(16) + inode.encode_attributes()
            case "statx":
                return inode.encode_statx()
            case "mkdir":
                return self.create_inode(inode, names[0], stat.S_IFDIR | 0o755).encode_entry()
            case "create":
                child = self.create_inode(inode, names[0], stat.S_IFREG | 0o600)
                return child.encode_entry() + OPEN_REPLY
            case "unlink" | "rmdir":
                if inode.entries[names[0]].entries:
                    raise OSError(errno.ENOTEMPTY, names[0])
                inode.replace_entry(names[0], None)
            case "link":
                child, name = self.inodes[struct.unpack_from("<Q", body)[0]], body[8:-1].decode()
                child.link_count += 1
                inode.replace_entry(name, child)
                return child.encode_entry()
            case "rename":
                child = inode.entries[names[0]]
                child.link_count += 1
                inode.replace_entry(names[0], None)
                self.inodes[struct.unpack_from("<Q", body)[0]].replace_entry(names[1], child)
            case "open":
                return OPEN_REPLY
            case "opendir":
                self.listings[handle := next(self.numbers)] = list(inode.entries.items())
                return struct.pack("<QII", handle, 0, 0)
            case "releasedir":
                del self.listings[struct.unpack_from("<Q", body)[0]]
            case "readdir":
                return self.encode_listing(*struct.unpack_from("<QQI", body))
            case "read":
                _, offset, length = struct.unpack_from("<QQI", body)
                return bytes(inode.content[offset : offset + length])
            case "write":
                _, offset, length = struct.unpack_from("<QQI", body)
                inode.add_change(Change(offset, body[-length:]))
                return struct.pack("<II", length, 0)
            case "fallocate":
                _, offset, length, mode = struct.unpack_from("<QQQI", body)
                if mode != PUNCH_HOLE_MODE:
                    raise OSError(errno.EOPNOTSUPP, f"fallocate with mode {mode}")
                if offset < len(inode.content):
                    length = min(length, len(inode.content) - offset)
                    inode.add_change(Change(offset, bytes(length)))
            case "statfs":
                counts = [BLOCK_COUNT] * 5
                return struct.pack("<5Q4I24x", *counts, BLOCK_SIZE, 255, BLOCK_SIZE, 0)
        return b""

    def serve_requests(self, control: Connection) -> None:
        buffer = memoryview(bytearray(MAX_WRITE_LENGTH + 2 * BLOCK_SIZE))
        while True:
            if control in select.select([self.device, control], [], [])[0]:
                control.send(getattr(self, control.recv())())
                continue
            try:
                length = os.readv(self.device, [buffer])
            except (BlockingIOError, FileNotFoundError):
                continue
            self.handle_request(bytes(buffer[:length]))


class VolatileDisk:
    """Mounts a `FileSystem`, which runs in a forked process. Create it before any thread."""

    def __init__(self, mount_point: Path) -> None:
        mount_point.mkdir(parents=True)
        device = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.mount(b"volatile", bytes(mount_point), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), f"cannot mount a FUSE file system at {mount_point}")
        self.control, child_control = multiprocessing.Pipe()
        serve_requests = FileSystem(device).serve_requests
        context = multiprocessing.get_context("fork")
        context.Process(target=serve_requests, args=[child_control], daemon=True).start()
        os.close(device)

    def call_method(self, name: str) -> Any:
        self.control.send(name)
        return self.control.recv()

    def hold_syncs(self) -> None:
        """Until `cut_power`, no sync completes, but all other requests do."""
        self.call_method("hold_syncs")

    def cut_power(self) -> None:
        """All requests fail with EIO, so that a killed process can exit."""
        self.call_method("cut_power")

    def restore_power(self) -> int:
        """Returns the number of writes and truncations that it has discarded."""
        return self.call_method("restore_power")
