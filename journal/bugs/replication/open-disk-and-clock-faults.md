# Faults of disks and clocks that are still open

**A clock far ahead with two live nodes** suspends a partition's retention. Dating appends by the clock that agrees with the node's monotonic time was considered, and not built. A resumed
virtual machine's wall and monotonic clocks are behind together, so the node would date records too early, and retention would delete them early. The present rule only keeps them too long.

**`chown` or a changed hard link after a crash** makes an intact disk suspect, since it [looks like a restore in place](chown-distrusts-disk.md).

**A start with small blobs** takes one read for each batch in the WAL: 10,046 reads for 10,000 batches, against 45 without blobs. With 5 ms for a read, 5,000 batches took 31 s, against 1 s.
It needs a `blob_min_batch_bytes` far below the default. Merging adjacent reads would shorten it, and was not built.
Once direct reads used io_uring, its script passed, with starts of 5 s, because strace delayed only `pread64`. With io_uring disabled and `preadv` delayed too, the start took 32 s, against 3 s without blobs.

**Expected failures.** `clock_ahead_pauses_retention`, `chown_distrusts_disk` and `slow_start_with_blobs`.

**Fix to try,** for the clock. Once three clocks agree, commit an entry that lowers future append times to the present.
