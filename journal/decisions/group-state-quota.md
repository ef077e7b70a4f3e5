# The group state of agents

## Problem

Four agents each committed 2,000 partitions in 1,000 groups, once, on three nodes with `memory_limit_mb=256`. On `04265a5` each node
peaked at 1.5 GB, and at 1.4 GB again after a restart. Nothing limited that state. A checkpoint encoded every changed offset on the
replication thread, and ListGroups, a coordinator's start and a branch's copy of offsets each visited all groups in one call.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| A checkpoint after every few thousand changed offsets | Production's own commits would then seal small segments all the time. |
| One checkpoint entry for each page of offsets | Smaller files, but a new key, and so a new commit command. |
| Shared pages, compared and encoded by the checkpoint's writer | Chosen. The format is unchanged. An offset takes 16 bytes, and the replication thread only takes a reference to each changed group. A checkpoint is due at 1,024 of those. |
| A quota that apply enforces | Nodes can have different memory limits, so replicas would diverge. |
| A quota for each user, across the cluster | It needs the controller for each commit, and does not bound many users. |
| A quota for each shard, at its coordinator | Chosen: its share of 10% of the memory limit for offsets, and of 5% for members. Commits in progress count. |

## Result

The same run, with a development build, accepts 336 groups and refuses 3,664. The nodes peak at 60 to 66 MiB, and at 65 to 69 MiB after the
restart. Production's latency was not measured.

One command still takes time in proportion to its own partitions, and the quota's check in proportion to the production topics.
