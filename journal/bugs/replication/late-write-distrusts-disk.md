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

**Fix to try,** from the audit of 0.4.0. Create a marker directory every second, write its birth time to the WAL, and require that marker at a start instead of comparing `ctime`. A restore in place recreates it; a power loss, `chown` or link does not.
