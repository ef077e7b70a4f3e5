# A position of a grandparent was taken for one of a dropped fork

**Found by** the independent tests of the core and of the clients.

**Symptom.** After 15,000 drops, a librdkafka consumer of a fork with a new name was assigned a position with its grandparent's epoch, and started at 0. A commit of it got `OFFSET_OUT_OF_RANGE`.

**Cause.** Names share 4,096 epoch bases, so nearly every log may have a predecessor. Every lower epoch but the parent's and the root's then counted as that predecessor's.

**Fix.** The catalog keeps a tombstone with the name's digest for each of the last 65,536 dropped logs. OffsetForLeaderEpoch, each commit and a fetch with
`last_fetched_epoch` look up the log of such an epoch, and one with another name is no predecessor. A first fix knew only live logs, and left out members' commits, fetches and topics.

Epochs repeat after 2^30 IDs, so two logs of one name could also have equal epochs. The catalog now skips an ID whose epoch is that of a live log or of a tombstone.

A topic's reader at first waited only 200 ms for the controller. While that has a leader, it now waits 2 s, and then gets a retriable error.

**Tests.** `scenarios::slow_controller_does_not_reset_a_position_from_a_log_of_another_name`, `test_position_of_a_grandparent_is_not_taken_for_that_of_a_dropped_fork`, `test_member_commits_and_reads_a_position_of_a_dropped_log_with_another_name`,
`log_gets_no_epoch_of_a_live_log_or_of_its_predecessor_after_the_ids_wrap`.

**Cost.** A checkpoint key and a catalog query at protocol version 5, and that query for each such epoch; not measured.

**What remains.** An epoch counts as a predecessor's if its log has no tombstone, or if it is used on a topic while the controller has no leader. The nodes then cannot
tell it from a predecessor's, and accepting that would skip records. An epoch has 31 bits, so some ID must repeat that of a log without a tombstone. A producer that is older than a new name can still start with a gap.

The cluster map could list each topic's predecessors, which would make the controller unnecessary. That changes a stored format, and was not built.

**Current tests.** `6e41910c` replaced the test of a grandparent's position with `test_position_with_an_earlier_epoch_is_refused_only_under_a_reused_name`.
