# What an unfinished promotion stores, and how it skips conflicts

## Problem

Two kinds of promotion stayed `incomplete` for ever. [A fork that was written](../bugs/promotion/written-fork-restarts-key-check.md) during a long check gave each
request other records, so the check started again. [A partition that took over 6 s to replicate](../bugs/promotion/slow-commits-stall-promotion.md) started again too.

## Options

| Option | Assessment |
| --- | --- |
| A coordinator that outlives its request, and that requests only poll | Not measured. Polls must find its node, and a successor needs the caller's principal. Every deadline that now bounds a leader's permits and its wait for a silent node would need a replacement. |
| Store the fork's ends, and let a begun replication finish | Chosen. Any node continues the job, the leaders already resume a scan of the same records, and the fences are unchanged. The check pauses between requests. |

Only a request that leaves a partition unchecked stores a job. Any other pays one catalog read.

A request that continues a job covers the records of the job's first request, not its own. The history checker now allows that after an equal
request that had an unchecked partition or no answer.

## Skipped records

They become holes in the parent, so a promotion still takes as many offsets there as in the fork, which merge lists and reports rely on. A conflict that
arrives before the proposal rebuilds the batches. The shard keeps the first 100 skipped keys, since otherwise a lost response would hide them.

## What did not work

A later deadline alone did not let a staging finish, because the coordinator's timeout cancels a call to its own node. The leader now runs
each query in a detached task.
