# kafkajs's old position was served after one refusal

**Found by** repeating `test_consumer_skips_no_record_of_the_next_log` under load.

**Symptom.** Under a reused name, kafkajs once got offset 5 of the new log, and never offsets 0 to 4. That run left no client log, and the permanent skip did not recur.
The logs of runs that passed showed the same wrong answer: offset 5 was served, and the earlier records followed only because the member was evicted afterwards.

**Cause.** An old position was refused once. kafkajs resets a position by committing the offset -2, and keeps the position if that commit fails. The first commit on a connection that
has been idle since the reuse does fail, with `COORDINATOR_LOAD_IN_PROGRESS`, as it may be a late request. kafkajs then fetched offset 5 again.
By its source, it also handles only the first error of a response, and of its concurrent fetchers.

**Fix.** On a connection that has sent only Fetch 11, as kafkajs's does, a refusal is repeated for that offset and log until the client's next OffsetFetch for the partition. kafkajs sends one after
each reset and each join. The refusal is a copy in the table of positions, so the coordinator can end it. Eight refusals are the maximum, in case another client looks like kafkajs.

| Not built | Reason |
| --- | --- |
| Exempt a reset from the check for late requests | The commit can fail for other reasons, and kafkajs can discard its error. |
| Repeat the refusal for a fixed time | `latest`, or another member's commit, can lead to the same offset in the new log. |

**Tests.** `test_kafkajs_is_refused_until_it_has_reset_its_position`, `test_repeated_refusal_ends_with_an_offset_fetch_or_at_its_maximum_count`.

**Cost.** Such a refusal waits up to 250 ms for the other nodes; not measured. It needs protocol version 5.

**What remains.** The refusal is not repeated on a new connection or leader (from the code; not reproduced), or after an OffsetFetch of another consumer with the same principal, client ID and host.
The independent test of this fix showed the latter in 4 of 84 consumers, without a permanent skip: `other_kafkajs_ends_refusal`. Five later runs of that script did not show it. No fix was attempted.

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
`test_consumer_reads_each_record_of_a_recreated_topic_once` and `test_consumer_with_epochs_skips_no_record_under_name_reuse` run stock consumers across a reuse.
