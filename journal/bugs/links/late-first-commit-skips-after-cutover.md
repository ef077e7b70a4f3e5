# A consumer whose first commit follows the cut-over skips records (a limit)

**Found by** a model-written tester: `late_first_commit_skips_after_cutover`. It needs an operator who has not stopped the source's consumers.

**Symptom.** A consumer with its own assignment had processed 3 of 10 records, and first committed in the source after the cut-over. In the copy, the default `latest` skipped the other 7.

**Cause.** The source shows neither a member nor an offset of that group, so the cut-over does not wait, and the copy has no offset.

**Proof.** Take two runs. In the first, that consumer reads the source and has not committed. In the second, the group does not exist, and a new service with `latest` starts
under its ID in the copy. Up to the cut-over the source answers the link alike, and afterwards the copy gets the same requests. An offset at the start would give the second service the whole history against its setting.
Refusing both refuses every cut-over, or every new group. Only reading the source after the cut-over would tell them apart, and the source need not exist then.

**Verdict.** A developer who did not write the proof failed to break it, by reasoning, so the case is in the [limits](../../../docs/reference/limits.md#a-first-commit-after-a-cut-over-is-not-copied).

- Asking the source for its readers: Kafka has no such request, and a forklog source cannot see a consumer that is paused or disconnected with its position in memory.
- Fencing the source: the link does not know the group's ID, and its credential only reads. A refused commit would also leave the copy without an offset.
- Refusing OffsetFetch in the copy for a partition without an offset: the request does not carry `auto.offset.reset`, so every new group would fail, also with `earliest`. No event ends that period, since the consumer can move at any time.
- Refusing ListOffsets for the end: the same request serves each lag monitor and `seekToEnd`.
- Refusing the cut-over for a known group that lacks the offset of a written partition: that misses the unknown group of the report, and refuses each group that reads only some topics or partitions.

**Test.** `test_consumer_whose_first_commit_follows_the_cutover_skips_no_record` is an expected failure.
