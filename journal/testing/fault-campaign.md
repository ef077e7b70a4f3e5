# Faults on separate machines

## Problem

The simulator models the disk and the network, and a local `forklog verify` cannot drop unsynced
writes. Neither shows that the shipped binary keeps its promises when a real file system loses power.

## Method

Five virtual machines of 4 cores (AMD EPYC, ext4) ran one node each, with 48 shards, `memory_limit_mb=64`,
`segment_size_kb=64`, `wal_file_size_kb=1024` and `scrub_interval_ms=120000`. A sixth, of 8 cores, ran four
`forklog verify --bootstrap-server` recorders, which kept the nodes at about 60% CPU. The network was
tunnelled, with round trips of 3 ms or more, so the times below are not those of a data centre.

A power loss killed the node and dropped its unsynced writes. It did not tear a 4 KiB block; only the
simulator does. Each run began with empty disks and ended with a full read of every live log.

## Results

| Run | Commit | Load | Faults | Operations | Records checked | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| A | `cca0b3a` | 5 min | 38 | 1,193,013 | 6.4 million | 3, from one bug |
| B | `09d5ec1` | 13 min | 82 | 2,883,625 | 14,135,578 | 0 |
| C | `67fbfc4` | 10 min | 104 | 2,129,704 | 10,364,259 | 0 |
| D | `e421a0f` | 8 min | 100 | 1,536,462 | 7,681,011 | 0 |

No node panicked, logged an error or exited by itself, and the cluster recovered after every run.
1,887 operations of run C and 1,362 of run D were ambiguous and not checked. Run D repeats most of C's
schedule after changes to the fetch path, the threads, the cluster's time and the checkpoint writer.

A gap is the time from the first attempt of a batch on a topic to its acknowledgement. The table has
the longest one of each kind, over the faults that were injected one at a time: about 5 s apart in B,
2 s in C, and 2 s (46 faults) or 1.2 s (43 faults) in D. In C and D a gap can extend into the next fault.

| Fault | Count in B | Count in C | Count in D | Gap in B, ms | Gap in C, ms | Gap in D, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Power loss of one node | 17 | 16 | 16 | 942 | 1,012 | 3,503 |
| Power loss of all nodes, restart after 1 s | 14 | 21 | 19 | 2,418 | 3,813 | 4,653 |
| SIGKILL (and one SIGTERM in B) | 4 | 11 | 11 | 806 | 822 | 894 |
| Pause of 3 to 4 s | 9 | 9 | 9 | 3,097 | 3,175 | 3,056 |
| A node cut off from peers and clients | 3 | 9 | 9 | 4,113 | 3,128 | 3,108 |
| Partition between peers only | 11 | 8 | 7 | 1,016 | 1,021 | 1,083 |
| One-way partition | 7 | 5 | 5 | 1,119 | 988 | 918 |
| Packet loss and delay | 4 | 8 | 8 | 1,282 | 1,180 | 1,782 |
| Slow disk | 4 | 6 | 6 | 148 | 110 | 266 |
| Clock step of 2 h (once 30 days) on one node | 7 | 9 | 9 | 144 | 145 | 194 |
| Machine replaced by one with an empty disk | 2 | 2 | 1 | 4,071 | 3,181 | 2,111 |

A node that is silent towards clients costs the recorders' 2 s request timeout, and 1 s for each
connection attempt; the election takes about 1 s. Of the counts, 40 faults in B and 10 in C overlapped
others or a rebuild: for example, a power loss of all nodes during a partition, or while an empty node
installed snapshots. Their longest gaps were 7,901 ms (two nodes paused or down) and 8,151 ms (one disk at
10 operations a second while another node was rebuilt). An undisturbed rebuild of 60 MiB took 16.5 s in B
and 9.0 s in C.

In D, 10 faults overlapped the only rebuild, so an undisturbed one was not timed. Their longest gap was
7,945 ms, again with one disk at 10 operations a second. The median gap after a power loss was 831 ms for
one node and 2,290 ms for all nodes. The 3,503 ms gap is the only one above 1 s for one node. That power loss
came 2.7 s after another node's one-way partition had healed, and that node was still installing snapshots,
some from the node that lost power. A shard with replicas on both probably had only one current replica.
The clock steps in D lasted 3 s, less than the 5 s after which the cluster accepts a step.

