# Delayed messages of transactions, and waking librdkafka

An independent test of [the first version](transaction-coordinator.md) found these. `tests/transactions/test_delayed_requests.py` shows all but the delayed `Begin`
with librdkafka 2.16 on its defaults.

## A delayed batch joined the next transaction

librdkafka has no KIP-890, so an abort keeps its epoch. It also purges the batches that wait for a retry, and gives their sequences to the next records
(`rd_kafka_toppar_purge_queues`). With two batches delayed on a failed connection, the first collided with the next transaction's batch, and the second continued it.
A committed reader then got an aborted record. Forwarding by a former leader would have delivered such batches after a pause.

The messages are the same as those of a client that has reconnected within the next transaction, so no passive rule tells them apart. A client that still waits can, by answering.

| Option | Assessment |
| --- | --- |
| Keep the confirmation in the connection | It needs a field in every append, and a bounded set of refused batches. Not measured. |
| After an abort, refuse each session's batches until it repeats the first | It is complete, and was built first (`bf5e4f3a`). But librdkafka never repeats a batch that fails during `abort_transaction`, and waits for it. In the fault test, 4 of 2,811 transactions hung for 60 s, against none of 9,726 without it. |
| Refuse only a session that joins a transaction (`70f93532`) | It cost nothing without a reconnection, and gave wrong answers. It missed delayed batches that arrive first, if the client then repeats exactly a prefix of them, or if a delayed AddPartitionsToTxn adds a partition to which the client writes nothing. |
| A log vetoes the commit while it has batches that the confirmed session has not repeated | It needs a vote before each decision that follows an abort, and leaves the next transaction's `UNKNOWN_PRODUCER_ID`. Not measured. |
| **The complete refusal, and a new epoch after each abort of librdkafka** | Chosen. |

We first believed that the only way to force an epoch was an error that fails the next transaction. But since 2.0, `rd_kafka_txn_handle_EndTxn` takes `UNKNOWN_PRODUCER_ID` for an abort as a request
to send InitProducerId, and then completes `abort_transaction` without an error. The coordinator commits the abort first, so a client that dies in between blocks no reader. An abort takes one more Raft commit, and other
transactions nothing. Safety does not rest on recognizing the client: one that keeps its epoch gets the refusal. The tests run both paths, the second with `client.software.version=1.9.2`.

| Path of librdkafka 2.16 | Median of `abort_transaction` | Median of the next transaction's first append |
| --- | --- | --- |
| New epoch | 8.5, 5.1 and 5.2 ms | 8.3, 5.1 and 5.3 ms |
| Refusal | 3.4, 3.3 and 3.2 ms | 112, 109 and 106 ms, by `retry.backoff.ms` |

These are three alternating runs of 40 aborts on three nodes, with a development build on a busy 32-core machine. librdkafka's own test 0103 passes with the new epoch.

The same record of the last abort stops a delayed `Begin`. That could reopen a committed transaction for the batch of a later, aborted one, which a delayed `End` would commit.
The records are bounded by count, and not by time.

If the unanswered batches were stored, the reused sequence got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for librdkafka. In the same epoch it now gets `UNKNOWN_PRODUCER_ID`, after which the client aborts and
starts an epoch. Accepting the batch would spare that abort, but the log cannot tell whether it is the transaction's first.

## Waking librdkafka

The wake-up for a discarded group coordinator missed the most common order of calls. Without a flush before `send_offsets_to_transaction`, AddPartitionsToTxn follows AddOffsetsToTxn,
and cancelled the check. One of four producers hung for good in the first run of the fault test, after six faults. Earlier offsets of the same transaction satisfied the check too.

The timeout stays, since `rdkafka_coord.c` leaves no cheap deterministic way:

| Fact | Consequence |
| --- | --- |
| A request that waits for a cached coordinator has no timer, and runs again only when a connection opens or closes. | No response wakes it. |
| Only a failed TxnOffsetCommit evicts the entry, and its retry adds one again. Each use renews it. | No server can keep the cache empty. |
| The client discards brokers after a Metadata response of any node, and on its own when it bootstraps again. | The coordinator cannot know whether it has. |

So the only deterministic way is to close the connection after every AddOffsetsToTxn, which costs each transaction a reconnection and a confirmation of EndTxn (not measured).
The timeout decides no outcome. A healthy producer whose offsets take longer reconnects, and commits.

Listing absent nodes in Metadata would not replace it either, by the third fact.

