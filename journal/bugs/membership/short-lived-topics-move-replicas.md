# Short-lived topics moved replicas without end

**Found by** the simulator on release 0.4.0: seeds 910095, 712798 and 713466. After `ErasedInitialNodes`, moves had not ended in 120 s, while the status was `Healthy`.

**Symptom.** The planner kept changing its mind. In 713466 it made 73 plans in those 120 s, and gave shard 1 the voters 5, 6, 3 and 5, 6, 4 in turn, at times within a second.
In 910095 it cancelled a move 3 s after a copy of 42 s had ended, and started the same move 2 s later.

**Cause.** Rates are averaged, but partition counts were those of the instant. The workload of 713466 created or dropped 941 topics in that time, and in a small cluster
one topic shifts a node's count by about the margin of balancing. A test suite that creates a topic for each test would do the same, and each move copies a whole shard.

**Fix.** Once a topic has been dropped within `load_window_ms` of its creation, only topics that are older than that count, for moves and for splits. Without such a drop
for one window, all count at once, as before.

**Rejected.** Always ignoring young topics: a new cluster would be balanced ten minutes late. A margin for cancellations: a node that returns with its data would lose the shards that were being rebuilt.

**Result,** on release 0.4.0 with this change alone: 910095 and 712798 pass. **713466 still fails,** with 17 plans instead of 73. The simulator's window is 4 s, which some temporary topics outlive,
and a last move of shard 0 needs 25 s for its snapshot, which [has since been fixed](small-segments-wait-for-syncs.md).

**Tests.** `short_lived_topics_move_no_replica`, `young_topics_count_unless_one_has_lately_been_dropped`.

**Cost.** Beside short-lived topics, a new large one is balanced and split up to `load_window_ms` later.
