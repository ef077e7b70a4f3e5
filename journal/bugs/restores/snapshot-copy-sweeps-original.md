# A volume snapshot took the prefix and deleted its original's objects

**Found by** the design review of prefix ownership, and shown by the test of known issues. A copy that started 2 s before its original
suspended it after one claim interval, and swept what it had uploaded and evicted meanwhile: 0 of 200 records were readable.

**Cause.** Both clusters uploaded and evicted before their first claim, and the winner deleted without regard to the loser.

**Fix.**

- After each start, a node needs a new claim before it uploads, evicts or deletes. So the cluster that starts second has changed nothing.
- A suspended cluster whose disks belong to the owner writes the time to `suspended/owner` every 15 s. The owner deletes nothing until that is
  50 s and one claim interval old. This also covers a snapshot of a running cluster, and a topic that is dropped in a drill.

No server can tell which of two equal sets of disks is the original: a restore after the original's loss is the same history as a drill that starts
first. So the original can still be the suspended one. It then keeps its records, and its status asks for `claim-objects`.

Letting a deposed owner take the prefix back was rejected, since the two would alternate. Letting it spoil the claim was rejected, since
an ordinary drill would then stop production's uploads.

**Tests.** `a_volume_snapshot_is_recognized_once_its_original_has_uploaded`, `nothing_is_deleted_while_a_suspended_copy_of_the_cluster_runs`.
`a_restored_cluster_changes_no_object_until_it_claims_the_prefix` now allows the one new key.

**Cost.** A drill on a volume snapshot defers production's deletions, unless its credentials are read-only. Each batch of deletions takes two more GET requests.
