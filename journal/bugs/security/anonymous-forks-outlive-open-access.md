# An anonymous agent's forks kept following a secured topic

**Found by** a model-written tester, with `anonymous_branch_follows_secured_topic.py` and `anonymous_fork_ignores_owner_grant.py`.

**Symptom.** After authentication was turned on, the credential of an anonymously created branch read new production records. So did a user without a grant,
through a continuous fork that it had created without its token.

**Cause.** An anonymous creation records no user, so nothing revoked the branch, and the fork listed no source whose grant could be checked.

**Fix.** While authentication is required, a branch without a user is revoked, as an anonymous client is. A continuous fork that lists no source, and whose
continuous ancestors lead to a topic, needs its reader's grant for that topic.

**Not covered.** If such a fork's anonymous parent is dropped, the descriptor no longer shows whether that had followed a topic. Refusing it would also refuse
the continuous child of any dropped, severed fork that was made from a share.

**Test.** `test_securing_a_cluster_confines_earlier_forks_and_branches`.

**Cost.** A reader without the grant looks up the continuous ancestors of its own fork. Not measured.
