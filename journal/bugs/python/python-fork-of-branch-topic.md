# Python: forking a branch's topic forked the production topic

**Found by** the independent test of forks.

**Symptom.** `client.fork(branch.get_topic(NAME))` gave a fork of production, with no error.

**Cause.** The handle's name is relative to the branch's credential, and was sent with the owner's.

**Fix.** The name is translated to `BRANCH:TOPIC`. A branch's client refuses a handle from outside the branch.

**Tests.** `pytest::test_fork_of_a_topic_of_a_branch_has_the_records_of_the_branch`.

**Cost.** None.
