# A late `acks=0` append reached a recreated fork after a second

**Found by** the fix that [spared a topic's connection](../reused-names/recreated-fork-costs-topic-records.md), as its cost.

**Cause.** On a connection that a topic uses, only a delay of 1 s separated late appends from those of a live sender.

**Fix.** After that second, the fork also requires that each batch's first timestamp is later than its creation. Requests arrive in order, so all that follow are recent too.
If the timestamps stay older for 10 s, the connection ends, and the sender's next one is accepted.

**Test.** `test_late_append_without_acks_to_a_fork_keeps_the_connection_of_a_topic`.

**Cost.** A live sender with old timestamps loses 10 s of the fork's records instead of 1 s, and then its connection.

**What remains.** A late append passes if its sender's timestamps are ahead of the fork's creation. It then has the same bytes and arrival time as a live sender's.
Only the end of the connection separates them, and that costs the topic records in plain use.

## A sender whose clock is ahead

**Fix.** Only a topic's records with `acks=0` can be lost by a reconnection, so any other connection ends at the first late append.

**Test.** `test_late_append_without_acks_does_not_reach_a_newer_fork` with topic traffic.

**A failed attempt.** On the remaining connections, the node subtracted an estimate of the sender's clock lead from each timestamp. That [lost records without any fault](../forks/postdated-record-blocks-fork.md), and was undone.

**What remains.** The application sets timestamps, so a late record can carry exactly the timestamp of a live one. Refusing both without ending the connection
would silently drop a live sender's records for good. Ending it [was tried](../reused-names/recreated-fork-costs-topic-records.md), and lost production's records without any fault.

**Current tests.** Since `c6610158`, a late append [ends any connection](../../decisions/request-order.md), so the test of one that stays open is gone. `test_late_append_without_acks_does_not_reach_a_newer_fork` covers the present rule.
