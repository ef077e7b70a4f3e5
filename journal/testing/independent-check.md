# An independent fault test with stock clients

**Problem.** `forklog verify` and the simulator share the project's Kafka client and its authors'
assumptions. `tests/independent` checks the documented promises with stock clients, and with its own
recording and checker, written without reading `crates/verify`.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| The expected content of a log | Each value names its log and partition. The checker follows fork points to the owner of an offset, and all observations of that offset must agree. | Comparing final reads only misses dropped forks, trimmed records and answers that were later overwritten. Not measured. |
| Partitions | A TCP proxy that finds each connection's source node in `/proc`, so that one direction can be blocked without root. | Network namespaces. Not measured. |
| A disk that forgets | Alone, and also with one peer lagging while the other is down. | Alone only: the two current peers hide a wrong vote. It passed where the combined fault lost data. |

## Finding 1: a restore in place lost acknowledged records (fixed)

`restore_in_place_with_lagging_peer` lost acknowledged records in 3 of 3 runs, the last on a build
with the first fixes from the simulator. Node A is cut off, B's directory is copied, and B and C go on
committing for 2 to 4 s. B and C are killed, B is restored with `rsync --inplace`, and A and B start a
quorum. B's inodes are unchanged and A has seen nothing later than the copy, so B votes. The same
offsets are acknowledged again for other records. When C returns, it was not ready after 60 s in 2 of the 3 runs.
The same schedule with an erased directory, or with a copy under new inodes, lost nothing.

