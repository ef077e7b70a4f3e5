# A fork's diff omitted the partitions that its parent had gained

**Found by** the independent test of the clients.

**Symptom.** `parent_record_count` was 0 although the topic had received a record with the fork's key in a new partition.

**Cause.** The diff went through the fork's partitions only.

**Fix.** A fork of all partitions also lists the added ones, with the fork point 0. The check `unchanged` still covers only the partitions that have records to promote, as documented; `keys` covers all.

**Test.** `pytest::test_diff_counts_the_records_of_partitions_that_the_parent_has_gained`.

**Cost.** None.
