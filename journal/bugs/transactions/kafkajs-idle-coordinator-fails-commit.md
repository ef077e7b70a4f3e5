# An idle close of the coordinator's connection fails kafkajs's commit (open)

**Found by** a model-written tester: `kafkajs_idle_coordinator_fails_commit`. It is a cost of [the check for a lost second addition](kafkajs-second-addition-lost.md): `91245406` accepts the commit. Release 0.4 refuses it too.

**Symptom.** Without a fault, a commit to one partition gets `INVALID_TXN_STATE`. Nothing is lost. With the defaults it takes a transaction of over 10 minutes; the script lowers `connection_idle_timeout_ms` to 3 s.

**Cause.** The node closes the idle connection to the coordinator, and the next send reads expired Metadata. Those are the signs of a lost addition and its retry.

**Fix to try.** None was attempted. A node could keep a connection whose additions belong to an open transaction.

**Test.** The script is an expected failure in `tests/known_bugs`.
