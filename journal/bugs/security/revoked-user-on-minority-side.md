# A dropped user kept its access on nodes that were cut off

**Found by** a review of the map's confirmation, and shown by the independent test of known bugs.

**Symptom.** `user drop`, `user reset-password` and `user alter` succeeded, and the credentials appended and read on two of five nodes
for as long as the cut lasted. A forced recovery from those nodes would have revived them.

**Cause.** The commands waited at most a second for the live nodes, and ignored the result.

**Fix.** A revocation succeeds only once every storage node has the map on disk, and every replay node has it or has lost its
[lease](../restores/replay-node-keeps-abandoned-map.md). Otherwise a retriable error names the nodes. The repetition of a drop, or an `alter` that changes
nothing, checks again. A password reset returns its credential with the list, since an error would lose a generated password.
A forced recovery takes the latest map of all remaining nodes. The independent checker now allows no delay.

**Rejected.** Asking only a majority of each shard: a stale node still forwards its clients' requests to current leaders, and peer requests name
no user. A lease on the users of storage nodes: late reports would then stop production. Neither was built.

**Test.** In `tests/security/test_access.py`, `test_revocation_names_the_nodes_that_it_has_not_reached`, and the scenarios of `revocation`.

**Cost.** Protocol 5 adds `GetMapState`; below it, a node confirms the map in its memory. While a storage node is down, a revocation takes
effect on the others but reports failure. A restore from a backup still brings back the backup's users.
