# A replay node reported erased cache entries as corrupt

**Found by** a model-written tester, in the nodes' logs.

**Symptom.** After a restart without a disk fault, a replay node logged "a cached index has an invalid digest", and raised `forklog_replay_cache_disk_errors_total`. No wrong byte was served.

**Cause.** An erasure punched the entries out of a region's data file, but left their records in its table. The next process recovered them, and a fork of the dropped topic read the holes.

**Fix.** After the holes are synced, the erasure overwrites those records with zeros, which recovery skips. The opposite order could leave bytes that no erasure finds.
So a crash between the two steps, or a read that overlaps the erasure, can still count one error for each entry.

**Test.** `erased_entries_are_not_recovered_after_a_restart` counted 8 errors without the fix.

**Cost.** One read and one write of each affected table, of at most about 200 KB.
