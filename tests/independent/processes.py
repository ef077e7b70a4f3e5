"""Client processes, whose exceptions and exit codes enter the history as `failure` events."""

import faulthandler
import logging
import multiprocessing
import os
import random
import signal
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from independent.clients import Session
from independent.history import Recorder
from independent.target import Target

SHUTDOWN_TIMEOUT_S = 180
SPAWNER = multiprocessing.get_context("spawn")

Worker = Callable[[Session, random.Random], None]


def run_worker(worker: Worker, target: Target, directory: Path, seed: int, name: str) -> None:
    logging.disable(logging.CRITICAL)
    faulthandler.enable()
    recorder = Recorder(directory, name)
    try:
        worker(Session(target, name, recorder), random.Random(f"{seed}-{name}"))
    except Exception:
        recorder.write_event("failure", message=traceback.format_exc()[-1500:])


class ProcessGroup:
    def __init__(self, directory: Path, seed: int) -> None:
        self.directory, self.seed = directory, seed
        self.processes: list[multiprocessing.process.BaseProcess] = []

    def start_worker(self, name: str, target: Target, worker: Worker) -> None:
        """`name` is also the Kafka client ID."""
        arguments = (worker, target, self.directory, self.seed, name)
        self.processes.append(SPAWNER.Process(target=run_worker, args=arguments, name=name))
        self.processes[-1].start()

    def join_workers(self) -> None:
        deadline = time.monotonic() + SHUTDOWN_TIMEOUT_S
        for process in self.processes:
            process.join(max(0, deadline - time.monotonic()))
            if process.pid and process.exitcode is None:
                # `faulthandler` prints the stacks.
                os.kill(process.pid, signal.SIGABRT)
            if process.exitcode != 0:
                message = f"{process.name} has the exit code {process.exitcode}"
                Recorder(self.directory, process.name).write_event("failure", message=message)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
