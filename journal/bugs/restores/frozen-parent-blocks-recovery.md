# A frozen parent refused every forced recovery, and the status hid its outage

**Found by** a model-written tester: `frozen_parent_blocks_recovery`, a regression of [the marks on open transactions](open-transaction-commits-after-recovery.md), and `status_hides_frozen_parent`, also in release 0.4.0.

**Symptom.** A split's child lost its majority in the last step. The status was `degraded` and named no topic, although the moving partitions took no append.
`cluster recover` then failed each time, because the intact parent could not record it in its open transactions.

**Cause.** The parent left out the transactions that move to a stopped child, but looked for that child only among finished splits. It refused the others' marks as moved.
No node told the status that a parent is frozen.

**Fix.** Pending splits count too. The recovered child's term refuses the commit of those transactions. The status asks the parent of each pending child without a leader, and reports a frozen one as `unavailable`.

**Test.** `status_and_recovery_handle_a_frozen_parent_whose_child_has_lost_its_majority`.

**Cost.** One request in the status for each such split, at protocol version 7.
