# A keyed append that raced a split lost records

**Found by** a model-written tester, with `keyed_append_lost_in_split.py`.

**Symptom.** An HTTP append of several keys got status 200, while up to 1,453 partitions lacked its records. A retry appended nothing.

**Cause.** The partitions were grouped by shard with a new load of the map for each. When a split finished during that loop, some moved partitions
went to the child, which stored the idempotency key. The others went to the parent, were refused as moved, and then passed for a duplicate at the child.

**Fix.** The grouping loads the map once. A shard's key then stands for all of the request's partitions in that shard: with the old map the parent
refuses the whole group before it looks at the key, and a child has the key only if its parent had appended the whole group.

**Elsewhere.** Produce, Fetch, ListOffsets, edits and promotions also look up each partition's shard by itself, but each partition has its own
result and its own deduplication there. The check of a fork's transactions had the same mistake, and has its own entry.

**Test.** `split_during_the_grouping_divides_no_shard` replaces the map in the middle of the loop.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `split_during_the_grouping_divides_no_shard` with the fix disabled.

**Cost.** None.
