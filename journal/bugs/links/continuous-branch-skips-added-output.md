# A branch of a continuous branch skipped inputs whose outputs an added topic lacked

**Found by** a model-written tester: `continuous_branch_skips_added_output`. A gap in [this fix](branch-skips-input-of-added-topic.md).

**Symptom.** The branch had the copied group, and 0 of 10 outputs.

**Cause.** The check looked for the link of each parent, which was a fork.

**Fix.** It uses the topic that the parent follows.

**What remains.** Once the first copy is complete, a past point is compared with its end in the parent's offsets, which the parent's own records raise. This is reasoned, and not reproduced.

**Test.** `test_branch_skips_no_input_whose_output_an_added_topic_lacks`.

**Cost.** None.
