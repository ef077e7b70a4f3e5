# `min.insync.replicas=1` was accepted and not applied

**Found by** the independent test of the tools.

**Symptom.** A topic that was created with the value 1 was described with 2, and refused appends with one replica, which the value 1 allows in Kafka.

**Cause.** It was accepted on purpose, since a majority satisfies the lower minimum of copies. That overlooked the availability that the value promises.

**Fix.** It is refused, like every other value that has no effect. Storing and describing 1 would have been a wrong answer.

Since release 0.4 the value 1 is accepted again, and reads back as set: frameworks set it, and two synced replicas exceed it.

**Test.** `pytest::test_configs_read_back_as_set`.

**Cost.** A program that sets 1 must set 2, or omit the config.
