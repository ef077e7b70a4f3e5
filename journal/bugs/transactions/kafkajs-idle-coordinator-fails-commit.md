# An idle close of the coordinator's connection fails kafkajs's commit (partly fixed)

**Found by** a model-written tester: `kafkajs_idle_coordinator_fails_commit`. It is a cost of [the check for a lost second addition](kafkajs-second-addition-lost.md): `91245406` accepts the commit. Release 0.4 refuses it too.

**Symptom.** Without a fault, a commit to one partition gets `INVALID_TXN_STATE`. Nothing is lost. With the defaults it takes a transaction of over 10 minutes; the script lowers `connection_idle_timeout_ms` to 3 s.

**Cause.** The node closes the idle connection to the coordinator, and the next send reads expired Metadata. Those are the signs of a lost addition and its retry.

**Fix.** From a successful addition until EndTxn, the idle timeout of a connection that can be kafkajs's is at least the longest transaction timeout, one hour.

**Not fixed: several partitions.** The leaders close their idle connections too, which counts as a failed send. A leader's connection sees no end of the transaction, so each one would have to stay for an hour. That was not attempted.

**Tests.** `test_pause_in_a_transaction_fails_no_commit_to_one_partition` in `tests/transactions/test_kafkajs_transactions.py`. The script now writes three partitions, and is an expected failure in `tests/known_bugs`.

**Cost.** The connection of an abandoned transaction stays for an hour instead of 10 minutes.
