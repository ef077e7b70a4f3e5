// Prints each value of a topic, as the only member of a new group.
// Arguments: BOOTSTRAP_SERVERS TOPIC

import { randomUUID } from "node:crypto";
import { Kafka, logLevel } from "kafkajs";

const [bootstrapServers, topic] = process.argv.slice(2);
const kafka = new Kafka({ brokers: bootstrapServers.split(","), logLevel: logLevel.NOTHING });
const consumer = kafka.consumer({ groupId: randomUUID() });
consumer.on(consumer.events.CRASH, ({ payload }) =>
  console.error(`kafkajs crashed, restart=${payload.restart}: ${payload.error.stack}`),
);
await consumer.connect();
await consumer.subscribe({ topics: [topic] });
await consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`) });
