# A shared fork named its hidden ancestors

**Found by** the independent test of leads.

**Symptom.** Its description named a parent and a topic that the user could not see, and any user learned that another's fork had expired.

**Cause.** Summaries, `fork.parent`, diffs and promotion errors copied names from the descriptor. The list of expired forks had only names.

**Fix.** A parent or root that the user cannot see is `(hidden)`, and a filter by such a topic matches nothing. The catalog remembers who could
see an expired fork.

**Test.** In `tests/security/test_access.py`, `test_shared_fork_names_no_hidden_ancestor` and `test_only_those_who_saw_a_fork_learn_of_its_expiry`.

**Cost.** A list looks up the parent of each fork that the user does not own. Not measured. Below protocol 4, the expiry is still shown to all.
