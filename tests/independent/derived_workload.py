"""Compacted topics, edited forks, reruns, queries and links, all with transactions.

A second cluster of one node has no faults. It copies the tested cluster's topics, and is the
source of that cluster's topic `remote`.
"""

import contextlib
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path

from independent.clients import Session
from independent.derived_forks import ROOTS, create_branches, create_forks, read_log
from independent.derived_lagging import create_lagging_branches
from independent.derived_promotions import PromotionSequence
from independent.derived_readers import PARTITION_COUNT
from independent.derived_retries import TOPIC as RETRIED_TOPIC
from independent.derived_retries import repeat_batches
from independent.derived_sequences import COMPACTION_CONFIGS, Sequence, run_sequences
from independent.derived_writers import SERVICES, fetch_offsets, run_service, run_writer
from independent.processes import SPAWNER, ProcessGroup
from independent.target import Target
from support.cluster import Cluster
from support.node import start_process

MIN_COMPACTION_LAG_MS = 6000
TOPIC_CONFIGS = {
    "plain": ["compression.type=zstd"],
    "state": COMPACTION_CONFIGS,
    RETRIED_TOPIC: ["cleanup.policy=compact", *COMPACTION_CONFIGS[1:]],
    "purged": [
        "cleanup.policy=compact",
        f"min.compaction.lag.ms={MIN_COMPACTION_LAG_MS}",
        f"max.compaction.lag.ms={MIN_COMPACTION_LAG_MS}",
        "delete.retention.ms=2000",
        "segment.ms=1000",
        "compression.type=lz4",
    ],
    **{name: [] for name in SERVICES},
}
WRITTEN_TOPICS = ["plain", "state", "purged"]
# A link stops if it is behind by more than `delete.retention.ms`, so it leaves out `purged`.
EXPORTED_TOPICS = ["plain", "state", *SERVICES]
LINK_NAME = "link"


def create_topic(target: Target, name: str, configs: list[str]) -> None:
    options = [f"--config={item}" for item in configs]
    target.run_command("topic", "create", name, f"--partitions={PARTITION_COUNT}", *options)


def build_source_options(source: Target, directory: Path) -> list[str]:
    if not source.token:
        return []
    (path := directory / "source.token").write_text(source.token)
    return [f"--source-ca-file={source.ca_file}", f"--source-token-file={path}"]


def run_link_processes(
    options: list[str],
    log_path: Path,
    stop: ProcessEvent,
    session: Session,
    generator: random.Random,
) -> None:
    """Runs two processes, and replaces one of them every few seconds."""
    target = session.target
    # The processes also end if this one is killed.
    command = ["setpriv", "--pdeathsig=KILL", str(target.binary), "link", "run", LINK_NAME]
    command += options
    command += [f"--bootstrap-server={target.bootstrap_servers}"]
    command += [f"--ca-file={target.ca_file}"] if target.ca_file else []
    if target.token:
        (token_path := log_path.with_suffix(".token")).write_text(target.token)
        command.append(f"--token-file={token_path}")
    processes: list[subprocess.Popen[bytes]] = []
    while not stop.is_set():
        processes.append(start_process(command, log_path))
        if len(processes) == 2:
            stop.wait(generator.uniform(3, 20))
            (process := processes.pop(generator.randrange(2))).kill()
            process.wait()
            session.recorder.write_event("link_kill")
    for process in processes:
        process.kill()


def read_copies(stop: ProcessEvent, session: Session, _: random.Random) -> None:
    while not stop.wait(3):
        start = time.monotonic()
        offsets = {group: fetch_offsets(session.confluent_config, group) for group in SERVICES}
        logs = [read_log(session, name, name, "librdkafka") for name in ["plain", *SERVICES]]
        session.recorder.write_event("view", point="link", start=start, logs=logs, offsets=offsets)


def record_final_state(topics: list[str], session: Session, _: random.Random) -> None:
    start, starts = time.monotonic(), [0] * PARTITION_COUNT
    offsets = {group: fetch_offsets(session.confluent_config, group) for group in SERVICES}
    logs = [read_log(session, name, name, "librdkafka", starts) for name in topics]
    session.recorder.write_event("view", point="final", start=start, logs=logs, offsets=offsets)


@contextlib.contextmanager
def run_second_cluster(binary: Path, directory: Path) -> Iterator[Target]:
    directory.mkdir()
    cluster = Cluster(directory, {"memory_limit_mb": 512}, binary)
    node = cluster.create_node(1)
    cluster.initialize()
    try:
        yield Target(binary, node.kafka_address, [node.http_address], None, None)
    finally:
        node.process.kill()
        node.process.wait()
        shutil.rmtree(directory / "node-1")


@contextlib.contextmanager
def run_derived_workload(target: Target, directory: Path, seed: int) -> Iterator[None]:
    """Runs all clients during the `with` block, which must leave the cluster healthy."""
    with (
        run_second_cluster(target.binary, directory / "second") as second,
        contextlib.closing(ProcessGroup(directory, seed)) as group,
    ):
        for name, configs in TOPIC_CONFIGS.items():
            create_topic(target, name, configs)
        create_topic(second, "remote", [])
        target.run_command("fork", "create", "follower", "--parent=state", "--mode=continuous")
        stop, replay_target = SPAWNER.Event(), target.select_replay_nodes()
        links = [
            ("export", target, second, EXPORTED_TOPICS),
            ("import", second, target, ["remote"]),
        ]
        for name, source, destination, topics in links:
            options = build_source_options(source, directory)
            selection = [f"--source={source.bootstrap_servers}", f"--topics={','.join(topics)}"]
            selection.append(f"--groups={','.join(SERVICES) if source is target else ''}")
            destination.run_command("link", "create", LINK_NAME, *selection, *options)
            worker = partial(run_link_processes, options, directory / f"{name}.log", stop)
            group.start_worker(name, destination, worker)
        for index, writer_target in enumerate([target, target, replay_target, replay_target]):
            worker = partial(run_writer, WRITTEN_TOPICS, index % 2 == 0, stop)
            group.start_worker(f"writer-{index}", writer_target, worker)
        for index in range(2):
            group.start_worker(
                f"remote-{index}", second, partial(run_writer, ["remote"], index == 0, stop)
            )
        for name in SERVICES:
            group.start_worker(name, target, partial(run_service, name, stop))
        for index, reader_target in enumerate([target, replay_target] * 2):
            group.start_worker(f"forks-{index}", reader_target, partial(create_forks, stop))
        for index, reader_target in enumerate([target, replay_target]):
            group.start_worker(f"branches-{index}", reader_target, partial(create_branches, stop))
            for name, sequence_type in ("sequences", Sequence), ("promotions", PromotionSequence):
                worker = partial(run_sequences, sequence_type, stop)
                group.start_worker(f"{name}-{index}", reader_target, worker)
        group.start_worker("lagging", target, partial(create_lagging_branches, stop))
        group.start_worker("retries", target, partial(repeat_batches, stop))
        group.start_worker("copies", second, partial(read_copies, stop))
        yield
        stop.set()
        group.join_workers()
        for _, source, destination, _ in links:
            options = build_source_options(source, directory)
            destination.run_command("link", "cutover", LINK_NAME, *options)
        group.start_worker("final", target, partial(record_final_state, [*ROOTS, *SERVICES]))
        group.start_worker("final-copies", second, partial(record_final_state, EXPORTED_TOPICS))
        group.join_workers()
