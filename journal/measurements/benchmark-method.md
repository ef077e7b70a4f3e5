# Benchmark method

The headline figure is production p99 while agents replay 450 MB/s of cold history through 3,000
active forks. Several obvious ways to generate that load measure something easier. The options below
were compared by arithmetic; those without a figure from a run are not measured.

## Where the cold history comes from

A task replays 54 MB of one partition. The test disk has about 50 GB free for three replicas.

| Option | Result |
| --- | --- |
| 54 MB in each of 2,000 partitions | 324 GB. Does not fit. |
| 5.4 MB in each, and a task replays ten partitions | Fits, but a fork of one partition, four fifths of all forks, could not replay it. |
| A separate history topic | Fits, but no agent would fork the live topic, so fork creation would never race an append. |
| **160 deep partitions in the production topic** | 10.8 GB, 32 GB with replicas. Every fork is of the live topic, and a replay is one sequential range. |

The deep partitions are consecutive, so that round-robin placement spreads them over all leaders. The
cost: the preload fills each segment with few partitions in 64 KB batches. At full scale a shard also
has few partitions, but a producer with `linger.ms=1` sends far smaller batches.

## Steady state in 40 seconds

At 500 forks a minute, 3,000 active forks live six minutes each.

- Start from nothing: a 40 s phase ends with 333 forks. Rejected.
- Pace each replay over six minutes: no task finishes within a phase, so "tasks done" is undefined,
  and 3,000 smooth readers are gentler on a disk than bursts. Rejected.
- **Chosen:** every agent holds a fork from the start and polls it. A task replaces that fork and
  replays at full speed. Fork count, connection count, creation rate and replay rate all hold after a
  ramp as long as one task. The initial forks have 10 own records, not 3,000, which would be 27 GB.

Poisson task arrivals would make the demand of a 40 s phase vary by 5.5% (333 arrivals), more than
the differences that we look for. One arrival at a random time in each slot keeps it exact.

## Keeping the generator out of the measurement

- Tokio's timer rounds up to 1 ms, a tenth of the latency goal. A thread with a timer slack of 1 ns
  schedules the sends and reports its own delay.
- Idle-priority agent threads in the production process would share the allocator and the memory map
  lock with it, which is a priority inversion. Agents run in their own processes. That also keeps each
  process under 20,000 file descriptors with 60 nodes.
- A partition is written and read by one process. So latency needs no clock synchronization, and the
  loss check needs no exchange between processes.

## Checking 450 MB/s

Generating each body from a seed costs a pass of a random generator for every read. Instead a body is
a slice of one shared text, at a position and length that the hash of the record's identity gives, so
the check is a `memcmp`. The order in which producers interleave is the only thing that an agent cannot
compute; it reads those few offsets from the topic too, and compares digests.

## A wrong assumption

The first `freight` run, against Apache Kafka 3.8, failed 156 checks of the acknowledged offsets. The
generator matched delivery callbacks to its queue of sent records in order, but after a retry the
client could complete a later batch first. The client now completes a partition's batches in send
order, and its fault test asserts that. Without the check, those records would silently have had each
other's acknowledgement latencies.