Since `eaf7503`, a node recovers from its peers if a WAL file's `ctime` is over 2 s later than the WAL's
last record and the node's last start. In the [repeated check](#repeated-check), the unchanged fault
lost nothing in 5 of 5 injections, and B logged that reason each time. No other fault triggered the
rule except `restore_in_place`. The fault restores at least 2 s after the copy, so it does not reach the
undetected rollbacks that [the guarantees](../../docs/reference/guarantees.md#old-disks) list.

## Finding 2: acknowledgements after SIGSTOP to two nodes (not reproduced)

One run of the other 22 faults (190,488 appends, 140 forks, 647,965 records read) had one violation:
2,279 operations were acknowledged after SIGSTOP was sent to two nodes. Nine partitions resumed within
10 ms and three after elections. The harness then slept 50 ms and did not verify the stop. Since
`120e1f4` it confirms the stop with `waitid` at both ends of a pause. 12 pauses of two nodes then showed
no violation.

The repeated check has 27 more, one of them in the rerun of the same seed. Clients sent 97,558
records during them, and none was acknowledged before the pause ended. The same holds when counted
from the signal instead of the confirmation.

The probable cause is that one of the two nodes was running:

- The result resembles a pause of one node. In 11 such pauses, 4 to 12 of 12 partitions resumed within
  250 ms, and 603 to 1,588 appends were acknowledged in the first second.
- The 50 ms were not a valid bound. Of 66 stops on a loaded machine, two took 264 and 319 ms to confirm.

This is not proof. No stop was late by a second or more, and no paused node was resumed by another
process. Starvation under `SCHED_IDLE` was a wrong guess for a late signal: the main thread, which
receives it, has the normal policy. The original history no longer exists.

## Repeated check

A second checker, who wrote neither the server nor the harness, ran the unchanged harness on a release
build of `40d5941`, after the changes to the fetch path, the threads and the clock. Up to three runs
shared 10 cores of a loaded machine. Each run was made once.

| Faults | Seed | Duration | Injections | Acknowledged appends | Forks | Records read | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All 23, with `--tmpfs` (\*) | 1 | 240 s | 34 | 429,222 | 180 | 919,315 | 0 |
| `restore_in_place_with_lagging_peer` | 2 | 10 s | 1 | 30,269 | 9 | 96,291 | 0 |
| The same | 3 | 10 s | 1 | 31,195 | 9 | 83,427 | 0 |
| The same | 4 | 10 s | 1 | 27,709 | 8 | 64,448 | 0 |
| `pause_one`, `pause_two` (\*) | 1 | 120 s | 11 + 11 | 217,501 | 89 | 587,650 | 0 |
| `pause_two` | 2 | 80 s | 15 | 151,201 | 84 | 428,760 | 0 |

(\*) With `segment_size_kb=64`, `memory_limit_mb=64` and `scrub_interval_ms=20000`.

Every sent record was acknowledged, and no node panicked or exited by itself. The checker reported 15 of
15 mutations of the last history. An earlier attempt of the first run printed nothing after
`fill_all_disks`, for an unknown reason. Here both injections of that fault ended within 12 s.

The first run was then repeated for 80 s on `fc47b71`, which changes fork admission in Produce: 12 faults,
155,839 appends, 79 forks, 430,999 records read and no violation. It is not in the counts above. It paused
other nodes with the same seed, because a bit flip's draws depend on the node's files. So the rerun of
finding 2's seed need not have paused the same nodes.

The [README](../../tests/independent/README.md) lists the promises that are not checked.

## What failed in the harness

- With confluent-kafka 2.16.2, the admin client's `list_offsets` and `alter_consumer_group_offsets`
  ended in an assertion (`eonce->refcnt > 0`) during faults, and `Consumer.offsets_for_times` in a
  segmentation fault. The cause was not diagnosed. `get_watermark_offsets`, `commit` and `committed`
  did not crash. DeleteRecords was wrongly suspected first, and uses kafka-python since.
- librdkafka caches that a name does not exist, so a query on a reused name first refreshes metadata.
- A name is reused only if no request for it can still be in flight, because Produce addresses a name.

## Check of continuous forks, promotion, HTTP appends, blobs and moves

A third checker, who wrote none of the server, added the `lineage` workload and the faults `flip_blob`
and `move_replicas`. All runs used `dev` builds on a loaded machine, `--tmpfs`, `segment_size_kb=64` and
`memory_limit_mb=64`. "Blobs" is `blob_min_batch_bytes=64` with `blob_min_rate_mb_s=0`. Traced runs had
librdkafka's debug log, and those from seed 13 on had four `lineage` processes and a quarter of the other load.

| Server | Faults | Seed | Blobs | Duration | Injections | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `b341922` | All, unchanged harness | 1 | No | 120 s | 15 | None |
| | The same | 2 | Yes | 120 s | 14 | None |
| | All but moves | 4 | Yes | 240 s | 25 | 12 records without an offset |
| | The same | 5 | No | 240 s | 26 | None |
| | Moves | 6 | Yes | 90 s | 4 | 2 without an offset |
| | Moves, traced | 8, 9 | No | 200 s each | 6, 6 | None |
| `0ce1667` | All | 6 | Yes | 150 s | 19 | 2 without an offset |
| | Kills, traced | 13, 14 | Yes | 100 s each | 11, 14 | None; 3 without an offset |
| | Partitions and kills, traced | 27, 28 | No | 130 s each | 23, 23 | **11 duplicated records**; none |
| `ea75654` | All | 1 | No | 120 s | 17 | **5 duplicated**, 32 without an offset |
| | All but moves | 4 | Yes | 240 s | 31 | 29 without an offset |
| | All | 6 | Yes | 150 s | 16 | 37 without an offset |
| | Moves | 6 | Yes | 90 s | 5 | 34 without an offset |
| | Kills | 14 | Yes | 240 s | 43 | 7 without an offset |
| | Partitions and kills, traced | 26 | No | 130 s | 24 | **Duplicates**, 86 without an offset |
| `14a2ec9` with `ea75654` reverted | All | 1 | No | 120 s | 17 | None |

No run lost a record, and none violated a check of inheritance, promotion or HTTP appends. In seed 27, the
duplicates also caused reports of `real_time_order` and `no_stale_end`, which vanish without those records.

### Finding 3: an epoch bump duplicates a batch

Traced on `0ce1667`, with confluent-kafka:

1. An old leader refuses batch N of partition A. librdkafka sends N+1 to the new leader before it retries N.
2. That connection remembers no failure, so N+1 gets `OUT_OF_ORDER_SEQUENCE_NUMBER`.
3. librdkafka bumps the producer's epoch, for all of its partitions.
4. A batch of partition B was committed, but its reply was lost. It is sent again with the new epoch and
   sequence 0, and is stored twice.

It was seen only on forks. The first guess, that `ea75654` had caused it, was wrong.

A gap that the connection did not cause now gets a retriable error for 5 s, and only then `OUT_OF_ORDER_SEQUENCE_NUMBER`.
A first version also delayed `UNKNOWN_PRODUCER_ID`, and passed four runs of 130 s with the faults above (seeds 1, 27, 28, 29). But librdkafka
takes that error as fatal after a retry, which broke a producer that outlives a fork's name. So it was sent at once again, and the same
duplicate remained possible for a producer's first batch on a partition, until [gaps had to be confirmed](../decisions/sequence-gaps.md).

### Finding 4: a delivery report without an offset

Batches N and N+1 are committed before a failover, and retried on one connection. N gets
`NOT_LEADER_OR_FOLLOWER`, the node becomes the leader, and N+1 succeeds. librdkafka logs `IMPLICITACK` and
reports N as delivered, without an offset. The records are stored once and in order.

`ea75654` answered up to four such successors with an error. That made the reports more frequent, and brought
them to topics. Probably the next success then acknowledges all of the withheld batches; this was not traced. It was reverted,
and [a later version](../decisions/sequence-gaps.md#reports-without-an-offset) withholds every successor.

### What failed in the harness

- The new workload stopped when a full disk refused a fork, as documented. It now repeats the creation.
  The rows of seeds 4 and 5 are the runs after that change.
- With seed 6, a restarted node was not ready after 60 s. The HTTP clients left 25,000 sockets in
  `/proc/net/tcp`, and in a reproduction the proxy's scan of it took up to 12 s, against a handshake timeout
  of 2 s. The proxy now uses `sock_diag`. The row of `0ce1667` is the run after that change.
- Short trial runs of the harness, and the reproductions of that timeout, are not in the table.

## Check of all features, on separate machines

A fourth checker, a model that wrote none of the server, compared the documents' promises with the harness. It had no check of
TLS, users, grants, shares, the audit log, leases, the consumer group protocol, group namespaces, search, streams, MCP,
CreatePartitions, or continuous forks under retention. Its producers never timed out, and only its first workload could use an
existing cluster. All of that was added. Each new check has a test that plants its violation, and the 20 mutations that
existed then were also all reported in a recorded history.

| Question | Choice | Alternative |
| --- | --- | --- |
| Users, leases and branches | Sequential scenarios under new names, replayed on a model | One concurrent history. Its checker would have to allow more answers. Not measured. |
| When a user's change must apply | Never undone on a node that has shown it, and on all nodes after the last fault | At once, which the documents do not promise |

"Appends" counts the acknowledged records of the first workload.

### On one machine

These had `segment_size_kb=64` and `memory_limit_mb=64`. In the first runs the load average was 40 to 80 on 20 cores, which starved the
fork threads: one run made 14 forks in 150 s.

| Server | Faults | Seed | TLS | Duration | Injections | Appends | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c0531a1` | All | 1 | Yes | 200 s | 17 | 416,842 | None |
| | Kills, partitions, pauses | 2 | No | 150 s | 15 | 280,240 | None |
| `ee13c69`, with blobs | All | 3 | Yes | 240 s | 15 | 511,836 | None |
| `f836e26` | All, with `--tmpfs` | 4 | No | 280 s | 33 | 659,689 | Finding 5 |
| `c0531a1`, with the complete harness | Kills, partitions | 14 | No | 100 s | 17 | 326,818 | See below |
| `f47fba6` | The same | 14 | Yes | 130 s | 25 | 432,920 | None |
| `cad6bc5` | All, with `--tmpfs` | 5 | Yes | 240 s | 31 | 706,415 | None |
| `cf29b9c` | The same | 6 | Yes | 90 s | 12 | 248,611 | None |

The complete harness finds the defects of `c0531a1` that were fixed since: duplicates after delivery timeouts, keyed appends
stored twice during CreatePartitions, appends to a fork that was not accepted, and finding 5. The first three were found
by the models that fixed them, and the checks came afterwards. Expiring producers on 48 partitions showed no duplicate, so they now
write three. No run hit the duplicate on a producer's first batch; only the [proxy test](../decisions/sequence-gaps.md#tests) does.

### On separate machines

Release builds with TLS and authentication. Three nodes had 4 cores each, six nodes had 2 cores each in three racks, and the
clients of each cluster had 8 cores. Power loss discards unsynced writes, and leaves connections open. "One rack" is one node of three or two of six.

| Schedule | Faults |
| --- | --- |
| Fixed, 370 s | Power loss of one rack twice and of all nodes three times, four partitions and a pause. A drain, and with three nodes a join and a removal, met by two of those power losses. One machine is replaced by an empty one. |
| Random, 330 s | Power loss of one rack 14 times, 6 of them with erased disks, and of all nodes 3 times; 9 partitions and 2 pauses. No fault waits for a recovery. Disks have 2,000 IOPS, 0.3% of packets are lost, and the long-lived producers' rate is doubled. |
| Short, 180 s | Power loss of one rack three times, once with erased disks, and of all nodes three times; two partitions, a pause, and the fixed schedule's membership changes. |

| Server | Schedule | Nodes | Settings | Appends | Violations |
| --- | --- | --- | --- | --- | --- |
| `f47fba6` | Fixed | 3 | 64 KiB segments | 1,076,430 | None |
| | | 6 | Defaults | 1,159,018 | None |
| `bf05f94` | Random | 3 | 64 KiB segments, blobs | 1,662,655 | 2 records without an offset |
| | | 6 | Blobs | 914,078 | 6 without an offset. Three clients hung, so the last checks of loss and group delivery did not run. |
| `bf05f94`, with the clients' hang fixed | Random | 3 | Defaults | 1,418,622 | None |
| | | 6 | Blobs | 992,264 | None |
| `cf29b9c` | Short | 3 | 64 KiB segments | 512,998 | None |
| | | 6 | Defaults | 549,479 | None |

The 8 records of the first random runs were each stored once. They are finding 4, which the guarantees document.

### Finding 5: a node that was cut off denied that a user exists (fixed)

A grant was still in force after the command that withdrew it had ended, and the audit log had no such change. A node that had been
cut off for 3.8 s did not know the user, who was 20 ms old. The command got "no user has that name", which the harness wrongly took for
the answer to a repetition. `user describe` on each node now shows it directly. The node also called the user's password wrong. Since `6664917` both answers are retriable.

### Finding 6: slow recovery on a slow disk (open)

Both were seen in the random schedule, with every batch in a blob:

- With the default segment size, a node took 15 to 32 s to start. The next power loss often came first, so one partition took no append for 89 s.
  The probable cause is one read for each small batch in a blob. That was not traced.
- With 64 KiB segments, an erased node took 205 s to copy 500 MB, and installed up to three snapshots of a shard in the last 150 s.

The repeated run had starts of 6 to 18 s, and 72 s without an append. With default settings on three nodes, the same schedule gave
starts of at most 2 s, and at most 6 s without an append.

### What failed in the harness

- kafka-python 3.0.13 has no timeout for its TLS handshake, and against a silent listener it hung for as long as it was watched, 45 s.
  The three clients stopped while nodes were starting, which then lost power. One was in kafka-python's admin client; no stacks were taken. The harness
  now turns on TCP keepalive for that library.
- A new producer can get an old partition count from a node that is cut off, and then refuses records for the new partition
  with `_UNKNOWN_PARTITION`: up to 31 in a run. Metadata is only a hint, so this is no violation.

### Second reading of changed tests

| Commit | Result |
| --- | --- |
| `0ce1667` | Weaker: it repeated a creation after any refusal. `valid_creation` now accepts only the pin budget. |
| `d52e4e7` | Weaker: the membership test accepted acknowledgements without an offset. `83582f2` requires the offsets again, and restores its progress checks and, from 8 cores, its load. |
| `14a2ec9`, `c6613c8`, and the gap test in `e4b2f16` and `59dd549` | As strict. |
| From `c0531a1` to `cf29b9c` | None is weaker. `d57311f` removes only the variants of removed switches. The expectations that `a9f07c5`, `ee13c69` and `6664917` change follow their new behaviour. |

## Directed check of the fixes after 0.1

Scripts that share only the cluster, proxy and client wrappers with the fixes' tests ran against a development build of `de2349e`,
with real processes on one busy host. Producers were idempotent, and consumers reset to the earliest offset.

| Case | Result |
| --- | --- |
| One sequence for batches that differ in key, header, null against empty, or the boundary of key and value | Both stored; restamped retries got their offsets |
| `acks=0` beside a fork that refuses, gets oversized batches, or is dropped | 3,000 of 3,000 topic records each |
| A paused node holds DeleteTopics, DeleteRecords, a config change, CreatePartitions or Produce across a recreation | The new log was unchanged |
| A link holds the CLI's promotion or drop past its retry, also with the 0.1 CLI | No unreviewed record promoted, no newer fork dropped |
| 6 to 8 logs of one name, under librdkafka (both group protocols), kafka-python and Java | No record skipped; once 10 were read twice |
| A 30 s lease, with the link of shard leader and controller leader cut for 120 s | Six kinds of use kept their forks; the idle fork expired |
| HTTP reads and searches on a cut-off node, after added partitions and recreations | Only 503, and then the new records |
| Three erased initial nodes of seven; an erased former single node | No second cluster; they rejoined |
| 600 records with postdated ones, in five layouts | 580 at `-20m`, 60 with an hour of history, and equal children |
| 1,002 JSON values with large integers and floats through MCP | All unchanged |
| 3,131 forks beside 1,600 record deletions | None lacked a record of its parent |
| A Murmur2 writer in the fork, a CRC32 writer in the parent | 40 of 40 promotions refused |
| Two node-by-node upgrades under 6 producers and 9 groups, with 23 commands of both CLIs on each node in each state | No acknowledged record missing or stored twice; no command failed |

**Fixed.**

- The Python package raised `KeyError` for the fork summary of a 0.1 node.
- DescribeLogDirs omitted a fork that it could not resolve in time. It showed as one failure of the 0.1 test suite under load.
- A creation that found its own fork or branch reported success, although the wait for the parent's start had timed out.
  It now waits again, except with `fork.history.ms`, whose start the parent may never reach.

**Found and left.**

- Two long-lived librdkafka admin clients that take turns get `NOT_CONTROLLER` for 7 of 8 config changes, and for 14 of 16 deletions of a
  recreated name. Java and kafka-python report it for some config changes, and persistent HTTP connections get 503. New connections got none.
- Twice in 16 deletions under heavy load, kafka-python's own repetition failed too. The guess was that a prompt retry looks pipelined. But 599 raw
  retries and 1,600 further deletions did not reproduce it.
- With `acks=0`, one topic's refusal still drops another topic's records on that connection: 580 of 3,000.
- A resend in a new epoch that ends before the stored batch's last record is stored again. Release 0.1 refused it.
- With all three replicas of a shard and of the controller erased, the rejoined shard answered as an empty log.
- kafka-python's `poll` raised `UnknownBrokerIdError` in one of the two upgrades. In six restarts it did so 10 times on 0.1, and never on this build.
- A backfilled outlier that is not after its append still decides a fork point, as it does in ListOffsets.

## Check of replay nodes and the object store

A fifth checker, a model that wrote none of the server, read the code since `79c8332` against the documents. It gave the harness
[replay nodes, a store and 18 faults](../../tests/independent/README.md#replay-nodes-and-the-object-store), and then tried each suspicion directly.
The random faults found no defect of the server. All four fixed findings came from a documented procedure or a mistake of an operator.

All runs used `dev` builds on a loaded machine, with `segment_size_kb=64`, `memory_limit_mb=64` and `--records-per-second 1000`.

| Server | Replay nodes | Store | Faults | Seed | TLS | Duration | Injections | Appends | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| About `8e21cf0` | 2 | Yes | The new ones, erasure, isolation | 1 | No | 150 s | 15 | 312,560 | None |
| `dbe63dc` | 2 | Yes | All | 2 | Yes | 300 s | 31 | 548,421 | 6, all stopped forks; see below |
| | 2 | Yes | `disk_limit`, kills, pauses | 3 | No | 90 s | 11 | 199,697 | None |
| With the four fixes | 2 | Yes | All | 2 | Yes | 330 s | 40 | 675,004 | None |
| `16c2203`, with blobs | 3 | No | All, with `--tmpfs` | 5 | No | 270 s | 32 | 634,120 | None |
| `50be841` | 2 | Yes | All | 6 | Yes | 300 s | 36 | 645,274 | None |

### Findings 7 to 10 (fixed)

| Finding | Reproduction | Fix |
| --- | --- | --- |
| 7: a replay node outlived a restore | The storage nodes were restored from a backup. The replay node kept its newer stored map, so a user who no longer existed read a new topic through a reused ID. | `66719b6`, [found separately](../decisions/replay-routing.md#the-stored-map) |
| 8: anonymous administration | A replay node without `admin_password_hash` joined an authenticated cluster. A caller without a credential read a topic and created an administrator. | The same |
| 9: a lost mount lost records | One node's `file://` directory was empty for about 10 s. It took the objects for lost, uploaded its copies below the mount point, and committed those after the other replicas had evicted. Three objects were missing, the first among them, so a consumer got none of 4,000 records. | `16c2203`: an upload reads `owner` between its write and its read-back |
| 10: no forced recovery | Once the last node of three had noticed its isolation, it closed the connection at the DescribeCluster with which each command starts. `cluster recover` and `cluster status` failed. The test had run the command before that moment. | `38f7859` |

The tests of findings 9 and 10 fail without their fixes. Reading `owner` only before a replacement would save a request for each upload, but a manifest
has no local copy from which to replace it; that was not measured. The first test of finding 9 took the mount from all three nodes, and passed without the fix.

### Directed attempts without a finding

| Case | Result |
| --- | --- |
| Three fast replays of a severed fork, beside 131 appends and 24 promotions into it, under cuts, pauses and restarts | No stale high watermark in 81,662 fetches. 107 appends took over 25 ms, as they do under a lease on the end. |
| The same pages, searches and ListOffsets on a storage node and two replay nodes, one without the store and with a 2 MB cache | 3,924 of 3,924 equal |
| A commit or an append held in a paused replay node or its link, across a later commit or a recreation of the fork | 8 trials; no offset undone, nothing in the new fork |
| A forced recovery that reuses offsets which a running replay node has cached | It served the new records |
| Forks of dropped forks over folded history, then DeleteRecords, a drop of the topic, and the erasure of each node in turn | Every fork whole; no object left after their drop |
| Turning the store on, a restore and claim, a wrong and a moved directory, a deleted `owner`, a missing setting | As documented |
| Topic administration while a replay node is cut off, paused or down | At most 0.14 s for each command |
| A store whose files block every read | Appends took at most 21 ms |
| 16 other mistakes in a replay node's settings | An error that names the cause, a node that stays unready, or no harm |
| 18,000 forks created, written, read and dropped through one replay node | Its mirrors returned to 1 KB. Its resident memory went from 55 to 62 MB. |
| kafka-python, aiokafka, kafkajs, sarama, franz-go and librdkafka, while one of two replay nodes is killed, stopped or paused for 20 s | Each acknowledged record was delivered once. The first four wait out the pause. |

The attempt at a manifest that overlaps a mirror's chunks passed, on a build that had that defect. Reading the code found it, and `b159c72` fixes it.

### Found and left

- A *storage* node that restarts without `admin_password_hash` also serves anonymous reads, and the status reports no problem.
- A node of either role served a dropped user's reads and appends just after a cut, a pause or a restart. The manual now says so.
- While the store hangs, a consumer with one evicted partition gets its other partitions' new records up to 10 s late.
- With both replay nodes down for 3 s, sarama failed 18 sends in each of two trials. kafkajs's consumer once restarted, and had not caught up 15 s after their return.
- `cluster remove`, if its only bootstrap server is the node that it removes, succeeds and ends with a connection error.

### What failed in the harness

`disk_limit` exhausted the pin budget, which [stops](../../docs/guide/continuous-forks.md#stopped-forks) the continuous forks. The checker did not know stops, and reported them as
missing records. Since `9173b39` it accepts a missing suffix of the topic, if the fork reports the stop and nothing is missing from before a full-disk fault.
A second reader accepted that change, and the same seed then passed. One earlier run ended without a result, because `rsync` was not installed.

## Check of release 0.4

These were debug builds of `ac19334f` with `erasure_deadline_ms`, on a host with a load of 100 to 280 on 32 cores.

| Run | Faults | Acknowledged | Result |
| --- | --- | --- | --- |
| As in `scripts/test` | 5 | 92,888 records | No violation |
| Seed 150 for 180 s, with TLS, 2 replay nodes, a store, blobs and erasures every 5 s | 7 | 344,821 records | `progress` failed. No other check reported a violation, but the final reads did not run. |
| `forklog verify`, seed 150 for 150 s, with 2 replay nodes and erasures every 5 s | 25 | 30,591 appends | No violation |

In the second run, an erased node was still copying segments for its 48 shards after 60 s. That resembles finding 6. The host's load and the
frequent checkpoints are the probable causes, which was not traced.

## Check of handovers, merged entries and the upgrade

The host had a load of 70 to 320 on 32 cores. `f3cdcffa` and the build with the fix were debug builds.

| Run | Build | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- |
| Seed 31, upgrade from 0.3 | `aed4e095` | 10 | 163,300 | The harness expected retired names and the field `partitioner` of release 0.3. It now waits for the upgrade with both. |
| Seed 33, upgrade from 0.3, with 2 replay nodes and a store | `f3cdcffa` | 24 | 432,295 | No violation |
| Seed 32, with replay nodes, a store and `--shift-clocks` | `aed4e095` | 3 | 61,496 | An erased node had installed 1 of 48 snapshots after 60 s, at a load of 300. That was not traced. The final reads did not run. |
| The same | `f3cdcffa` | 16 | 552,188 | [Keyed retries were stored twice](../bugs/interfaces/fast-clock-forgets-partition-counts.md). `retention` failed. The erased node took about 20 s. |
| Seed 32, with five wrong clocks and no erasure | With that fix | 21 | 435,169 | `retention` failed. |
| Seed 34, with TLS, blobs and 64 MiB of memory | Release build after `f3cdcffa` | 10 | 403,325 | No violation. Three splits took 100 s, of which the imports took 7 s. |

Both failures of `retention` followed a clock that was two hours ahead while a node was down, as in `clock_ahead_pauses_retention`.

In three further runs, four idempotent librdkafka producers wrote each record's expected offset as its value, while four nodes were stopped, killed, paused, drained and split,
also within 80 ms of another node's SIGTERM. After 116 faults, all 1.7 million delivery reports had that offset. In two of the runs, a producer of one record for each batch
was offered more than its window of five carries, and in one it had not drained its backlog after 90 s. At a fifteenth of that rate, its longest delivery took 12 s.

A node that forwards an append to a silent leader answers after the 2 s of the peer connection's timeout, also if the request's `timeout_ms` is shorter.
Later responses of that connection wait as long. The retries got their offsets in order.
