# An agent delayed production's new producers

**Found by** a model-written tester of the fixes: `agent_delays_production_producer`. No release has it.

**Symptom.** An agent requested producer IDs on many connections. A new producer of production waited for seconds.

**Cause.** A shard had 128 tagged IDs a second. A burst took those of later seconds, and [each waited for its second](recovery-repeats-producer-id.md), whatever its class.

**Fix.** A burst takes none of a later second. A third layout gives each of the first 64 shards 1,024 more IDs a second, with the whole tag.
Fork work can take only the first half of a second's IDs. The state machine decides that, from protocol 7. Beyond its share, a request [waits for the next second](burst-refuses-producer-ids.md).

A counter that is over 2 s ahead shows a clock that was set back, and refuses nothing. EndTxn and a timeout are never refused either: the rare new ID that they need can be of the next second.

**Rejected,** by reasoning:

| Option | Why not |
| --- | --- |
| Only divide the 128 IDs | A restart of a large service would meet the limit. |
| A shorter tag | Two clusters would more often accept each other's producers. |
| A counter without the time | It needs bits for each forced recovery, and a recreated topic could not tell which producers are newer. |

**Tests.** `burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production` and `clock_that_was_set_back_stops_no_producer`.
With the script, production's first append took 0.5, 0.06 and 0.06 s, in an unoptimized build.

**Cost.** Agents start at most 576 producers a second in a shard, or 64 from shard 64 on, and share those. Production has at least as many. Not measured.
