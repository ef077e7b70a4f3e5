# `consume --group --until-end` succeeded on a dropped fork

**Found by** the independent test of the interfaces.

**Symptom.** It printed none of 100 records, and exited with 0 and no message.

**Cause.** A partition that has failed has no position, and all of no positions were at their ends.

**Fix.** The end counts only if every assigned partition has a position. Otherwise the command receives the error.

**Tests.** `pytest::test_until_end_in_a_group_fails_if_its_fork_is_dropped_while_it_joins`.

**Cost.** None.
