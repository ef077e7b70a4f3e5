# aiokafka skipped records after a restore

**Symptom.** A member that ran across a restore got 5 of 10 new records. Java, librdkafka and `forklog consume` got all.

**Cause.** After `UNKNOWN_MEMBER_ID` it commits its position with generation -1, which an empty group accepts.

**Fix.** None; it is a [limit](../../../docs/reference/limits.md#aiokafka-keeps-its-position-across-a-restore). Two ideas were not built. Refusing such a commit on the connection that got the error fails after a reconnection. Refusing all until a member has joined also refuses the operator's `reset-offsets`.

**Tests.** `pytest::test_running_aiokafka_member_continues_from_the_restored_offset`, an expected failure.

**Cost.** None.
