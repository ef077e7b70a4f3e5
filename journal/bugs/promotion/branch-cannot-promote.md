# A branch could not promote into its own topics

**Found by** the independent test of leads.

**Symptom.** The promotion got 403 although the topic had `fork.promote.enable=true`, and nothing could enable it.

**Cause.** A branch's forks were created without that config.

**Fix.** Each takes it from its parent.

**Test.** In `tests/security/test_access.py`, `test_branch_promotes_into_its_fork_of_a_topic_that_accepts_promotions`.

**Cost.** None. Existing branches keep their configs.
