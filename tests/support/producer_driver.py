"""Runs a stock producer through its driver of the fault matrix, until the PID namespace ends."""

import subprocess
import threading
from collections.abc import Iterable
from pathlib import Path


class ProducerDriver:
    """`tests/fault_matrix/producer.py` describes the driver's input and output."""

    def __init__(self, log_directory: Path, command: list[str | Path]) -> None:
        pipe = subprocess.PIPE
        with open(log_directory / "driver.log", "ab") as log:
            self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=log, text=True)
        self.send_count, self.acknowledged_keys, self.failures, self.fatal_errors = 0, set(), {}, []
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self) -> None:
        for line in self.process.stdout:
            kind, key, details = line.strip().split(" ", 2)
            if kind == "acknowledged":
                self.acknowledged_keys.add(key)
            elif kind == "failed":
                self.failures[key] = details
            else:
                self.fatal_errors.append(f"{key} {details}")

    def send_records(self, partitions: Iterable[int]) -> list[str]:
        """Sends one record to each partition. Returns their keys, which are also their values."""
        keys = {partition: f"record-{self.send_count + partition}" for partition in partitions}
        self.send_count += len(keys)
        self.process.stdin.write("".join(f"{p} {key} {key}\n" for p, key in keys.items()))
        self.process.stdin.flush()
        return list(keys.values())

    def has_outcome(self, key: str) -> bool:
        return key in self.acknowledged_keys or key in self.failures
