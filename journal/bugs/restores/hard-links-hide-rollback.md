# Hard links hid a restore, and the intact replica was then overwritten

**Found by** the review of [hard-linked copies](../../decisions/hard-links.md), and reproduced by the test of the known bugs. A node was restored in place from a copy of its last run, and `cp -al` made a backup of it. It elected a leader with a lagging
node, and 20 of 20 records were lost. After a compaction and a restart, a snapshot replaced the only replica that had them.

**Cause.** A file with several links counted by its birth time. And the starts of the terms, by which a follower detects a snapshot of another history, were only in memory.

**Fix.** A clean stop writes the file `stop`, with the boot's ID and the WAL's last sequence. Links are excused only if that is the last boot and the WAL reaches that sequence; otherwise `ctime` counts.
Checkpoints store the starts of the last 128 terms, after the metadata that earlier releases read.

**What cannot be told apart.** After a block-level rollback that no reachable peer has seen past, the disk and every message are those of a power loss at the time of the snapshot. Refusing both would need
all three replicas after each crash, so one crash with one node down would stop the shard. The intact replica is kept and named.

Nor can a link after a crash be excused. Take a copy just before a crash, write it back with `rsync -a --inplace`, and link the files. Their contents, inodes and other times are then those of a crash at the time of the copy, and the link
has replaced the only difference, `ctime`. So both cases start a recovery, which loses nothing.

**Tests.** `pytest::test_links_do_not_hide_a_restore_from_the_last_run`, `scenarios::status_names_the_replica_that_an_undetected_rollback_leaves_diverged`.

**Cost.** `cp -al` of a node that crashed, or that an earlier release stopped, starts a recovery. A shutdown writes two more files, and each checkpoint a few bytes for each term. The time was not measured.
