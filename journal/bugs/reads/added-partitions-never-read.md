# Running commands never saw added partitions

**Found by** the independent test of the interfaces.

**Symptom.** `consume` printed 50 of 100 records. As a group's leader it kept the new partitions from all members. `produce` put
57 of 100 keys in the wrong partition.

**Cause.** The client refreshed its metadata only after an error, and adding partitions causes none.

**Fix.** A group's leader refreshes at each assignment and every `metadata_interval`, and starts a rebalance when a count has
grown. `consume` and `produce` refresh every 5 s.

**Tests.** `pytest::test_consume_reads_added_partitions`, `pytest::test_produce_uses_added_partitions`.

**Cost.** One Metadata request every 5 s for each running command. As with any Kafka producer, keys go by the old count until that
refresh.
