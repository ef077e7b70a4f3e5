# Resumed promotion counts earlier transaction (open)

**Found by** a model-written tester of the fixes: `resumed_promotion_counts_earlier_transaction`. A fix after release 0.4 caused it.

**Symptom.** A promotion is repeated after its node's failure and a conflict, and an earlier promotion took a transaction in another partition. The fork's record follows the conflicting one, although no transaction is split.

**Cause,** by reading. A resumed promotion takes the last promotion of an untouched partition for its own.

**Fix to try.** Store which request has promoted those offsets. It was not built.
