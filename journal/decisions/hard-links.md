# Hard-linked copies of a data directory

**Problem.** `cp -al` of a stopped node changes the `ctime` of its WAL files, which looked like a restore in place. The recovery
then needed all replicas, so with another node down the cluster stopped. And the copy shared its inodes with a node that overwrites WAL
files, appends to checkpoints and punches holes, even in files that it has already unlinked.

## Telling a link from a restore

| Option | Assessment |
| --- | --- |
| `mtime` instead of `ctime` | `rsync -a` sets it. Not built. |
| A marker file that is replaced each second and names its own inode | It would also excuse `chown`. But it misses a copy that is under a second old when the node stops, and adds a directory change a second beside the WAL. Not built. |
| A file with several links counts by its birth time | Chosen. |

Links then hide a restore of the WAL files, so two more times count. The identity file is replaced at each start, so its birth time exposes a copy
from an earlier run. The WAL directory's `ctime`, which `cp -al` leaves alone, exposes files that were linked back. Undetected
without a peer: a copy of the same run, restored in place and linked. A link that is made and removed
while the node is stopped still starts a recovery.

## Keeping the copy intact

Copying every linked file at startup would copy terabytes. A linked WAL file is copied when it is opened, and a linked checkpoint is compacted into a new
file at its next append. `punch_hole` itself skips a file with another link, so segments and blobs need no code. It counts links other than the
name that opened the file: a test for more than one link would punch the copy if the node's own name had just been removed.
Skipped chunks are freed with their file, or by the first start after the copy is gone.
