# A crash after a late write made nodes distrust their intact disks

**Found by** a review of the rule that a majority of suspect disks [waits for the operator](../../decisions/restores.md), and reproduced in the simulator.
Its disks had hidden the bug, because their own writes moved no change time.

**Symptom.** Nodes that were killed while their disks were slow, or just after a forward clock step, served nothing until `cluster confirm-disks`.

**Cause.** A change time over 2 s after the WAL's last wall time counts as a restore in place. That wall time was taken once a second, when its record was queued,
and no further one was queued until it was durable. A commit could therefore be written long after it.

**Fix.** Each commit ends with the wall time at which the writer encoded it. Release 0.3 reads those bytes as padding.

| Other option, not built | Assessment |
| --- | --- |
| Read the record's time in the writer | A commit without such a record still has no time, as after a clock step. |
| A tolerance above 2 s | It misses quicker restores, and no value covers every stall. |
| Compare `ctime` with `mtime` | `cp` without `-p` sets both, as a node's own write does. |

**What remains.** A power loss can keep the change time and lose the commit. If the previous commit is over 2 s older, that disk equals a restored one.
The creation, recycling and zero-filling of files carry no time either, so a kill after one of those and before the next commit has the same effect.
Ignoring the change times of spare files would narrow that, and was not built. How often real file systems keep the time of a lost write was not measured.

The one design that was found to keep restores detected is a file, exempt from the check, that records until when the node may write. A commit after a stall would first have to sync it, and
on a slow disk extend it by a guess of the next stall. A restore within that time would go undetected, so it is a larger tolerance with a further sync. It was not built: the outage loses nothing, and a missed restore can.

**Tests.** `scenarios::change_times`. Its `power_loss_on_slow_disks_needs_no_confirmation` is an expected failure. The tests with slow disks and a
clock step fail without the fix. The one with a pause passes either way, since that window lasts only one commit.

**Cost.** 16 bytes and one clock read for each commit. Not measured.

## Marker directories: reasoned, and not built

The audit of 0.4.0 proposed to create a marker directory every second, to write its birth time to the WAL, and to require that marker at a start instead of comparing `ctime`.
**That would miss a restore which is detected today:**

1. The marker M is created, and the WAL records it. The directory is copied.
2. Within that second, the node acknowledges further entries, and crashes.
3. An hour later, `rsync -a --inplace` restores the copy. It leaves M, which both sides have.

The WAL then names a marker with the right birth time, and lacks acknowledged entries. Today the late `ctime` shows it. A marker proves something only if it changes before each acknowledgement.

| Variant that keeps every detection | Why it was not built |
| --- | --- |
| Rename a marker directory to the WAL's sequence before each acknowledgement, and trust it within one boot of the kernel | A metadata operation in each commit. It covers a `chown` after a kill, but no power loss. |
| Before a late commit, create and sync a marker; remove it and sync before the acknowledgement | Three syncs instead of one, on a disk that is already slow. The next commit is then late too, and a pause between the check and the write remains. |

### Failed: a rename in each commit

The first variant was tried outside the node, as a loop of a write, a sync and a rename on ext4. The rename's cost was below the noise of a busy host.
But a name that changes with each commit breaks the tools that walk a running node's directory. Of 20 runs each, 19 of `tar`, 2 of `cp -a` and 1 of `rsync -a` failed.
That is worse than the outage, so it was not built into the node. A marker outside `data_dir`, such as shared memory, would not survive the new pod whose `fsGroup` causes the `chown`.

### Why no cheaper rule exists

History A: a node syncs commit n, and crashes. Its files then get a `chown`, or the power loss has kept the change time of the lost commit n + 1.
History B: the directory is copied after commit n. The node acknowledges commit n + 1 and crashes, and the copy is restored in place, followed by the same `chown`.
Contents, names, owners, inodes, birth times and modification times are equal, and both have a late change time. Only B must be distrusted.

They differ only if the node changes something that a restore cannot set, between each commit and its acknowledgement. To cover a power loss, that change needs a sync of its own in every commit,
since a write can stall after any check of the clock. This bounds the cost of a fix, and does not prove that none exists. The bug stays open.
