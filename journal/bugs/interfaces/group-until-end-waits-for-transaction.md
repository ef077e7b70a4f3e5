# `consume --group --until-end` ignored `--timeout` while a transaction had offsets of its group

**Found by** a model-written tester: `group_consume_ignores_timeout_in_transaction`.

**Symptom.** With `--timeout=3s`, the command printed nothing for 45 s, and named no cause.

**Cause.** The member waits for stable offsets within its join. The command's only bound on a join is `--timeout` plus the rebalance timeout of 60 s, and its error blames the assignment.

**Fix.** `GroupConfig::stable_offset_timeout` bounds that wait across joins. The member then leaves the group, and fails with the cause. `--until-end` sets it to `--timeout`.
Without `--until-end`, the command waits, as it does for records.

**Test.** `test_until_end_times_out_while_a_transaction_has_offsets`.

**Cost.** A transaction that stays open for longer than `--timeout` fails the command.
