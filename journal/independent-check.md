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

## What it found

`restore_in_place_with_lagging_peer` lost acknowledged records in 3 of 3 runs, the last on a build
with the first fixes from the simulator. Node A is cut off, B's directory is copied, and B and C go on
committing for 2 to 4 s. B and C are killed, B is restored with `rsync --inplace`, and A and B start a
quorum. B's inodes are unchanged and A has seen nothing later than the copy, so B votes. The same
offsets are acknowledged again for other records. When C returns, it was not ready after 60 s in 2 of the 3 runs.
The same schedule with an erased directory, or with a copy under new inodes, lost nothing.

One run of the other 22 faults (190,488 appends, 140 forks, 647,965 records read) had one violation:
2,279 operations were acknowledged after SIGSTOP was sent to two nodes. Nine partitions resumed within
10 ms and three after elections, which suggests that one of the two was running; the harness did not
verify the stop then. It now confirms the stop at both ends of a pause. 12 further pauses of two nodes
showed no violation. The cause is not known. The checker reported 15 of 15 mutations of that history.

## What failed in the harness

- With confluent-kafka 2.16.2, the admin client's `list_offsets` and `alter_consumer_group_offsets`
  ended in an assertion (`eonce->refcnt > 0`) during faults, and `Consumer.offsets_for_times` in a
  segmentation fault. The cause was not diagnosed. `get_watermark_offsets`, `commit` and `committed`
  did not crash. DeleteRecords was wrongly suspected first, and uses kafka-python since.
- librdkafka caches that a name does not exist, so a query on a reused name first refreshes metadata.
- A name is reused only if no request for it can still be in flight, because Produce addresses a name.
