// The fork lifecycle with kafkajs. test_fork_lifecycle.py describes the arguments and the output.

import { Kafka, Partitioners, logLevel } from "kafkajs";

const [bootstrapServers, parent, fork, recordCount] = process.argv.slice(2);
const kafka = new Kafka({
  brokers: bootstrapServers.split(","),
  clientId: "agent-kafkajs",
  logLevel: logLevel.ERROR,
});

const admin = kafka.admin();
await admin.connect();
await admin.createTopics({
  topics: [{ topic: fork, configEntries: [{ name: "fork.parent", value: parent }] }],
});

const producer = kafka.producer({
  idempotent: true,
  createPartitioner: Partitioners.DefaultPartitioner,
});
await producer.connect();
await producer.send({ topic: fork, messages: [{ partition: 0, value: "what-if" }] });
await producer.disconnect();

const consumer = kafka.consumer({ groupId: "billing", maxWaitTimeInMs: 100 });
await consumer.connect();
await consumer.subscribe({ topics: [fork], fromBeginning: true });
let remainingCount = Number(recordCount);
await new Promise((resolve, reject) => {
  const eachMessage = async ({ partition, message }) => {
    console.log(`${partition} ${message.offset} ${message.value}`);
    if (--remainingCount === 0) resolve();
  };
  consumer.run({ eachMessage }).catch(reject);
});
// This waits for the handler, and commits.
await consumer.disconnect();

const [{ partitions }] = await admin.fetchOffsets({ groupId: "billing", topics: [fork] });
console.log(`committed ${partitions.find(({ partition }) => partition === 0).offset}`);
await admin.deleteTopics({ topics: [fork] });
await admin.disconnect();