| Operation in C | ok | refused | unknown |
| --- | --- | --- | --- |
| `append` | 975,032 | 33,508 | 92,713 |
| `read` | 295,650 | 122,842 | 4,759 |
| `get_end_offset` | 102,583 | 69,751 | 1,683 |
| `get_start_offset` | 62,282 | 4,632 | 504 |
| `get_metadata` | 78,277 | 888 | 3,304 |
| `commit_offset` | 48,932 | 259 | 60 |
| `fetch_offset` | 72,163 | 89,846 | 1,359 |
| `create_fork` | 18,572 | 403 | 215 |
| `describe_fork` | 19,777 | 141 | 201 |
| `drop` | 18,245 | 112 | 293 |
| `delete_records` | 9,398 | 0 | 1,145 |
| `create_topic` | 161 | 0 | 14 |

The workload sends many requests to nodes that do not lead, on purpose.

## Bugs

**A live fork was reported as unknown** (run A; fixed in `7f95c03`).

- Symptom: an append got `UNKNOWN_TOPIC_OR_PARTITION` 7 ms after the fork's creation was acknowledged.
  The checker reported `ForkExists` once and `NoStaleName` twice.
- Cause: the same producer had been refused between the drop and the next creation of that name. The
  connection remembered the error, and substituted it for the next batch's `UNKNOWN_PRODUCER_ID`.
- Why tests missed it: the substitution for that code was minutes old. It takes one producer that sends on
  one connection before the drop, in between and after the creation. The simulator found it at the same time.

**An intact disk is distrusted** (run C; not fixed in `67fbfc4`).

- Symptom: three of 139 starts logged "the WAL's files were changed after its last record", and recovered
  from peers. That is safe, but such a replica needs an answer from every other voter, so a second node
  that is down makes the shard unavailable.
- Cause, inferred from the timing and the code: the check for a restore in place compares `ctime` with the
  last time in the WAL. Two starts came seconds after the clock had stepped 2 h forward and back, which
  leaves a `ctime` in the future. One followed a power loss on a disk limited to 10 operations a second,
  where a write can happen more than 2 s after its record was dated.
- Why tests missed it: a needless recovery violates nothing that the checker tests. Only the logs show it.
- Run D: none of 128 starts logged it, with the same clock steps forward and the same slow disk.

**Resident memory is six times `memory_limit_mb`** (runs A to C).

- Symptom: 340 to 470 MB with a limit of 64 MiB.
- Cause: mimalloc asks for transparent huge pages. In run C, three nodes that had run for about 70 s held
  351 to 399 MB, of which 276 to 344 MB were huge pages. The node with `MIMALLOC_ALLOW_THP=0` held 76 MB.
  `7fa7e96` enables the crate's `no_thp` feature, which was not measured here. By mimalloc's source it only
  removes the `madvise` call, so unlike the variable it has no effect where the kernel's setting is `always`.
- Why tests missed it: the simulator has no resident set, and `forklog verify` does not measure one.
- Run D: a node with a limit below 1 GiB now disables huge pages for its process. The five nodes held 50 to
  56 MB, in one sample about 5 s after a restart, which is too early to compare with C's 70 s.

## A mistake in the method

In the first 80 s of run A, the restart script took a zombie for a running node and skipped some restarts.
Up to three nodes stayed down, which explains that run's 26 s gap. The script then matched the command line.

## With blobs and the WAL on io_uring

`4ada14e` on five machines, with blobs for every batch of 1 KiB or more, and three `forklog verify` recorders for 280 s. The plan had 23
power losses of one node, 5 partitions and 2 pauses, and then two power losses of all five nodes in quick succession. The recorders checked
9.6 million records, with continuous forks and promotions, and found no violation. The longest append gap, 7.7 s, is about
the length of the two outages of all nodes.
