# Another group's consumer decided which offset was committed for a member

**Found by** the independent test of [an attempted fix for a member that was reset twice](member-reset-twice.md), which caused it.

**Symptom.** A name was reused while a librdkafka member processed a batch. Another group's consumer with the same client ID waited at offset 50 of the new log. The member's commit of its
old position failed, but the node stored 50 for its group, which never got records 0 to 49. An old position below the other reader's was accepted.

**Cause.** The coordinator took any position with the member's principal, client ID and host for the member's own. A member that fetches by topic ID has none.

**Fix.** That inference is reverted. The coordinator stores only offsets that the client sent, and no reader's position admits a member's commit.

**Test.** `pytest::test_other_readers_position_does_not_decide_a_members_commit`.

**Cost.** A member without epochs is [reset twice](member-reset-twice.md) again.

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
The present rules have `test_seek_is_served_under_name_reuse_wherever_the_last_read_ended` and `test_first_commit_of_a_member_is_refused_only_if_the_new_log_repeats_offsets`.
