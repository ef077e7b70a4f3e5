# A link missed a forced recovery of a source that had compacted its last copied record

**Found by** a model-written tester, also in release 0.4.0: `compacted_link_misses_truncation`.

**Symptom.** The source lost 10 copied records, wrote others at their offsets, and compacted the last. The link went on and was cut over, with 10 keys too many and 9 too few.

**Cause.** Only the last copied record showed a forklog source's truncation, and its absence was accepted.

**Fix.** Each log stores the leader epoch of its last report. A forced recovery raises that by about 1,000. If compaction or retention has removed the last copied record, such a rise stops the partition.
A split raises it as much, so the source's description has the epochs of its splits, which are subtracted.

A first version overlooked that the record is gone if the source starts exactly at the copy's end (`link_misses_recovery_at_source_start`, by a model-written tester).

Release 0.4 does not describe its splits, so such a source was not checked at first. Each such rise of its epoch now counts as a recovery.

**Tests.** `test_link_stops_after_a_recovery_whose_last_copied_offset_is_compacted`, `link_stops_without_its_last_record_if_no_split_explains_the_leader_epoch`,
`reports_the_absence_of_the_last_record_if_the_source_starts_at_the_end_of_the_copy`.

**Cost.** Without the last record, a recovery that has lost nothing stops the partition too. So do 500 changes of leader between two reads, and a split of a source of release 0.4. Not measured.
