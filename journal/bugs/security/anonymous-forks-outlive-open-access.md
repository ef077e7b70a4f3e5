# An anonymous agent's forks kept following a secured topic

**Found by** a model-written tester, with `anonymous_branch_follows_secured_topic.py` and `anonymous_fork_ignores_owner_grant.py`.

**Symptom.** After authentication was turned on, the credential of an anonymously created branch read new production records. So did a user without a grant,
through a continuous fork that it had created without its token.

**Cause.** An anonymous creation records no user, so nothing revoked the branch, and the fork listed no source whose grant could be checked.

**Fix.** While authentication is required, a branch without a user is revoked, as an anonymous client is. A continuous fork that follows its topic, and lists no source for
that topic, needs its reader's grant.

**First attempt.** It looked up the fork's continuous ancestors, so it missed a topic behind a dropped parent. The fork's own prefix shows the same without a lookup: it has a tail exactly if
an ancestor is severed.

**Test.** `test_securing_a_cluster_confines_earlier_forks_and_branches`.

**Cost.** A reader without the grant scans the fork's prefix table in each request. Not measured.
