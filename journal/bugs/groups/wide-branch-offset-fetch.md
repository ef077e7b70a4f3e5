# OffsetFetch timed out on a wide branch with copied groups

**Found by** the second independent test of stock clients.

**Symptom.** On a branch of 1,000 topics with `--at` and `--copy-groups`, 1 of 12 consumers got its offset in 20 s.

**Cause.** Each request clamped all copied offsets, with one query for each fork in sequence. After 2 s it discarded that work, and its retry began again.

**Fix.** It clamps only the requested partitions that have no commit, with 16 queries at a time. All 12 consumers then got their offsets in 0.5 s, in one run.
A request for very many such topics can still exceed the 2 s on a busy cluster (not measured).

**Test.** `initial_offset_is_computed_only_for_a_requested_partition_without_a_commit`.

**Cost.** None.
