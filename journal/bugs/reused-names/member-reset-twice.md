# A member was reset twice after a name's reuse

**Found by** the independent test of the clients.

**Symptom.** An aiokafka member was reset once, and read the new log. Its first commit there cost it its membership. It found no offset, and was reset again: under `latest` it skipped records in mid-stream,
and under `earliest` it read them twice, as did `forklog consume --group`.

**Cause.** A classic member is bound to its logs until it rejoins, so each commit without an epoch counted as an old position.

**Fix, for forklog's client only.** It commits the epoch of its last batch.

**Failed attempt.** In 2bd69af1, the coordinator consulted the [readers' positions](reused-name-skips-records.md). If the reader had positions only in the current log, a commit up to its last fetch offset
was accepted, and a rebalance bound the member anew. A higher one still cost the membership, but that fetch offset was stored. This ended the second reset. But a fetch names no group, and consumers with
one principal, client ID and host count as one reader, so [another group's consumer decided the member's offset](other-group-sets-member-offset.md).
That skipped records under `earliest` too, where the second reset only repeats them, so the change was reverted.

| Rejected, not built | Reason |
| --- | --- |
| Accept any offset in the last response | aiokafka prefetches the new log while the application can still commit its old position. |
| Evict at the next heartbeat | The member reads for up to 3 s before it, so it is still reset twice. |

**What remains.** A classic member of a stock client that commits without an epoch is reset twice.

**Tests.** `scenarios::group_consumer_commits_its_position_in_the_next_log`, and the expected failure `reused_name_resets_group_twice`.
