# Faults of disks and clocks that are still open

**A clock far ahead with two live nodes** suspends a partition's retention. Dating appends by the clock that agrees with the node's monotonic time was considered, and not built. A resumed
virtual machine's wall and monotonic clocks are behind together, so the node would date records too early, and retention would delete them early. The present rule only keeps them too long.

**`chown` or a changed hard link after a crash** makes an intact disk suspect, since it [looks like a restore in place](chown-distrusts-disk.md).

**Expected failures.** `clock_ahead_pauses_retention` and `chown_distrusts_disk`.

**Fix to try,** for the clock. Once three clocks agree, commit an entry that lowers future append times to the present.
