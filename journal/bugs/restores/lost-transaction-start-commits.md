# A transaction whose start a forced recovery had lost committed without its records

**Found by** a model-written tester, also in release 0.4.0: `lost_transaction_start_commits`.

**Symptom.** The coordinator's survivor lagged behind a transaction's start. librdkafka's commit succeeded with only the record that it wrote after the recovery, or with none.

**Cause.** The [check](open-transaction-commits-after-recovery.md) used the term of the transaction's start. The survivor had only the previous, committed transaction. It took EndTxn for a retry of that one,
and AddPartitionsToTxn for the start of a new one.

**Fix.** A producer epoch from before a recovery of its coordinator commits nothing. An open transaction gets `Recovered`, so librdkafka aborts, takes a new epoch and continues.
A commit that can be a retry is fenced instead, since after `Recovered` the client would report an abort of a transaction that may have committed.
Each command before a recovery updates the epoch's term, so that ordinary elections do not add up to a recovery's step. A split marks such epochs, since the child's term does not show the recovery.

**Tests.** `test_transaction_whose_start_is_lost_cannot_commit` and `only_a_forced_recovery_prevents_later_commits_of_an_epoch`.

**Cost.** A tagged field at protocol version 7. The first transaction of each running producer of a recovered coordinator fails, also if nothing was lost, and clients other than librdkafka
must then be restarted. The same holds for a producer that is idle through 1,000 terms of its coordinator's shard. An epoch from before version 7 is protected from its first later command, unless its shard was recovered before that.
