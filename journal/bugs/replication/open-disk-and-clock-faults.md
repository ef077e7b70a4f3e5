# Faults of disks and clocks that are still open

**A clock far ahead with two live nodes** still [delays retention](fast-clock-pauses-retention.md) while leaders keep changing.

**`chown` or a changed hard link after a crash** makes an intact disk suspect, since it [looks like a restore in place](chown-distrusts-disk.md).

**Expected failures.** `chown_distrusts_disk`.
