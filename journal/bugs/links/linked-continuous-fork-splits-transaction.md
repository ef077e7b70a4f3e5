# A link from a continuous fork of a copy hid its transactions

**Found by** a model-written tester: `linked_continuous_fork_splits_transaction`. Release 0.4 has it too.

**Symptom.** B copied a topic from A, and C copied a continuous fork of B's copy. A fork at C's end had 1 of a transaction's 2 records.

**Cause.** A copy has no transactional batches, and only the linked topic itself describes their range. So its fork counted as an original.

**Fix.** `link create` follows the parents of a continuous fork, and refuses it if they end at a topic that a link still writes.
The topic's whole offsets and samples cannot be passed on, since a continuous fork has other offsets.

**What remains.** Reasoned, and not reproduced: a link that release 0.4 has created is not checked. A severed or stopped fork of a copy, and any fork of a cut-over one,
hide their inherited transactions too, which matters until the link has copied those.

**Test.** `test_continuous_fork_of_a_following_copy_is_refused_as_a_source`.

**Cost.** Such a fork is refused even without transactions. To link any continuous fork, the link's user must be able to read its parents' configs.
