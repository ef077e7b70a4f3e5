# A branch of a continuous branch skipped inputs whose outputs an added topic lacked

**Found by** a model-written tester: `continuous_branch_skips_added_output`. A gap in [this fix](branch-skips-input-of-added-topic.md).

**Symptom.** The branch had the copied group, and 0 of 10 outputs.

**Cause.** The check looked for the link of each parent, which was a fork.

**Fix.** It uses the topic that the parent follows.

**A second case.** The fork point is compared with the first copy's end in the parent's offsets, which the parent's own records raise. A past point cannot exploit that: `timestamp` with `copy_groups` is refused for a parent branch,
and `offsets` for the output topic are the caller's explicit choice. A race could: the first copy completed between the query of the fork point and the check. In one of six runs, one of eight concurrent branches had 0 of 10 outputs.

**Second fix.** For a parent that is a fork, the first copy must be complete before the query of the fork points.
Subtracting the parent's own records was rejected: an edit that replaces a record counts too, so a branch of an idle topic would be refused for ever.

**Test.** `test_branch_skips_no_input_whose_output_an_added_topic_lacks`, and `test_branch_that_races_a_first_copy_skips_no_input`, which failed in two of four runs without the second fix.

**Cost.** A branch of a continuous branch with `copy_groups` reads the state of its linked partitions once more. Not measured.
