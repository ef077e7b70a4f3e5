# A connection that ends only for kafkajs hides its retry (open)

**Found by** a model-written tester: `kafkajs_half_open_connection`. It is a gap in [the check of retries](kafkajs-retry-loses-records.md), and no regression.

**Symptom.** A connection to a leader with an earlier batch of the transaction was reset only on the client's side, as by a NAT. Of 14 commits of two records without keys,
5 succeeded, each with one record missing and one twice. If the node saw the close, all 14 were refused.

**Cause.** The retry avoids that leader, which so sees neither a failure nor a new connection (`cluster/src/producer_history.rs`).

**Failed attempt.** A build refused each commit of several partitions after any Metadata request, without a trace of a failure. The script then committed nothing in 2 runs, against 2 to 4 wrong commits in 4 of 5 runs.
But it refused two transactions without any fault: `test_expired_metadata_fails_no_commit` and `test_metadata_for_a_second_topic_fails_no_commit`.

**Why the requests cannot show it.** A producer has stored batches in P, Q and R, which have three leaders. The nodes then receive the same requests on the same connections in two histories:
a batch with `b` for Q, Metadata for the same topics, a batch with `b` for R, and EndTxn. The connection to P's leader stays open and silent.

1. One send had `a` for P and `b` for Q. P's request is lost with the client's side of its connection. The retry has `a` for Q, which is omitted, and `b` for R.
2. Two sends had `b` each, and the client's Metadata expired between them. Nothing has failed.

The first must be refused. The second is plain use: a busy producer's Metadata expires every 5 minutes, and kafkajs can neither repeat nor abort a refused commit.
So refusing both would regularly end each producer whose transactions have several sends.

**Review.** A model-written tester found that this argument covers only checks at the commit, so it is no proof. If Metadata named one leader for all partitions to kafkajs, each retry would reconnect to it:
with one shard, all 14 faulty commits of the script were refused. The second history also needs an equal record without a key on both sides of a Metadata request,
which is rare. Refusing only then would miss a loss without a duplicate.

**Failed attempts: one leader.** Two prototypes named the live node with the lowest ID as the leader of all partitions, and that node forwarded kafkajs's batches to the real leaders. They ran on three nodes.

| Connections whose Metadata names one leader | Wrong commits of the script | The same after an earlier commit, `disconnect` and `connect` | A kafkajs consumer, of 60 records |
| --- | --- | --- | --- |
| None, as today | 5 of 28 | 7 of 28 | 60 |
| All of kafkajs that have not fetched | 0 of 28 | Not run | 0, and `fetchTopicOffsets` fails |
| Those that have carried a transactional request or InitProducerId | 0 of 124 | 11 of 28 | 60 |

Both refused every commit of the script, which is safe. But a node cannot tell whose Metadata a new connection asks for: producers, consumers and admin clients send the same request, with the same client ID.

- The first prototype therefore sends consumers to a node that does not lead their partitions. It would need Fetch and ListOffsets forwarded too, and all traffic of a client ID would then pass through one node.
  That was not built, and it is the variant that is left to try. It would also apply to each other client that names no software.
- The second misses a producer that reads Metadata on a new connection. It keeps the real leaders, and its retry can then get the single one, so the commit still lacks or repeats records.

Neither was kept. Their throughput was not measured. Transactional batches are not forwarded today, since a shard would take a forwarded copy for the client's confirmation after an abort; neither prototype addressed that.

These options were reasoned, and not built:

| Option | Why it fails |
| --- | --- |
| Count only Metadata on a connection of the producer itself, for the same topics as before | Both histories have that. |
| Count it only within 5 minutes of the previous one, or if the next batch follows a backoff later | `metadataMaxAge` and the backoff are settings that no request shows, and an application can pause between sends. |
| Probe the producer's connections at the commit | Kafka has no request from a node to a client. A TCP keepalive would show a NAT's reset, but a proxy answers it. That part is left to try. |
| Wait for a new connection to P's leader | kafkajs opens none until it has a request for that node. |

**Tests.** The script is an expected failure. `test_expired_metadata_fails_no_commit` in `tests/transactions/test_kafkajs_transactions.py` has the second history.
