// Consumes until standard input ends. test_reused_names.py describes the arguments and the output.

import { once } from "node:events";
import { Kafka, logLevel } from "kafkajs";

const [bootstrapServers, name, , resetPolicy] = process.argv.slice(2);
const kafka = new Kafka({ brokers: bootstrapServers.split(","), logLevel: logLevel.NOTHING });
const consumer = kafka.consumer({ groupId: name });
consumer.on(consumer.events.CRASH, ({ payload }) => console.log(`error ${payload.error}`));
await consumer.connect();
await consumer.subscribe({ topics: [name], fromBeginning: resetPolicy === "earliest" });
await consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`) });
await once(process.stdin.resume(), "end");
await consumer.disconnect();
