# A shard with over 512 written logs sealed nearly each batch in its own chunk

**Found by** a model-written tester (`wide_shard_exhausts_memory.py`, `forks_fragment_production.py`).

**Symptom.** 5 million records in 36,000 partitions took 578 MiB with a limit of 256. Appends to 24 wide forks left 3,000 segments of production's partitions.

**Cause.** A checkpoint was due at 512 changed logs, whatever they held, and each chunk keeps a summary in memory.

**Fix.** Only logs without a chunk count towards the 512, so a steady set of logs is sealed by size or time. The limit for all changed logs is 16,384.
A stream of new tails still seals production's partitions with each 512 of them, and the old behavior returns above 16,384 written logs in one shard.

**Tests.** `logs_that_have_a_chunk_make_no_checkpoint_due`.

**Cost.** A checkpoint holds the replication thread for about a microsecond for each changed log, so by calculation up to 16 ms instead of 0.5 ms. Not measured.
