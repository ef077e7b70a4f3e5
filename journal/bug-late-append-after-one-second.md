# A late `acks=0` append reached a recreated fork after a second

**Found by** the fix that [spared a topic's connection](bug-recreated-fork-costs-topic-records.md), as its cost.

**Cause.** On a connection that a topic uses, only a delay of 1 s separated late appends from those of a live sender.

**Fix.** After that second, the fork also requires that each batch's first timestamp is later than its creation. Requests arrive in order, so all that follow are recent too.
If the timestamps stay older for 10 s, the connection ends, and the sender's next one is accepted.

**Test.** `test_late_append_without_acks_to_a_fork_keeps_the_connection_of_a_topic`.

**Cost.** A live sender with old timestamps loses 10 s of the fork's records instead of 1 s, and then its connection.

**What remains.** A late append passes if its sender's timestamps are ahead of the fork's creation. It then has the same bytes and arrival time as a live sender's.
Only the end of the connection separates them, and that costs the topic records in plain use.
