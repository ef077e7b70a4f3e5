# A fork by time depended on what was cached, and read the store

**Found by** the independent check, and by the independent tests of forks and of the object store.

**Symptom.** With one record dated 70 s ahead, the same request gave 90 records, and 5 after a restart. A fork in folded history made 161 store requests for
48 partitions, and failed while the store was down, with no postdated record at all.

**Cause.** Creation resolves a time only where a postdated record can decide it. For an evicted chunk it compared with the chunk's last append, which misses some.
For a manifest that would miss most, so it always read.

**Fix.** Apply lists the offsets of postdated batches, in at most 32 ranges for each log, and the log's header stores them. Creation reads only where they overlap.
A header of an older release has no list, so all of its records count as listed, unless the previous chunk's last append rules that out.

**Not fixed: an outlier that is not postdated.** Of 600 backfilled records, the sixth is dated a minute ago, and a fork at `-20m` has 5. That result is the same every time, and is the documented rule.

| Attempt | Why it fails |
| --- | --- |
| Fork after the last older record | One late event then puts later records into the fork. Summaries have no minimum, so it reads to the end. |
| Skip a record whose successors are much older, at first use | It changes the content of existing forks, and the bound that a fork pins can lie before the new point. |
| The same at creation, where apply has seen disorder | Apply reads only batch headers, which do not show it. Listing every batch that spans over a minute makes forks of ordinary backfills read the store. |

No rule can be right, since two runs append the same records:

1. The sixth record's timestamp is wrong. The fork at `-20m` should have 580 records.
2. The sixth is a live producer's event of a minute ago, between the batches of another producer's backfill. A fork at `-20m` must not have it, so it has at most 5.

A fork is a prefix, and the present rule gives the longest one without a later record. That proves only that no other fork point is right.
A refusal that names the outlier would be safe in both runs, and could spare slightly late events by a threshold. But the creation must know of the disorder, and may not scan history for it.
So validation would have to pass each batch's oldest timestamp to apply, in new append commands, and log headers would have to store the affected ranges. That is possible, and was not built.

**A failed attempt: the refusal without new state.** If a fork point's records were appended over a minute after the requested time, creation read the record at the point and the next 16.
It refused if the first was over a minute after that time, and all 16 over a minute before it. Measured on one node, with a fork at `-20m`:

| Backfill | Older records | Present rule | Attempt |
| --- | --- | --- | --- |
| In order, or with 2 s of jitter | 580 | 580 | 580 |
| Each record up to 10 minutes late | 585 | 582 | 582 |
| 5% of the records 3 hours late | 581 | 580 | 580 |
| One outlier | 579 | 5 | Refused, with its offset |
| Two outliers, adjacent or 10 records apart | 578 | 5 | 5 |
| 20 consecutive outliers | 560 | 5 | 5 |
| Two devices' hourly readings, one device after the other | 94 | 47 | Refused |
| In order and evicted, while the store is not mounted | | Created | `KafkaStorageError` |

It was dropped: a second outlier defeats it, and forks of ordered backfills then need the store. Stored ranges of disorder would spare those, but not a backfill with late events.

**Tests.** `record_that_is_postdated_only_for_the_start_of_its_chunk_moves_no_fork_point`, `fork_by_time_and_copied_group_with_a_known_fork_point_need_no_store`.

**Cost.** 8 bytes of memory for each log, and a trailing field that older releases ignore. A fork by time in records from before the upgrade reads more often. A segment's append
times are still up to 4 s late, so a record that is 60 to 64 s ahead can count differently after its seal.

**Still open:** `postdated_fork_needs_store`. Postdated records are read one by one, so a fork by time among evicted ones needs the store. The fix to try is a flag in the chunk's summary that all its records are postdated.
