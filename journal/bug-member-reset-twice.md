# A member was reset twice after a name's reuse

**Found by** the independent test of the clients.

**Symptom.** An aiokafka member was reset once, and read the new log. Its first commit there cost it its membership. It found no offset, and was reset again: under `latest` it skipped records in mid-stream,
and under `earliest` it read them twice, as did `forklog consume --group`.

**Cause.** A classic member is bound to its logs until it rejoins, so each commit without an epoch counted as an old position.

**Fix.** forklog's client commits the epoch of its last batch. For other clients, the coordinator consults the [readers' positions](bug-reused-name-skips-records.md). If the reader has positions only in the current log,
a commit up to its last fetch offset is accepted, and a rebalance binds the member anew. A higher one still costs the membership, but that fetch offset is stored, so the member resumes there.

| Rejected | Reason |
| --- | --- |
| Accept any offset in the last response | aiokafka prefetches the new log while the application can still commit its old position. |
| Evict at the next heartbeat | The member reads for up to 3 s before it, so it is still reset twice. |

**What remains.** Consumers with one principal, client ID and host count as one reader. An idle one's position in the old log leaves the second reset, and another's progress counts for a member that has no position at that moment.

**Tests.** `test_member_without_an_epoch_is_reset_only_once`, `member_that_has_read_the_next_log_commits_no_further_than_its_last_fetch`, `scenarios::group_consumer_commits_its_position_in_the_next_log`.

**Cost.** One rebalance after a reuse. A member's commit without an epoch looks up its partitions in the node's table of positions; not measured.
