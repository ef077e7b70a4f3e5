"""A stock kafkajs producer that evaluates one expression for each line."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.links import read_contents

PROGRAM = """
const { Kafka, logLevel } = require("kafkajs");
const [, servers, transactionalId] = process.argv;
const kafka = new Kafka({ brokers: servers.split(","), logLevel: logLevel.NOTHING });
const producer = kafka.producer({ transactionalId, idempotent: true, maxInFlightRequests: 1 });
let transaction;
const begin = async () => (transaction = await producer.transaction());
(async () => {
  for await (const line of require("node:readline").createInterface({ input: process.stdin }))
    console.log(await eval(line).then(() => "ok", (error) => error.type ?? error.name));
})();
"""


def start_kafkajs(servers: str, transactional_id: str) -> Callable[..., list[str]]:
    directory = Path(__file__).parents[1] / "clients/kafkajs"
    process = subprocess.Popen(
        ["node", "--eval", PROGRAM, servers, transactional_id],
        cwd=directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def run_steps(*steps: str) -> list[str]:
        results = []
        for step in steps:
            print(step, file=process.stdin, flush=True)
            results.append(process.stdout.readline().strip())
        return results

    assert run_steps("producer.connect()") == ["ok"]
    return run_steps


def format_send(topic: str, messages: list[dict[str, object]]) -> str:
    return f"transaction.send({json.dumps({'topic': topic, 'messages': messages})})"


def read_values(cluster: Cluster, topic: str) -> list[str]:
    return [value.decode() for _, _, value, _ in read_contents(cluster, topic).values()]
