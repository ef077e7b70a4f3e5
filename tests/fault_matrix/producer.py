"""Sends a workload through a driver process, and records the history.

A driver takes the arguments `[SETTING...] BOOTSTRAP_SERVERS TOPIC`. For each input line
`PARTITION KEY VALUE` it sends a record, without waiting for earlier ones. Its output lines are:

    acknowledged KEY PARTITION OFFSET
    failed KEY MESSAGE
    fatal MESSAGE

With the PARTITION -1 the record has neither key nor partition. Java and Python have that case.
After `fatal` the driver is replaced, as an application would replace its producer.
"""

import contextlib
import random
import subprocess
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_matrix.checker import Acknowledgement, FatalError, History, Send

TOPIC_SUFFIX = ".topic"
FORK_SUFFIX = ".fork"
MAX_TOPIC_BATCH_BYTES = 100_000
# The server's fixed limit.
MAX_FORK_BATCH_BYTES = 1_048_588
# For each partition. One batch of so many ordinary records is below MAX_TOPIC_BATCH_BYTES.
MAX_PENDING_COUNT = 500
SEND_INTERVAL_S = 0.03


class Producer:
    def __init__(self, command: list[str], partition_count: int, records_per_s: int) -> None:
        """With a `partition_count` of 0, the client chooses the partitions."""
        self.command = command
        self.topic = command[-1]
        self.max_burst_size = round(2 * records_per_s * SEND_INTERVAL_S)
        self.history = History(partition_count or 1, is_unkeyed=not partition_count)
        self.pending_keys: list[set[str]] = [set() for _ in range(partition_count or 1)]
        # The partitions that get an oversized record next.
        self.oversized_partitions: deque[int] = deque()
        self.random = random.Random(self.topic)
        self.is_sending = True
        self.stop_event = threading.Event()

    def run_drivers(self, log_path: Path) -> None:
        """Runs one driver after another, until `stop_event` is set."""
        while not self.stop_event.is_set():
            pipe = subprocess.PIPE
            with (
                log_path.open("ab") as log,
                contextlib.suppress(BrokenPipeError),
                subprocess.Popen(self.command, stdin=pipe, stdout=pipe, stderr=log) as self.process,
                ThreadPoolExecutor(1) as executor,
            ):
                reader = executor.submit(self.read_events)
                while not self.stop_event.wait(SEND_INTERVAL_S) and not reader.done():
                    self.send_burst()
                self.process.kill()
            if not reader.result() and not self.stop_event.is_set():
                raise RuntimeError(f"{self.command} exited: {log_path.read_text()[-2000:]}")
            if not self.stop_event.is_set():
                for keys in self.pending_keys:
                    keys.clear()

    def stop_driver(self) -> None:
        self.stop_event.set()
        self.process.kill()

    def send_burst(self) -> None:
        count = self.random.randint(0, self.max_burst_size) if self.is_sending else 0
        for partition in self.random.choices(range(len(self.pending_keys)), k=count):
            if len(self.pending_keys[partition]) < MAX_PENDING_COUNT:
                self.send_record(partition, self.random.randbytes(4).hex() * 6)
        if self.oversized_partitions:
            is_fork = self.topic.endswith(FORK_SUFFIX)
            # No codec shrinks the value below the number of its random bytes.
            size = MAX_FORK_BATCH_BYTES if is_fork else MAX_TOPIC_BATCH_BYTES
            value = self.random.randbytes(size).hex()
            self.send_record(self.oversized_partitions.popleft(), value)
        self.process.stdin.flush()

    def send_record(self, partition: int, value: str) -> None:
        key = f"{self.topic}/{len(self.history.sends)}"
        self.history.sends[key] = Send(time.monotonic(), partition, value)
        self.pending_keys[partition].add(key)
        line = (
            f"-1 {key} {key}:{value}" if self.history.is_unkeyed else f"{partition} {key} {value}"
        )
        self.process.stdin.write(f"{line}\n".encode())

    def read_events(self) -> bool:
        """Returns True after a fatal error, and False at the end of the driver's output."""
        try:
            for line in self.process.stdout:
                if not line.endswith(b"\n"):
                    break
                now = time.monotonic()
                match line.decode().split():
                    case ["acknowledged", key, partition, offset]:
                        acknowledgement = Acknowledgement(now, key, int(partition), int(offset))
                        self.history.acknowledgements.append(acknowledgement)
                    case ["failed", key, *words]:
                        self.history.failures[key] = " ".join(words)
                    case ["fatal", *words]:
                        self.history.fatal_errors.append(FatalError(now, " ".join(words)))
                        return True
                    case _:
                        raise ValueError(f"{self.command} printed the invalid line {line!r}")
                self.pending_keys[self.history.sends[key].partition].discard(key)
            return False
        finally:
            self.process.kill()
