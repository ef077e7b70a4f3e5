# Another group's consumer decides which offset is committed for a member

**Found by** the independent test of [the fix for a member that was reset twice](bug-member-reset-twice.md), which caused it.

**Symptom.** A name was reused while a librdkafka member processed a batch. Another group's consumer with the same client ID waited at offset 50 of the new log. The member's commit of its
old position failed, but the node stored 50 for its group, which never got records 0 to 49. An old position below the other reader's is accepted.

**Cause.** `find_read_progress` takes any position with the member's principal, client ID and host for the member's own. A member that fetches by topic ID has none.

**Fix.** None yet. The coordinator should store no offset that the client did not send.

**Test.** The expected failure `other_group_sets_member_offset`.
