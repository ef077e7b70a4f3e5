# Consumers skipped the records of a reused name

**Found by** the simulator (seeds 648 and 31048) and by the independent tests of the known bugs and of the clients.

| Trigger | Cause |
| --- | --- |
| The consumer's connection ended, or its nodes restarted. Its old commit landed too. | Only the connection knew the position, and announced it only after the drop. |
| aiokafka paused inside a response, and discarded the rest. | Only the end of a response counted as a position. |
| Java's client had its first batch in a buffer when the name was reused. | A client that fetches by ID was trusted once a batch was *sent*. It has that epoch only after `poll()`. |

**Fix.** A position that its client cannot validate is copied to all nodes once it has lasted 250 ms, while its log still exists. A node repeats what a peer has missed, and a starting node
asks its peers. The copy ends when the reader moves on, when it is refused, or when the client closes a connection that it still used. A commit without a membership or an epoch is compared with the copies too.

For a fetch by name, the position covers the whole last response. An offset that two severed forks have inherited from one parent is exempt, since nothing is skipped there.
A client counts as having an epoch once it has fetched on from the end of a batch.

**Tests.** `test_position_outlives_its_connection_and_a_restart_of_each_node`, `test_offset_inside_the_last_response_continues_only_in_inherited_records`,
`client_has_an_epoch_only_once_it_has_fetched_on_from_a_batch`.

**Cost.** A peer request at protocol version 5, at most four a second between two nodes, and 65,536 copies on each node; not measured. A deliberate seek into such a position gets
`OFFSET_OUT_OF_RANGE` once, also from another client with the same principal, client ID and host.

## Durable copies

That fix lost a position if all nodes stopped, if its node failed within 500 ms of a fetch, or if another consumer with its client ID read the new log.

A stock client that fetches by name now gets its first response for a partition only once the position is on the node's disk and on all responding peers, or after 250 ms. That copy stays
while the reader moves, so later fetches cost nothing. A node that finds a copy in an earlier log asks the reader's node for the exact position. The copy becomes exact when the reader rests, its connection ends or its
node stops cleanly. Copies expire 7 days after their connection. forklog's client compares epochs, says so in a tagged field, and keeps only the delayed copies, as do clients that fetch by ID.

| Attempt | Why it fails |
| --- | --- |
| A first copy without an upper bound, which also covers a crash during later fetches | After a crash, every later offset of the next log was refused once for that client ID. Four seed tests found such false errors, which skip records under `latest`. |
| A checker that accepts a refusal only on the node of the earlier read | Six seed tests failed. A paused consumer can continue inside its last response on any node. |

Seed 18 then showed a gap in the checker. A reader had waited at offset 156 until its fork was dropped, and later fetched that offset of the next one. The refusal is right, but the checker
took only successful reads for positions. It now also takes the exact offset of a read that ended with `UNKNOWN_TOPIC_OR_PARTITION`.

Seed 810050 with `--object-store` on `b572a35` is a case of the known issue `idle_consumer_resets_other_seek`. Node 2 copied a reader's position at offsets 1 to 4, and lost power before the reader got
that response. The copy outlived the fork, and refused that client's seek to offset 2 of the next one, 14 s later. The checker is right to report it, and is unchanged.

**Tests.** `scenarios::position_is_refused_in_the_next_log_although_its_node_is_cut_off_right_after_the_fetch`, `copies_and_announcements_expire_after_the_maximum_age`, `test_position_outlives_an_immediate_stop_of_all_nodes`, `test_reader_of_the_next_log_continues_on_a_new_connection`. The workload's consumer again moves to the new leader unconditionally.

**Cost.** That wait, the file `reader-positions`, and a peer request; not measured.

## What remains

A position is unknown if its node fails or is cut off before the copy of its last change, or if the client closes its own connection and goes on.
These histories then send the surviving nodes the same request:

1. A consumer has read the old log up to offset 5, and continues.
2. A new consumer seeks offset 5 of the new log, or one that has read it follows a failover.

The first needs a refusal, and the second its records. A refusal of both resets every such consumer at each failover, which skips records under the policy `latest`. A consumer that closes its connection and continues
sends the same bytes as one that exits and is followed by another that seeks, so no stored state can separate them.

| Not built | Reason |
| --- | --- |
| Commit each position before its response | It closes the first case, for a Raft round in every fetch. |
| Start a recreated log above its predecessor's end | A fork has its parent's offsets, and programs rely on a new topic starting at 0. |

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
The present rules have `tests/consistency/test_reused_names.py` and `position_continues_at_the_first_record_although_its_node_is_cut_off_after_the_fetch`.
