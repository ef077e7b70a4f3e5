# A diff after a promotion invented records

**Found by** a model-written tester: `diff_after_promotion_invents_records`.

**Symptom.** The newest records of a busy parent counted as added by its promoted continuous fork.

**Cause.** The parent's end is raised to what the fork has of it. That omitted the promoted offsets, which the fork does not show.

**Fix.** The fork's end comes with their number, from protocol version 7.

**Test.** `test_continuous_fork_equals_its_busy_parent_after_a_promotion`.

**Cost.** Eight bytes in each prefix in memory. Not measured.
