# Deleting objects

## Problem

No pinned object may be deleted, and none may leak, although a write can take effect at any time after its timeout, a leader can be
deposed at any step, and a forced recovery can lose entries. A table of all objects would grow with history.

## Options

None of the rejected ones was measured.

| Option | Assessment |
| --- | --- |
| Commit a reservation before each upload, and delete expired ones | No listing, but a write that lands after that deletion leaks, and so does all that a lost entry knew. |
| Count references for every object | A pack shared by several logs stays in the table for its whole life. |
| Let each pack list its chunks, and test them before its deletion | The queue would hold every dead tail for the grace period. |
| Count only resident references, and sweep the rest (chosen) | One mechanism removes abandoned uploads, the objects of deleted manifests and those of a lost history. It also finds missing objects. |

An object's ID has an epoch, and the shard commits an upload only in that epoch. After a committed fence, an older object that nothing refers to can
never gain a reference. So a sweep reads the state once, and its result is safe however late it is applied. The leader fences between two
rounds of uploads, so a fence wastes none. The epoch follows the clock, which lets it pass the epochs of lost entries.

A sweep that cannot read a manifest queues nothing. Its interval grows with the folded history, which holds all sweeps near 40
requests a second at full scale. The price is that folded history is deleted 3 hours later on average, which is 2% of 7 days. These figures are computed.

`TrimLogs` has no time, so an object is first only unused, and a later entry starts its grace period.

## Single requests

An S3 server without DeleteObjects never freed an object. Each object now gets its own DELETE, 16 at a time for a shard, and the shard forgets
those that precede a failure. Trying DeleteObjects first was rejected, not measured: it needs a guess at which errors mean "not implemented".
The proxy of the MinIO tests refuses DeleteObjects, with which `test_evicted_history_is_read_pinned_and_deleted` fails on release 0.3.0.
