# The key check missed conflicts, and `refused` could follow a promotion

**Found by** the independent check, and reproduced by the test of the known bugs.

**Symptom.** The status was `promoted` although the parent had the fork's key in an explicit partition, under an empty key, or in a trimmed partition
that had been empty at the fork point. After a racing write, it was `refused` with the record in the parent.

**Cause.** Only the partitions of two default partitioners were searched, and only if every key fitted them. One status covered all conflicts.

**Fix.** Leaders return 64-bit hashes of the pending keys, and every partition of the parent is searched from its fork point. Missing records refuse the check.
`refused` now means that nothing entered the parent; `partial` and `promoted_with_conflict` are new. The shards cannot tell a partial promotion from two
separate ones, so the catalog records the counts of promoted records before and after the last one that started.

`forklog produce` also put a key where Murmur2 says, although librdkafka's CRC32 had put its history elsewhere. It now samples the latest keys, and uses the partitioner that explains more of them
(`pytest::test_command_appends_each_key_to_the_partition_of_its_history`). That takes up to 2 s before the first keyed record.

**Not fixed.** HTTP, MCP and the Python package still use Murmur2. A lookup for each key reads history on the append path. A guess from samples can change between
an append and its retry, which an idempotency key must find in one partition. Neither was built.

**Tests.** `conflict_is_found_in_every_partition_also_for_the_empty_key`, `check_is_refused_if_another_partition_has_lost_records_that_can_follow_the_fork`,
`promotion_is_reported_as_partial_until_it_is_finished`. The test that equal keys in explicit partitions are no conflict now expects the opposite.

**Cost.** `keys` reads everything that the parent has received since the fork point, in all partitions; not measured. Writers that put one key into several
partitions on purpose need the check `unchanged` or `none`. A hash collision is a false conflict. A repeated promotion needs a query of the catalog. Protocol 5.

**Current tests.** The [config `partitioner`](../../decisions/partitioner-config.md) replaced the search for a key's history, and `38d76460` removed its tests.
Its own are `test_each_interface_appends_a_key_to_its_history` and `test_key_needs_a_partitioner_unless_it_has_only_one_partition`.
