#!/usr/bin/env python3
"""Three kafkajs consumers in different groups have the default client ID. They are paused while
their fork's name is reused, and resume one after another. One's OffsetFetch ends another's refusal,
so that one gets offset 5 of the new fork first.

--control: each has its own client ID.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_support import run_scenario, wait_until

KAFKAJS_DIRECTORY = Path(__file__).parents[1] / "clients/kafkajs"
PROGRAM = """
import { Kafka, logLevel } from "kafkajs";
const [servers, name, groupId, clientId] = process.argv.slice(1);
const kafka = new Kafka({ clientId, brokers: servers.split(","), logLevel: logLevel.NOTHING });
const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 500 });
await consumer.connect();
await consumer.subscribe({ topics: [name], fromBeginning: true });
await consumer.run({ eachMessage: async ({ message }) => console.log(message.offset) });
"""


def read_offsets(path):
    return [int(line) for line in path.read_text().split()]


def consume_reused_name(cluster, is_control, delay_ms):
    name, processes = f"what-if-{delay_ms}", []
    paths = [cluster.directory / f"{name}-{index}" for index in range(3)]
    cluster.run_json("fork", "create", name, "--parent=orders")
    cluster.append_records(name, 0, ["old"] * 5)
    for path in paths:
        command = ["node", "--no-warnings", "--input-type=module", "-e", PROGRAM]
        command += [cluster.get_bootstrap_servers(), name, path.name]
        command += [path.name] if is_control else []
        with path.open("w") as output:
            processes.append(subprocess.Popen(command, cwd=KAFKAJS_DIRECTORY, stdout=output))
        cluster.cleanup.callback(processes[-1].kill)
    wait_until(lambda: all(len(read_offsets(path)) == 5 for path in paths), 40, "5 old records")
    time.sleep(1)
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    cluster.run_json("fork", "drop", name)
    cluster.run_json("fork", "create", name, "--parent=orders")
    cluster.append_records(name, 0, ["new"] * 6)
    for process in processes:
        process.send_signal(signal.SIGCONT)
        time.sleep(delay_ms / 1000)
    time.sleep(12)
    return [read_offsets(path)[5:] for path in paths]


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 1)
    with ThreadPoolExecutor() as pool:
        results = pool.map(
            lambda delay_ms: consume_reused_name(cluster, is_control, delay_ms), (2, 5, 10, 20, 50)
        )
    offsets = [entry for result in results for entry in result]
    assert any(offsets), offsets
    unexpected = [entry for entry in offsets if entry and entry[0] != 0]
    return unexpected, f"{len(unexpected)} of {len(offsets)} began past offset 0: {unexpected}"


run_scenario(run_test)
