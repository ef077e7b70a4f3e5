# The history checker

## Problem

Each promise has to be checked from outside, on histories of a few thousand operations (the
simulator) and of millions (20 minutes on real machines). Three things are not directly visible:
which fork a name denoted, where a fork point is, and whether a request without a reply took effect.

## Options

| Option | Result |
| --- | --- |
| A general linearizability search, as in Knossos or Porcupine | Not measured. Exponential in concurrent and unknown operations, and a failure names no promise. |
| Cycle detection in a dependency graph, as in Elle | Not measured. It infers a version order, which offsets already give us, and has no notion of a fork. |
| A model for each log, built from offsets (chosen) | One pass over each log's operations, parents first. |

## The chosen design

- **The end offset is a monotonic counter.** A reply either shows that the end had reached a value
  by its completion, or claims that the end was at most a value after its invocation. One binary
  search compares a claim with all earlier evidence. Stale end offsets, empty fetches, high
  watermarks, the real-time order of appends and "a fork at the end" are all this comparison.
- **A fork point is an interval.** It starts from the request and the parent's model, and each
  inherited record, own record and end offset narrows it. DescribeConfigs is only one more
  observation, and the workload omits it for half of the forks. Trusting it would hide a server that
  is off by one consistently.
- **A fork copies its parent's prefix,** so the model shares no lookup logic with the server. A plain
  copy would cost forks times history (not measured); copies share unchanged chunks of 256 records.
- **Names resolve to incarnations** by the times at which each creation can have existed. A request
  without a reply can take effect at any later time, also in a later fork of the same name. After a
  creation or drop of unknown outcome, every later use of a reused name would be ambiguous, so the
  workload retires that name. The fork itself stays checked: its first successful operation bounds
  the time of its creation. The report counts the operations that were skipped as ambiguous.
- **Records are generated from their IDs.** The reader verifies every byte and records only runs of
  IDs, which keeps histories small.
- **NOT_LEADER_OR_FOLLOWER is an unknown outcome,** because a deposed leader's entry can still
  commit. Only a short list of errors counts as a refusal.

## Deliberately weaker than it could be

- A use guaranteed only half a lease while a renewal was synchronous only after half. The catalog now
  adds its renewal interval to the lease, and the checker demands the whole lease.
- A topic's existence is not checked for staleness, because production does not wait for the
  controller. A fork's is.
- A partition without records in a response that has other records is not an empty fetch: a size
  limit can be the cause.

Several of these rules, and the retirement of names, have since been tightened: see
[generating late requests and reuse](reuse-generators.md).

## Measured

Development builds, on a loaded 32-core host.

- Checking 291,445 operations (102 MB, 1.7 million records read, 13,252 logs) took 2.2 s and 161 MB,
  parsing included. 252 operations were ambiguous. A 20-minute history was not measured.
- No false alarm in 400 seeds against the in-memory server of `crates/verify/tests/workload`, which
  loses replies and delays requests past their timeout. Nine bugs planted in it are each reported.
- In a copy of the real server whose leaders answered reads without a quorum round, 10 pauses and
  partitions in 40 s gave three violations (end offset, high watermark, out of range). That is few:
  a deposed leader is wrong only briefly, so use runs of minutes for this class of bug.

## Wrong guess

The first version rejected offsets above the number of records sent before it modelled them, to
bound memory. A duplicate necessarily lands there when nothing else is pending, so it was reported
as a gap. The unit test for duplicates showed it; the bound is now twice that number.
