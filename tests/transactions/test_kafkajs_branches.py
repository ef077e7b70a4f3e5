"""Each branch has its own transactional IDs, also for the checks of kafkajs's commits."""

import json
import subprocess
from pathlib import Path

from support.cluster import run_cluster
from support.waiting import TIMEOUT_S

PROGRAM = """
const { Kafka, logLevel } = require("kafkajs");
const [configs, topic] = JSON.parse(process.argv[1]);
const createProducer = (config) => new Kafka({
  brokers: config["bootstrap.servers"].split(","),
  sasl: {
    mechanism: "scram-sha-256",
    username: config["sasl.username"],
    password: config["sasl.password"],
  },
  logLevel: logLevel.NOTHING,
}).producer({ transactionalId: "billing", idempotent: true, maxInFlightRequests: 1 });
const runTransaction = async (producer) => {
  const transaction = await producer.transaction();
  const messages = [0, 1].map((partition) => ({ partition, key: "key", value: "order" }));
  await transaction.send({ topic, messages });
  return transaction.commit().then(() => "ok", (error) => error.type ?? error.name);
};
(async () => {
  const [first, second] = configs.map(createProducer);
  await Promise.all([first.connect(), second.connect()]);
  const results = [await runTransaction(first), await runTransaction(second)];
  await first.disconnect();
  await new Promise((resolve) => setTimeout(resolve, 300));
  await first.connect();
  results.push(await runTransaction(first));
  console.log(JSON.stringify(results));
  process.exit(0);
})();
"""


def test_lookups_of_another_branch_refuse_no_commit_on_a_new_connection(tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1) as cluster:
        cluster.create_topic("orders", 2)
        cluster.wait_until_healthy()
        configs = [
            cluster.run_command("branch", "create", name, "--topics=orders")["kafka_config"]
            for name in ("first", "second")
        ]
        command = ["node", "--eval", PROGRAM, json.dumps([configs, "orders"])]
        directory = Path(__file__).parents[1] / "clients/kafkajs"
        output = subprocess.check_output(command, cwd=directory, timeout=TIMEOUT_S)
        assert json.loads(output) == ["ok"] * 3
