# A group that commits nothing read a recreated topic again at each restart

**Found by** a model-written tester: `latest_group_rereads_recreated_topic`. No release has it.

**Symptom.** A group with `latest` and without commits was running when its topic was recreated. Each later start received the whole topic.

**Cause.** [OffsetFetch returned the first offset](recreated-topic-skips-records.md) until the group committed one.

**Fix.** That stays for a group that had committed in the old topic. For any other, the coordinator records the first such OffsetFetch while the group has members.
The next member that joins or leaves then ends the rule. A classic member can keep its position and fetch no offset, which the first attempt missed. So a LeaveGroup after the recreation ends the rule too.

**What remains.** If such a member crashes, or another joins first, the group reads the topic once more: `first_offset_of_a_group_without_commits_ends_when_its_member_crashes`, an expected failure.

**Proof offered.** A running member has committed nothing, its topic is recreated, it fetches the new records, and it crashes. Its successor sends OffsetFetch.

1. The member had processed those records, and the application never commits. The first offset repeats them.
2. It had not, and would have committed afterwards. No offset makes `latest` skip them, although a running group must start a recreated topic at its first record.

The nodes have received the same requests, and an error would keep the successor from ever starting. A join has the same histories, with a member that has not yet processed its fetch.
Only the first offset loses no record, and delivery without commits is at least once.

**Rejected,** by reasoning. Ending it once the group is empty misses a rolling restart. Ending it at the first OffsetFetch would skip records for the other members, or after a lost response.

**Tests.** `only_a_group_that_commits_gets_the_first_offset_again_after_its_members_change`, `first_offset_of_a_group_without_commits_ends_with_a_member_of_the_new_topic`.

**Cost.** One entry for each such group and recreation, and a confirmed read for each LeaveGroup. Not measured. If its members change before their first commit, the reset policy applies, as at a group's first start.
