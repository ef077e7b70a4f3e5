# A replay node still reports the old partition count

**Found by** the independent test of [the fix for paused nodes](../replication/paused-node-reports-old-count.md), which covers neither case.

| Fault while partitions are added | Symptom | Cause, by reading |
| --- | --- | --- |
| A replay node and a storage node are cut off together. | The replay node gave the old count for about 0.4 s after the links returned. | That storage node renews the map lease without a majority, and a replay node skips `wait_for_reported_map`. |
| A replay node is paused and cut off, and resumes before its links return. | It gave the old count after 1 s. | Metadata does not check the map lease, and the reports that waited in its sockets make its view look connected. |

**Fix.** Metadata needs a [lease on the map](../../decisions/map-freshness.md), which one storage node cannot grant.

**Tests.** `scenarios::controller::map_leases`.
