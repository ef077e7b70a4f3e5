# Where a branch at a past time starts its groups

## Problem

`branch create --at T --copy-groups G` cut the topics by their records' timestamps, and gave each group its present offset, clamped
to the cut. A router had 100 unprocessed inputs at T, and processed them a second later. On the branch it started after them, and
the branch had 100 inputs and no output.

## Rule

The controller's leader records the groups' offsets, and then the topics' end offsets. A service commits an offset after its output
is acknowledged, so those ends cover the output of every input below those offsets, through any number of stages. The partition counts
are confirmed between the two steps, since an output can be in an added partition. The clock only labels a point.

| Rejected, not measured | Reason |
| --- | --- |
| Keep each commit's time, and cut the topics by timestamps | An output often has its input's timestamp, so the branch has state from inputs that it then processes again. |
| The same with append times | It compares the wall clocks of different leaders, and a segment has append times only to 4 s. |
| Record points of forks and branches too | 30,000 forks would add more offsets than production has, and an idle fork must cost nothing. Such a request is refused. |

## Where the points are stored

| Option | Assessment |
| --- | --- |
| Each shard stores its part | Not measured. It spreads the memory over all nodes. But each point takes two entries in each of 480 production logs, and exists only if all shards have kept it. |
| Records of a hidden topic | Not measured. It takes no memory, but listings, pins, quotas, retention and restores would each need an exception for it. It is the next step if the budget proves too small. |
| The catalog, within a budget | Chosen. One entry makes a point exist or not, it shares no WAL with production, and failovers, backups and repair already cover it. |

A point depends on no other, so thinning only deletes. It has the end offsets as varints, and each group offset as its lag. The
groups' names and partitions are half of the bytes, so they are stored once for each topic while they do not change. Deltas against
the previous point would save about 2 of 5 bytes for each end offset, or 15% of a point, and nothing on the lags.

[Measured](../measurements/earlier-forks-at-scale.md#branch-points) for 2,000 partitions and 8,000 group offsets, a point is 25.6 kB, and a day 37 MB.
Above the budget, the point that leaves the smallest gap for its age goes first, so the whole retention stays covered.

Thinning keeps the last point of a minute and not the first, because an idle cluster records nothing, and the last point before
an idle period stands for all of it. The interval is 5 s, so that a round that a failover interrupts can be repeated within 10 s.

## Offsets that the branch lacks

A copied offset is refused if retention has passed it since the point, or if `--history` or `--offsets` cut it off. Apply checks
the first again, since a trim can commit between the query and the creation. A branch of whole topics at the present still moves an offset
that is outside its parent's own records: production cannot read those either, and one abandoned group would otherwise refuse every `*`.

## What failed

If the last topic was deleted during a round, the round stored a point without topics, which nothing removed. The simulator's check
that the catalog's memory returns to zero found it.

The pipeline scenario at first passed with the two steps swapped, because no stage finished a step between them. It fails for that
mutation now that it has three shards and delays 3% of the messages by up to 200 ms.

## Later additions

Transactions need a query of the decided ones between the two steps, and a tagged field in `BranchPoint` and in its stored form. A rerun
can take the same `BranchStart`, and choose other fork points for its inputs.
