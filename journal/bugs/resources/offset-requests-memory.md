# Wide offset requests took a node past its memory limit

**Found by** a model-written test of [the memory without a budget](memory-without-budget.md).

**Symptom.** 200 connections of a service that each asked for the committed offsets of 40,000 partitions took a node of 256 MiB, with a full write cache, to 309 MiB.

**Cause.** A production request other than Produce or Fetch released its reservation once it was read, so any number were decoded and answered at once.

**Fix.** An OffsetFetch or ListOffsets request of over 32 KiB reserves 16 times its size, from a budget of its own, until its response is encoded. It waits in its socket, and delays no append.
A connection that has carried fork traffic is exempt, since its request can wait for fork work.

**Test.** `test_wide_offset_fetches_stay_within_the_memory_limit`, which failed before the fix. ListOffsets has no test.

**Cost.** Such requests wait for each other, also for one whose shard has no leader, or for a connection's first request for a fork. With 256 MiB, 25 of the smallest run at once; with the default limit, 800.
