# Format compatibility

## Refusing a later release's files

Each reader checked its own header, and the storage tests showed that it returned `Unsupported`. Reading the
callers showed that a node still did not refuse such files:

| File with a newer version | What a node did |
| --- | --- |
| Segment | Repair took any error of a verification for damage, and would copy a peer's file over it. |
| Blob file | Nothing read its header. |
| Checkpoint, or any file of the controller | It was refused, but only after `shards/identity` was rewritten. |

| Option | Result |
| --- | --- |
| Read every header at startup | Simplest. A node with 6.5 TB has over 100,000 segments, so on a disk with 3,000 IOPS a restart would take over 30 s longer. Not measured. |
| Only the version of `node` | One read, but it relies wholly on each later release rewriting that file first. |
| That rule, and the last 256 names of each directory (chosen) | Bounded, and complete for small directories. A newer segment beyond them stops the node when repair sees it. |

## The committed data directories

| Option | Result |
| --- | --- |
| Written and checked with real processes | Idempotency keys expire after an hour of wall time, producers after a day and groups after a week, so the test could not check them for long. Not built. |
| Written and checked in the simulator (chosen) | The same server code, with a wall clock that the test sets. Writing takes 4 s, including the 10 minutes until an idle shard's checkpoint. One pytest also opens the archive with the real binary. |

The same workload runs twice, before and after a checkpoint, so one set of checks covers both the state's and the
commands' encodings. A throwaway decoder listed what the archive holds: every kind of checkpoint key, and all
commands but seven. Those cause a checkpoint, need a day or more, or belong to the bootstrap or a forced recovery, so a
unit test has their bytes.

With the simulator's default of 32 MiB, the controller's WAL passed its soft limit and took a checkpoint, which left
only `Tick` entries. No check of content notices that; only the decoder did. The generator uses 128 MiB.

A wrong guess: that no blob file of the archive changes after it is opened. One whose entries were copied forward is
rightly removed at startup.
