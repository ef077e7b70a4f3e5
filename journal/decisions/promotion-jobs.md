# What an unfinished promotion stores, and how it skips conflicts

## Problem

Two kinds of promotion stayed `incomplete` for ever. [A fork that was written](../bugs/promotion/written-fork-restarts-key-check.md) during a long check gave each
request other records, so the check started again. [A partition that took over 6 s to replicate](../bugs/promotion/slow-commits-stall-promotion.md) started again too.

## Options

| Option | Assessment |
| --- | --- |
| A coordinator that outlives its request, and that requests only poll | Not measured. Polls must find its node, and a successor needs the caller's principal. Every deadline that now bounds a leader's permits and its wait for a silent node would need a replacement. |
| Store the fork's ends, and let a begun replication finish | Built in `dccd2fa5`, and withdrawn except for the replication. Any node continues the job, the leaders already resume a scan of the same records, and the fences are unchanged. The check pauses between requests. |
| Let the request name its records, and store a scan's progress under its keys | Chosen. The leader checks nothing above `record_limits`, so those requests are the job, and the catalog stores nothing. A request without limits resumes while the fork repeats its keys. With new keys it restarts, and its message names the limits. |
| Keep the job, and answer `incomplete` while later records remain | Not measured. It promotes a part of what a request covers, and a fork that is being written still never gets `promoted`. |
| Keep a Bloom filter of the parent's scanned keys, so that new keys need no scan | Not measured. A check that is long enough to need it has read 100 million records, and their keys can fill any filter. |

## Why the stored job was wrong

A node cannot tell a retry from a new request with the same options. With a parent whose check took three requests, a fork with one record received
another after each `incomplete`. The third request continued the job, and answered `promoted`, with no pending record and "all 1 own records", although
the fork had 3. A caller that then dropped the fork lost two. The job also hid later records from `expected_record_count`.

The history checker had been loosened to accept this, and the test sent only dry runs. The checker again requires each report to count all records that
preceded its request.

## Skipped records

They become holes in the parent, so a promotion still takes as many offsets there as in the fork, which merge lists and reports rely on. A conflict that
arrives before the proposal rebuilds the batches. The shard keeps the first 100 skipped keys, since otherwise a lost response would hide them.

## What did not work

A later deadline alone did not let a staging finish, because the coordinator's timeout cancels a call to its own node. The leader now runs
each query in a detached task.
