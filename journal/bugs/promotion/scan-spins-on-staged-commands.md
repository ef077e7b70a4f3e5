# A promotion's check spins until the next round

**Found by** a simulator seed that never ended.

**Symptom.** Virtual time stood still while a promotion called the Raft host again and again. A real node would spin for the few milliseconds until its next round.

**Cause.** Commands that wait for a [round](../../decisions/replication-rounds.md) have no index. If they were too large for the check's last step, each step listed them again from the same position.

**Fix.** Such a step submits the shard's staged commands, so the next one gets past them.

**Test.** That seed hung before the fix and passes with it. So does `scenarios::promotion_passes_large_appends_that_wait_for_their_round`.
