// The fault matrix's driver for kafkajs. fault_matrix/producer.py describes the protocol.

import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import kafkajs from "kafkajs";
import BrokerPool from "kafkajs/src/cluster/brokerPool.js";

const MAX_MESSAGES_PER_SEND = 100;

// If the seed broker's connection closes during a metadata refresh, kafkajs gives its node ID to
// another broker, and misroutes records from then on. This only observes that state.
const { findBroker } = BrokerPool.prototype;
BrokerPool.prototype.findBroker = async function ({ nodeId }) {
  const broker = await findBroker.call(this, { nodeId });
  if (broker.nodeId !== Number(nodeId)) console.log("fatal a broker has another's node ID");
  return broker;
};

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    "concurrent-sends": { type: "string", default: "8" },
    "mix-partitions": { type: "boolean" },
    "request-timeout": { type: "string" },
    gzip: { type: "boolean" },
  },
});
const [bootstrapServers, topic] = positionals;
const producer = new kafkajs.Kafka({
  brokers: bootstrapServers.split(","),
  requestTimeout: options["request-timeout"] && Number(options["request-timeout"]),
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
}).producer({ idempotent: true });
await producer.connect();

async function sendMessages(messages) {
  const compression = options.gzip && kafkajs.CompressionTypes.GZIP;
  let results;
  try {
    results = await producer.send({ topic, messages, compression });
  } catch (error) {
    for (const { key } of messages) console.log(`failed ${key} ${error.type ?? error.message}`);
    return;
  }
  const offsets = new Map(results.map((result) => [result.partition, Number(result.baseOffset)]));
  for (const { key, partition } of messages) {
    const offset = offsets.get(partition) ?? -1;
    if (options["mix-partitions"] && !offsets.has(partition)) {
      // A retry skips each broker that has answered, even if a failed partition has moved there.
      console.log(`failed ${key} the result of send() omits the partition`);
    } else {
      console.log(`acknowledged ${key} ${partition} ${offset}`);
      if (offset >= 0) offsets.set(partition, offset + 1);
    }
  }
}

let queue = [];
let idleLoopCount = Number(options["concurrent-sends"]);

async function drainQueue() {
  if (idleLoopCount === 0) return;
  idleLoopCount--;
  while (queue.length > 0) {
    const messages = queue
      .filter(({ partition }) => options["mix-partitions"] || partition === queue[0].partition)
      .slice(0, MAX_MESSAGES_PER_SEND);
    queue = queue.filter((message) => !messages.includes(message));
    await sendMessages(messages);
  }
  idleLoopCount++;
}

for await (const line of createInterface({ input: process.stdin })) {
  const [partition, key, value] = line.split(" ");
  queue.push({ partition: Number(partition), key, value });
  setImmediate(drainQueue);
}
process.exit();
