# Figures that showed 0 for an unknown value

**Problem.** The lag metric was 0 while a partition without a commit had unread records, and "Pinned" was 0 for records that were still in the WAL. A search for
defaults of 0 in the metrics, listings and console found the other rows.

| Figure | Chosen | Rejected, not measured |
| --- | --- | --- |
| Lag | A second gauge counts the records of partitions without a commit, and the lag is absent instead of 0 while that is positive. | Counting them as lag alerts for ever on a group that reads only some partitions. NaN hides the lag that is known. |
| Pinned | The unsealed records and the chunk at the log's start count, in proportion to their offsets. | Summing batches takes time on the replication thread, and a sealed chunk would need its index. With only the unsealed records, the figure falls to 0 at the seal. |
| The usage of a fork that is newer than a reused measurement | The list omits the fork, and its description measures again. | Measuring for each list ends the reuse, since forks are created all the time. |
| The console's disk totals, with a node that has never reported | Shown as a lower bound. | |

**Tests.** `scenarios::figures` has the first two rows. The others have none.
