# Hiding a handover from clients

## Problem

A transfer of leadership takes a few milliseconds, but cost stock clients up to 250 ms. The sources of librdkafka 2.16 and of Kafka's Java client show five causes.

| Cause | Change |
| --- | --- |
| The former leader held its refusal until the new leader's report arrived, which is rate-limited. | Its own replica tells it, at the new term's first commit. An earlier hint would be wrong for librdkafka, which waits 500 ms after a refused OffsetForLeaderEpoch. |
| Between the two leaders' reports, Metadata named no leader, and clients backed off. | It names the former leader for up to 500 ms, if that is alive. |
| The successor could be elected before the last entries had committed. Their appends got REQUEST_TIMED_OUT, which has no hint. | The election starts after the last proposal has its answer. |
| A consumer's long poll at the new leader blocked its validation and its next fetch. | A node shortens long polls for 1 s after a takeover. |
| librdkafka's producer backs off for 100 ms after any refusal. A hint also seems to cancel its metadata refresh: about one record of each partition that moved was late. | The former leader forwards the append, and sends the hint with the success. |

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| Long polls | End one when another request arrives | librdkafka starts the next fetch before its main thread has handled the validation. It also needs a read of the socket in each poll. Not built. |
| | End each once, at the takeover | The client learns of the move later, and has begun the next by then. Not built. |
| | **Chosen:** a poll lasts at most half the time since the takeover | About 15 further responses for each idle session. It also helps after a failure. |
| Forwarding | For all clients | Java ignores a hint in a success, so it would never move. It needs none: a hint cancels its backoff. |
| | Without idempotence | librdkafka then does not wait for its requests in flight, so a later batch could pass a forwarded one. |
| | One request of a connection at a time | It would divide the client's window of five by five. Not built. |
| | **Chosen:** in order for each connection and shard | It costs each such append a copy of its entry's references, and a channel. |

[An earlier entry](failover.md#a-handover) rejected forwarding, because "the client must still be refused once to move". That was wrong: librdkafka reads the hint whatever the error code.

The built-in client ignored hints, and now follows them.

## Measurements

Each step by itself, with `measure_failover.py` on six nodes of a busy host: the slowest record of a restart, in ms, for two restarts.

| | Java producer | librdkafka producers | Consumers of such a producer |
| --- | --- | --- | --- |
| Before | 66, 44 | 142, 130 | 154, 238 |
| All changes but forwarding | 29, 22 | 126, 129 | 124, 129 |

With forwarding, that host was too noisy: 72 to 114 ms in three restarts, and 94 ms without one. The clients no longer differed.

With the data in tmpfs, 12 nodes and 3 MB/s from each client, the worst p99 of 5 s in a rolling restart was 5.9 ms against 4.4 before it for the built-in client, and 6.5 against 4.5 for librdkafka (one run).
[On a disk](../../docs/operations/operations.md#restarts) and at twice that load, it was 2 to 3 times the usual for the built-in client, and 2 to 23 times for librdkafka. **So the goal of 1.5 is missed there.**
Clients and nodes took about 18 of the 32 cores, and the runs with more stolen CPU were worse. The shared disk was not separated from that.

Release 0.3 ran alternately with those runs. Its worst intervals were 305, 258 and 300 ms for the built-in client, and 124, 122 and 145 ms for librdkafka, so one librdkafka run is worse than the release.

## A silent leader

A forwarded append held its connection's later responses until the call failed, after 2 s. It now gets REQUEST_TIMED_OUT once the leader counts as absent, which follows the election.
The scenario `append_that_is_forwarded_to_a_silent_leader_ends_with_the_election` takes 2 s without that, and under 1.5 s with it. A fixed limit of some 100 ms would also fail appends that are only slow, and was not built.
Across a cut link the leader stays live, and the call still takes 2 s.

## What remains

- In two of three rolling restarts, a few records of the built-in client took 0.9 s. The cause was not traced. From the code, a transfer to a node that has just begun to stop blocks appends for an election timeout. A node that has just taken
  over also exits without a handover, since none of its followers counts as in sync yet.
- A few of librdkafka's deliveries take 0.5 to 0.7 s in most intervals, which fits its consumer's backoff after an error. They were not traced either.
- Holding Metadata while an election is due was meant to save librdkafka one doubling of its backoff after a kill. It also held responses about healthy shards, and the commit "Stop holding Metadata during an election"
  removes it. Its gain was never measured, and all figures of `measure_faults.py` here include it. A hold for only the requested shards was not tried.
