# Simulator seeds that fail on `542d7a9`

**Found by** a run of the seeds 900000 to 900899, and of 910000 to 910899 with `--object-store`. Each failure repeats from its seed.
The causes below are read from the histories, and are not confirmed in the code or on real processes. **No fix was attempted, and none has a scenario.**

| Seed | Symptom | What the history shows |
| --- | --- | --- |
| 900112, 900691 | A valid offset of a reused name is out of range. | The same client had lost its connection during a fetch of the previous log, at or just below that offset. That fits the known issue `idle_consumer_resets_other_seek`. |
| 900474 | A request that adds partitions gets `UNKNOWN_TOPIC_OR_PARTITION` for a topic that is 3 s old. | Its node was the target of `EmptyDiskAtFailover`, and reached no majority when the request arrived. The answer took 4.5 s. |
| 910158 | A fetch at offset 0 of a fork returns no record and no error, with the right end offset of 66. | The response took 2.4 s during a link cut, and its three other partitions have `NOT_LEADER_OR_FOLLOWER`. It resembles [an earlier bug](../reads/delayed-read-answered-empty.md). |

## Causes, traced on `3f24e86`

| Seed | Cause | Test |
| --- | --- | --- |
| 900474 | The node had no map, so it took the name for a fork's, whose resolution needs no confirmation. Its first map then came from a node that had been cut off, and had the dropped topic of that name. The controller did not know that ID. The result of the resolution now decides. | `change_that_precedes_an_old_first_map_finds_the_recreated_topic` |
| 910158, 911487, 912032, 912184 | [An error replaced the only records of a response.](../../decisions/fetch-response-limits.md) | `scenarios::fetch_limits` |

## Seed 2001 on `a3f62f4f`

The cluster did not become healthy within 120 s. Two splits never finished: retention deleted a chunk during each of their paced rounds, and the error started
the rounds again, so they never became urgent. `0fc223c7` leaves such a segment to the next round. The trace has no other repeated error.