One producer still hung in that call, in 29 faults: it used a replay node, and all storage nodes were cut off from each other. Once the two retries of FindCoordinator are spent,
`rd_kafka_coord_req_handle_FindCoordinator` waits for a change of a connection, and ignores the call's timeout. A storage node in a minority closes its connections, but that replay node reached every node.
`test_coordinator_lookup.py` reproduced it, as a hang of 10 minutes. Two earlier versions of the test passed: the wake-up made the client look up its own coordinator during the partition, and the later reconnection woke it again.

| Option | Assessment |
| --- | --- |
| Name the answering node while no coordinator is known | TxnOffsetCommit would fail, and that has a timer. But every other client would spend its retries on a wrong node. Not measured. |
| Answer with `CONCURRENT_TRANSACTIONS`, which fails the lookup and is retried by its caller | A consumer sends the same request, and would report the error. Not measured. |
| **Close a librdkafka connection that has not fetched at its third unsuccessful lookup** | Chosen. It needs no timer. The wake-up now also waits until the group's leader answers, so that it is not spent during the fault. |

A proxy that dropped the connections of 6% of the requests then hung 3 of 12 producers with short backoffs within 25 s. The client makes at most one lookup a second, also when it has no connection to send it on.
A disconnection just after AddOffsetsToTxn spent that lookup, so the client ignored the wake-up at 1 s. The timeout is now 2 s, and 1 of 24 producers hung within 40 s, against 18 of 24 in another run at 1 s. A disconnection in the second before the wake-up still hangs the call:
a repeated wake-up would need a connection that names the producer, and the client sends nothing on its new one.

## The block of `abort_transaction`

The call purges the queues once, and then waits for the batches in flight. One that fails afterwards returns to the queue, from which nothing is sent during an abort.
The client has no request outstanding then, and has not told any node of the abort, so no response can end the wait. Only a Metadata response that denies the topic would fail the batch, and that would be a lie.
A second call purges again, which `test_repeated_abort_purges_a_failed_batch` shows.

## An abort after a lost AddPartitionsToTxn

librdkafka 2.16 sends EndTxn once it has sent AddPartitionsToTxn, whatever became of that. If it was lost, the coordinator's latest transaction is the previous one. After a commit, the abort gets the
fatal `INVALID_TXN_STATE`, as 0.3% of the transactions did behind a proxy that dropped connections. `test_abort_succeeds_after_a_lost_addition` shows it.

The refusal stays. A client that has missed the response to its commit, and then aborts, sends the same request on a new connection. A success would make its application repeat committed records.
librdkafka does that only after a permanent error of the repeated commit, but the outcome would then rest on recognizing the client. librdkafka 2.17 has a fix (#5678), and passes that test.

## "Skipped sequence numbers"

The fault test saw transactions fail with this error. It hides no fault of the log. An abort also purges the requests that wait behind the five in flight on a slow connection,
and librdkafka does not take their sequences back. The next transaction's batch then follows a gap, which the log refuses. `test_abort_of_unsent_requests_leaves_no_sequence_gap` failed with
that message, and passes since each abort starts an epoch. The fault test did not show the error again, also with the earlier build in two runs of 200 and 240 s, so its cases are not proven to be this one.

`_DESTROY_BROKER` stays. The client fails the requests of a broker that Metadata omits with this code, which `rd_kafka_txn_handle_TxnOffsetCommit` does not retry. Listing
silent nodes would avoid it, but consumers leave such a node by that omission.

## Two observations without a cause in the nodes

A client process of the fault test ended twice, with SIGABRT and SIGSEGV, in loops that open a librdkafka consumer, read a fork and close it. We could not reproduce that. 16 such processes ran for 240 s while nodes were
paused and killed, and 12 more with `MALLOC_PERTURB_`. They read a topic, without TLS or SASL.

The Java case of `test_exactly_once.py` once took 87 s instead of 20. In 12 runs on a shared machine it took 25 to 114 s, and the slowest ran at a load average of 150 to 180 on 32 cores. The slow steps were those that start a JVM:
3 to 44 s each, and 32 s before any fault. The steps after a node's kill took 1 to 4 s, and once 21 s.

## Producers after a restore

Only Produce checked the cluster's tag in the producer ID. So a producer of the old cluster could commit the restored part of its transaction, and got a success although its later records were lost.
Additions, offsets and EndTxn now fence it.
