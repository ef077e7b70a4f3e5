# Faults of disks and clocks that are still open

**A clock far ahead with two live nodes** suspends a partition's retention. Dating appends by the clock that agrees with the node's monotonic time was considered, and not built. A resumed
virtual machine's wall and monotonic clocks are behind together, so the node would date records too early, and retention would delete them early. The present rule only keeps them too long.

**`chown` or a removed hard link** makes an intact disk suspect. After a clean stop, a witness that no tool can link or restore would excuse both, such as a directory whose birth time the file `stop` records. It is unsafe on a file system
without birth times, which reuses inode numbers, and was not built.

**A follower above its `disk_limit_mb`** still takes entries while its volume has space. Withholding them would leave its shards without a quorum after one more failure, until something is deleted.
