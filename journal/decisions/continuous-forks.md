# Continuous forks

**Problem.** A continuous fork must show its parent's later records among its own, in one order on
every replica. Thousands can follow one partition, and the parent's append must not notice them.

## The order

| Option | Assessment |
| --- | --- |
| Copy each parent append into every fork | Work and disk for each fork. Not measured. |
| Bolt's lazy tail tree: a range update advances all forks' tails (known to us second-hand) | Logarithmic work in each append, on a structure that every fork's creation changes. Not measured. |
| Each own append notes the parent's end | Chosen. A fork's tail is in its root's shard, so the Raft log has already ordered the two. The parent does nothing, and a fork without appends has no state in the shard. |

The tail keeps dense offsets of its own, and a list of runs maps them to the reader's. Storing batches at the
reader's offsets would have put holes into chunks, which the segment index, retention and repair assume to be
dense. A batch's CRC does not cover its base offset, so renumbering copies nothing.

A promotion adds a run without own records that skips the promoted range of the parent. Without it, a consumer
of the fork would get each promoted record twice.

## Nesting

A severed fork's descriptor lists offset ranges, so its reads never climb. That cannot describe a prefix of a
continuous parent, which can have a million ranges. So a descriptor names each continuous ancestor without
offsets, and a read takes one binary search in the merge list of each: at most 64. Fork IDs rise from parent to child,
so the two lists of a prefix need no common index.

The catalog cannot map offsets, so its pins are bounds: all of a continuous ancestor's tail, and the lower logs
from the fork's start minus the own records of the merges above them. The state machines' model fails on its
second seed without that subtraction. The simulator does not, since its workload has no `fork.history.ms`.

A timestamp lookup visits ranges in order, on the replication thread. It now returns after 256, and the
caller continues.

## Waking readers

A watcher on the parent's log for each waiting reader would cost the replication thread one channel send for
each. Instead an append moves the whole list to a task on the fork threads. That task can run after the
append's acknowledgement, and a fetch in between would be empty although the record was acknowledged. So the
append also raises one shared flag, which each session tests when a fetch begins. With that test removed,
`fetch_after_a_parent_acknowledgement_returns_the_record_without_waiting` fails.

## What is refused

- **A past fork point.** The fork would receive everything after it anyway, and its first own record could not
  get that offset.
- **A lease without end.** The pin grows at the parent's rate. The pin budget frees space only by refusing
  renewals, so such a fork would fill production's disk.
- **A lazy `fork.history.ms`.** If no record matched at creation, a later lookup would find one that arrived
  since, and two readers could see different starts. It is resolved at creation.
