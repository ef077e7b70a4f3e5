# With `acks=0`, every routing error closes the connection

**Problem.** A fork's error closed no connection that a topic shared, to protect the topic's records. After a change of leader, the
producer got no signal, and lost every record for the fork until its periodic metadata refresh, by default for 5 minutes.

| Option | Result |
| --- | --- |
| Close once the topics have left the node too | The earlier rule. It misses a node that still leads another partition. |
| Refuse `acks=0` on forks | Not measured. No response carries the refusal, so it drops everything. |
| Close after any retriable error, as Kafka does | Chosen. The node reads on for 1 s, so what is already sent still reaches the topic. |

A fork's [throttling](../testing/recreated-topics.md) or final refusal still closes no connection of a topic, since new metadata cannot cure it. A late append to a reused name is
a retriable error too, which replaces two timers and a comparison of the records' timestamps with the fork's creation time.
