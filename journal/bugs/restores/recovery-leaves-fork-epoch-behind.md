# A restore lowered a fork's group offset to its end after an earlier recovery

**Found by** a model-written tester, in a random walk over recoveries and restores. Release 0.4 does not have it: it came with the [lowering of truncated offsets](commit-relabels-truncated-offset.md).

**Symptom.** A forced recovery lost nothing. Later, a group committed offset 5 of a fork. After a backup and its restore, which lost nothing either, the offset was 2, and the group repeated three records.

**Cause.** A fork's epoch denotes the cluster's count of truncations, and each recovered shard raises that count. Only the forks in the recovered shard followed it, so a fork outside the last one
kept an older count, and all later commits carried that. The next restore took the lowest end of all higher counts, which included the end that the fork's shard had recorded at its first election after the recovery.

**Fix.** From its first truncation on, a fork counts each truncation of the cluster (`record_fork_truncation`). A shard that was spared records later ends, which no earlier position exceeds.

**Test.** `test_restore_keeps_a_fork_offset_from_after_a_recovery` got 2 for both forks without the fix.

**Cost.** The recovery of a shard also rewrites the descriptors of the forks that an earlier truncation has touched. Not measured.
