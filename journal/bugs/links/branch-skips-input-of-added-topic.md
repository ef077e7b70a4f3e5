# A branch skipped inputs whose outputs an added topic lacked

**Found by** a model-written tester, also in release 0.4.0: `branch_skips_input_of_added_topic`.

**Symptom.** A service's output topic was added to a link. A branch with the service's group, created before that topic's first copy, had 0 of 100 outputs, and its group read no input.

**Cause.** The group's offsets were copied before the topic was added. Only [a failover](added-topic-lacks-output.md) checked that.

**Fix.** A log stores the source's end offset that completed its first copy. A branch that ends below it, or before that copy is complete, is refused if a copied group has passed a record of an
earlier topic of the link. That covers a past branch point too.

**Test.** `test_branch_skips_no_input_whose_output_an_added_topic_lacks`.

**Cost.** A branch of several linked topics with copied groups reads the state of their partitions once more. Not measured.
