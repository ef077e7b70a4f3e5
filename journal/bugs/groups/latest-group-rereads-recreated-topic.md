# A group that commits nothing read a recreated topic again at each restart

**Found by** a model-written tester: `latest_group_rereads_recreated_topic`. No release has it.

**Symptom.** A group with `latest` and without commits was running when its topic was recreated. Each later start received the whole topic.

**Cause.** [OffsetFetch returned the first offset](recreated-topic-skips-records.md) until the group committed one.

**First fix, undone.** That stays for a group that had committed in the old topic. For any other, the coordinator records the first such OffsetFetch while the group has members.
The next member that joins or leaves then ends the rule. A classic member can keep its position and fetch no offset, which the first attempt missed. So a LeaveGroup after the recreation ends the rule too.

**It skipped records,** as a model-written tester showed with `uncommitted_group_skips_recreated_topic` and `member_removal_ends_recreated_start`. A committing group that had had no record of the old topic got 0 of 10 new ones
after its member closed, was killed before its first commit, or was removed by instance ID. Release 0.4 skips them too, since it has no first offset. Now the first offset lasts until a commit, and the repetition is a [limit](../../../docs/reference/limits.md#a-group-without-commits-reads-a-recreated-topic-again).

**Proof,** which that tester has checked. A running member has committed nothing, its topic is recreated, it fetches the new records, and it crashes. Its successor sends OffsetFetch.

1. The member had processed those records, and the application never commits. The first offset repeats them.
2. It had not, and would have committed afterwards. No offset makes `latest` skip them, although a running group must start a recreated topic at its first record.

The nodes have received the same requests, and an error would keep the successor from ever starting. A join and a LeaveGroup have the same histories, with a member that has not yet processed its fetch.
Only the first offset loses no record, and delivery without commits is at least once.

**Review of the LeaveGroup case,** by a model-written developer who did not write the proof: **it holds.** Two librdkafka members with equal settings and without automatic commits were closed after 10 records had been appended (one run, without a recreation).
One had polled all 10, and the other none. Both had sent the same kinds of request, had fetched at offsets 0 and 10, and sent LeaveGroup. So neither the leave nor the fetch position tells whether a record was processed.
Counting the leaves does not help, since any number of members can close before they poll. Refusing the successor's OffsetFetch in both histories stops a group after an ordinary restart, until an operator resets it,
and prevents only a repetition that delivery without commits allows.

**Rejected,** by reasoning. Ending it once the group is empty misses a rolling restart. Ending it at the first OffsetFetch would skip records for the other members, or after a lost response.

**Tests.** `first_offset_outlives_a_join_and_the_end_of_a_session`, `first_offset_outlives_a_leave_and_a_removal_by_instance_id`, and the expected failure `first_offset_of_a_group_without_commits_ends_when_its_member_crashes`.

**Cost.** A group that never commits receives the whole topic at each restart, until it is deleted or expires.
