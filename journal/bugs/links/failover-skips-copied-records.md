# After a failover, a group without an offset skipped copied records

**Found by** a model-written tester: `failover_skips_copied_records`.

**Symptom.** An open transaction held back the link's group offsets while the source gained a partition. After `cutover --accept-data-loss`,
the group had no offset there, began at the end, and skipped 8 copied records.

**Cause.** Records are copied while offsets wait, and a missing offset makes a consumer reset to the end.

**Fix.** A partition's start passes nothing, so it need not wait. A round that waits gives it to each group that has an offset only in the source. A failover
gives it to each group for all other partitions of its topics. Both also raise a copied offset that the copy's retention has passed.

**Second fix.** librdkafka commits nothing in a topic before its first record, so the failover still skipped such a topic (`failover_skips_topic_without_offset`, by a model-written tester).
Each round now describes the source's groups, and stores a placeholder in each consumed topic without an offset. A cut-over deletes it, since the source's group would not read that history either.
Giving each group the start of all topics was rejected, by reasoning: that is an offset for each group and partition, and misses a group without any commit.

**A regression of the second fix.** The placeholder was an ordinary offset for OffsetFetch and branches, so a branch's group read the whole history of one partition
(`branch_starts_at_link_placeholder`, by a model-written tester). A group's readers now omit it, and a failover first has each shard turn it into a copied offset (`ActivatePlaceholders`).
Until then the group is listed without offsets. A failover with the command of release 0.4 leaves it unused.

**Tests.** `test_only_a_failover_starts_a_topic_that_a_group_consumes_without_an_offset`, `test_failover_starts_a_group_in_each_partition_without_a_copied_offset`, `test_group_gets_the_start_while_its_offsets_wait_for_a_transaction`.

**Cost.** While a round waits, the offsets of both clusters are read every 2 s. Each round describes the source's groups that have members. A failover needs the target's group coordinators. Not measured.
