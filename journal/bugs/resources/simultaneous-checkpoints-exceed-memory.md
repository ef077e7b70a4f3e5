# Simultaneous checkpoints of committed offsets exceed the memory limit

**Found by** CI on a loaded machine: `test_agents_commit_many_offsets[1000]` peaked at 246, 245 and 271 MiB, with a limit of 256.

**Cause.** That run took 75 s, so the test's background producer filled the WAL. Every shard that needs the oldest WAL file then takes a checkpoint, here 44 of 48 at once.
Each held all its encoded changes until its file was synced. The quota charges 32 bytes for an offset, and its change takes several times that.
The first guess, starved threads, was wrong: a test that commits and then waits goes from about 170 MiB to 254 to 258 MiB between its seconds 60 and 64.

**Fix.** A checkpoint that reaches 4,096 changes needs one of four permits of its host. It returns the permit after its first attempt to write, so that an unwritable file blocks no other group.

| Peak of the largest node, MiB | Before | After |
| --- | --- | --- |
| The original test, kept running for 70 s, one run | 258 | 216 |
| The new test | 225 to 276, above the limit in 3 of 4 runs | 205 to 231 in 10 runs |
| The same with group IDs of 25 bytes | 342 in one run | 215 to 248 in 5 runs |

**Test.** `test_full_wal_checkpoints_the_offsets_of_all_shards` in `tests/isolation/test_memory_limit.py`.

**Cost.** Large checkpoints wait for each other. Their throughput was not measured.

**Not covered.** Each waiting checkpoint holds its first 4,096 changes. A compaction that a small checkpoint starts decodes the earlier frames without a permit; that was not measured.
