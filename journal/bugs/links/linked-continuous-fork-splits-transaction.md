# A link from a continuous fork of a copy hid its transactions

**Found by** a model-written tester: `linked_continuous_fork_splits_transaction`. Release 0.4 has it too.

**Symptom.** B copied a topic from A, and C copied a continuous fork of B's copy. A fork at C's end had 1 of a transaction's 2 records.

**Cause.** A copy has no transactional batches, and only the linked topic itself describes their range. So its fork counted as an original.

**Fix.** `link create` follows the parents of a continuous fork, and refuses it if they end at a topic that a link still writes.
The topic's whole offsets and samples cannot be passed on, since a continuous fork has other offsets.

**Corrected.** A model-written tester's `link_of_continuous_fork_needs_parent` showed that the first version never ended in a continuous branch, where a fork has its parent's name.
It also refused a shared fork whose parent is hidden. The search now ends at a repeated name, or at a parent that the user cannot describe.

**What remains.** Reasoned, and not reproduced: such a fork is not checked, nor is a link that release 0.4 has created. A severed or stopped fork of a copy, and any fork of a cut-over one,
hide their inherited transactions too, which matters until the link has copied those.

**Tests.** `test_continuous_fork_of_a_following_copy_is_refused_as_a_source` and `test_continuous_fork_is_linked_without_access_to_its_parent`.

**Cost.** Such a fork is refused even without transactions.
