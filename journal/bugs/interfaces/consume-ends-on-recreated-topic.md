# `consume --until-end` printed nothing after a recreation, and succeeded

**Found by** a model-written tester, by reading. A proxy that recreates the topic before the first Fetch reproduced it.

**Cause.** A position from `--from N` has no epoch, so the fetch reached the new topic, whose offsets are all above the listed end. The command's last check names a topic ID, but took it from
metadata that a retry had refreshed.

**Fix.** That check uses the ID from before the offsets were listed.

**Test.** `test_recreation_before_the_first_fetch_fails_the_command`.

**Cost.** None.

## `--from end` inside a committed transaction

The same review suspected this, and it is no bug. Let transaction A have the offsets 0 and 2, and B, which is still open, the offset 1. After A's commit, `--from end` starts at 1, and later prints 1 and 2.
Those are exactly the records that no committed reader could see at its start, and that a running consumer gets from then on. Starting at 0 would print a record that was already visible, and starting
after A would split B. Kafka's consumers start at the same offset.
