# A shard with many written logs sealed nearly each batch in its own chunk

**Found by** a model-written tester (`wide_shard_exhausts_memory.py`, `forks_fragment_production.py`).

**Symptom.** 5 million records in 36,000 partitions took 578 MiB with a limit of 256. Appends to 24 wide forks left 3,000 segments of production's partitions.

**Cause.** A checkpoint was due at 512 changed logs, whatever they held, and each chunk kept a summary of 89 bytes in memory.

**A first fix was not enough.** It counted only logs without a chunk towards the 512, and all changed logs towards 16,384. The first script then ended at 254 MiB on an idle host, but at 285, 282 and 292 MiB on a busy one,
where summaries took 60 MiB after 4.5 million records. Each 512 new tails still sealed production's partitions, and the old behavior returned above 16,384 written logs.

**Fix.**

- Summaries are packed as varints of differences. A small chunk takes under 16 bytes instead of 72, and its page grows by a quarter instead of doubling.
- No number of logs with over 8 chunks makes a checkpoint due. Nor do the deletions of their chunks: those would have caused more chunks than they removed.
- A new log counts as 1 KiB towards the checkpoint's interval. So tails seal production's partitions only as often as appends of their size in memory would, or at 16,384 of them.

In one run each on a busy host, the first script now ends at 201 MiB, with 22 MiB of summaries after 5 million records, and the second with 260 segments.

**What remains.** Local chunks are never merged, so their summaries still grow until retention deletes them, at about a quarter of the former rate.

**Tests.** `a_small_chunk_takes_at_most_16_bytes`, `any_number_of_logs_with_many_chunks_makes_no_checkpoint_due`, `only_new_logs_hasten_a_checkpoint_and_only_by_their_memory`.

**Cost.** A checkpoint holds the replication thread for about a microsecond for each changed log: by calculation up to 16 ms for tails instead of 0.5 ms, and more for a shard with more written partitions.
The lookup of a sealed chunk decodes up to 128 summaries instead of searching them. Neither was measured.
