# Small segments were copied and deleted at the pace of their syncs

**Found by** the simulator: seeds 700022 and 713466, which have segments of 2 KiB and disks that delay each operation.

**Symptom.** A drain, or the moves and splits after nodes had joined, took over 120 s.

**Cause.** A move or a split copied three segments at a time, whatever their size, and each copy waits for about ten disk operations in turn. Segments were deleted one at a time.
A shard with little traffic has small segments too, since it seals one at each checkpoint.

**Fix.** A move copies up to 48 segments of at most 32 KiB at a time, which take no more memory than three large ones. A split copies 16 if that is their mean size.
Their reads and writes stay in the repair I/O class. Eight files of at most 256 KiB are freed at a time; larger ones still take turns.

**Failed.** Changing moves alone. Seed 700022 then failed later, since 638 files remained 120 s after all topics were dropped, and in 713466 a split took over 89 s.

**Rejected,** without a measurement. One sync for several segments: each is a file of its own, so only the directory's sync could be shared.

**Result.** Both seeds pass. In 713466 the workload keeps adding topics, so splits and moves go on for most of the run, and its margin is unknown.

**Test.** `small_segments_are_copied_and_deleted_concurrently_on_slow_disks`: its drain takes 10 s instead of 45, and its deletion 13 to 17 s instead of 43 to 65. Only the seed covers splits.

**Cost.** More syncs of small files run beside the WAL's, and each deletion first reads its file's length. Not measured on a real disk.
