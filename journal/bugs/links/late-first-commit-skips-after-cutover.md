# A consumer whose first commit follows the cut-over skips records

**Found by** a model-written tester: `late_first_commit_skips_after_cutover`. It needs an operator who has not stopped the source's consumers.

**Symptom.** A consumer with its own assignment had processed 3 of 10 records, and first committed in the source after the cut-over. In the copy, the default `latest` skipped the other 7.

**Cause.** The source shows neither a member nor an offset of that group, so the cut-over does not wait, and the copy has no offset.

**Open, with a proof that nobody has checked.** Take two runs. In the first, that consumer reads the source and has not committed. In the second, the group does not exist, and a new service with `latest` starts
under its ID in the copy. Up to the cut-over the source answers the link alike, and afterwards the copy gets the same requests. An offset at the start would give the second service the whole history against its setting.
Refusing both refuses every cut-over, or every new group. Only reading the source after the cut-over would tell them apart, and the source need not exist then.

**Test.** `test_consumer_whose_first_commit_follows_the_cutover_skips_no_record` is an expected failure.
