# kafkajs loses or repeats committed records after a close at its first addition (open)

**Found by** a model-written tester: `kafkajs_first_addition_lost`. The loss had been [suspected](kafkajs-retry-loses-records.md). Release 0.4 has it too.

**Symptom.** Each transaction sent one record to a topic with one partition, and one without a key to a topic with three. A proxy closed the connection at the first AddPartitionsToTxn.

| Build and fault | Commits, of 60 | Lost records | Repeated records |
| --- | ---: | ---: | ---: |
| `10fd232b`; the close, and 50 ms of delay for one FindCoordinator | 54 | 5 | 20 |
| `10fd232b`; only the close | 58 | 1 | 7 |
| `10fd232b`; only the delay | 60 | 0 | 0 |
| Release 0.4; both | Not recorded | 5 | 21 |

The topic with one partition had repeated records too.

**Cause.** The new connection carries all successful additions, so `find_additions` in `broker/src/transactions/omitted_batches.rs` takes it for uninterrupted. The retry's Metadata request precedes the first addition.
The send's other request waits one backoff for its coordinator, and races the retry. If it wins, the retry omits a record. Otherwise both are sent.

**Fix to try.** None was attempted. The coordinator could record the close of a connection that carried the producer's InitProducerId or last EndTxn, except its own idle closes, and count Metadata requests from then on.

**Test.** The script is an expected failure in `tests/known_bugs`.
