# A `chown` made a node distrust its intact disk

**Found by** the test of the known bugs. With one node down, another restarted after `chown -R`, and their shard took no append until the first returned.

**Cause.** A restore in place is detected by a late `ctime`, which `chown`, `chmod` and a changed link also set.

**Fix.** A clean stop creates the empty directory `stopped`, and the next start removes it. The file `stop` records its birth time. If that still matches, and the WAL reaches the recorded sequence, no run has
followed and `ctime` is ignored. No tool sets a birth time, and a directory has no hard link. The identity file's birth time must match too, since earlier releases leave the directory in place.

**What remains.** After a crash, `chown` leaves the same contents, inodes and times as `rsync -a --inplace` from a copy of the last moments. That still starts a recovery, as it does without birth times.

**Tests.** `pytest::test_changed_attributes_after_a_clean_stop_need_no_recovery`, `pytest::test_restore_in_place_of_a_clean_stop_is_detected`.

**Cost.** A directory and its sync at each stop and start. Not measured.

**Rejected.** A [marker directory for each second](late-write-distrusts-disk.md#marker-directories-reasoned-and-not-built) would cover a crash too, but would miss the restore of a copy from the last second.
A [rename in each commit](late-write-distrusts-disk.md#failed-a-rename-in-each-commit) broke `tar` and `cp` of a running node.
