# The controller's forced recovery revived shares and branch credentials

**Found by** the independent test of related bugs.

**Symptom.** The controller's survivor had missed the withdrawal of a share and the drop of a branch. After the
recovery both gave access again, also to new records.

**Cause.** Only the catalog records shares and branches, and it continues from the survivor's state. Users come back
from the cluster map.

**Fix.** `RecoverController` withdraws every share and revokes every branch's credential, with an audit event each.
Forks and branches keep their records. Doing so only on evidence of lost entries would not suffice: a survivor that was
down, and is the last node, has the same state whether or not a revocation followed.

For the same reason, a change of a user is lost if no remaining node has a map with it. Disabling all users would stop
production, so the command tells the operator to check them.

**Failed attempt.** The leader refused the new command whenever a node had seen a later catalog index, since only
`SkipLostEntries` was exempt. The simulator's recovery from a lagging survivor showed it.

**Test.** `tests/operations/test_forced_recovery.py`.

**Cost.** Protocol 5. Also after a recovery that lost nothing, owners must share their forks again, and branch their
branches for a new credential.
