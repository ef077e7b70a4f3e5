# Finishing work in overload

## Problem

At ten times the demand, principals got equal shares of a growing backlog. 800 MB/s were served, and no task finished.

## Options

| Option | Assessment |
| --- | --- |
| Order the pacer's queue by age | A replay node has no pacer. Not measured. |
| A fixed number of replays in service | Slow clients would hold them while the node idles, and no number fits both 16 MB/s and 5 GB/s. Not measured. |
| A turn for each response, as many as end in 50 ms, oldest replay first | Chosen (`0678ca8`). It needs no knowledge of the bottleneck. |
| End a turn after a short wait for the socket | It cannot tell a slow reader from a full link. The socket can: with a closed window, bytes are unsent and none is in flight. Not measured. |
| Answer a waiting fetch with no records | An empty read is a negative answer here. It gets one batch instead. |

## Results

`forklog bench --profile overload --history-mb 2700 --set memory_limit_mb=450 --idle-forks 0 --phase-s 15`, with a ramp of 8 or
10 s, on six nodes of one 32-vCPU host. Each run has both variants, in random order, through the switches of `939ac0d`.
The first run precedes `b30ff08`, and its host stole three cores. One more run failed in its preparation: see below.

| | Equal shares | Turns and refusals |
| --- | --- | --- |
| Tasks finished a second | 0.1, 2.1, 1.2 | 6.5, 11.1, 10.1 |
| Replay, MB/s | 417, 971, 886 | 401, 629, 532 |
| Fork appends, MB/s | 0, 8, 6 | 20, 34, 29 |
| Refused, of 1,250 | 0 | 1,138, 1,076, 1,097 |
| Task p50, s | None that was due in the phase finished | 14.8, 9.2, 10.1 |
| First record p99, ms | 10,371, 844, 1,245 | 864, 18, 19 |
| Production p99, ms | 18, 8.5, 8.7 | 56, 8.1, 9.0 |
| Its control, ms | 11, 5.2, 6.7 | 30, 3.9, 4.0 |

The normal demand is 8.3 tasks a second. Demands between the two were not run, so the best rate, of which the goal is 90%, is unknown.
The drain was shorter than a task, so 28, 102 and 100 admitted tasks were cut off.

`tests/isolation/test_overload.py` repeats a backlog with stock clients: 12 consumers each of confluent-kafka and kafka-python, on their defaults,
replay forks of 8 MB from one node. All get every record in order, without an error. It does not force a wait of 2 s for a turn, or a refusal.

## What failed

- **Exempting each connection's first 4 MiB** finished nothing: at 42 tasks a second, the exempt bytes exceeded the capacity, and no
  replay reached the queue. Now the size of the rest of the log decides, from the second response on.
- **Counting only replays** finished 1 of 124 tasks of 10 MB on a busy host, since their appends cost six times their replay. Long waits
  of appends now count. Overload with such tasks then finished 24 a second, and none failed (one run).
- **With three replay nodes on the same host,** refusing only during a backlog finished 2.7 tasks a second, and 3.1 at three times the
  demand (one run each). Probably a burst of tasks passed the replay before the first of them waited to append. `b30ff08` limits admissions
  after a backlog. That case was **not measured again**, so its gain is unknown. [Later runs on separate machines](../measurements/replay-measurements.md#overload) include it.
- **The benchmark's own preparation** was refused, for a backlog of 25 on a storage node. It now retries. That probably also ended the failed run.

## Small requests at a production peak

Small appends and creations once took 1 to 9 s beside idle cores. At a low limit the pacer pauses for up to a second after one large
append, and a credit returned only after a whole second without work. So a client with a request every half second never got it
back, and waited for one pause of each appending principal. In virtual time, three such principals delayed it by 3.0 s; with a credit
that refills gradually (`5d02419`) it does not wait. Work on credit also no longer falls back behind that pause when its own lane is briefly full.

Real processes did not reproduce it fully. At 100 MB/s on three nodes of a busy host, librdkafka's slowest creation took 792 ms before,
at a limit of 360 MB/s or more, and 222 ms after, at about 30 MB/s (one run each). The original observation has no trace, so this cause is probable only.

## A creation that was not refused

`overloaded_node_refuses_forks_and_finishes_every_replay_without_an_error` failed once, on `aed4e095` with seed 3. On `eb8bb376`, a copy of the test tried a creation every 0.5 s. In all five seeds, each from 1.0 to 6.5 s
was refused, so the test's 3 s are not near either end. The failure was not reproduced. One unverified cause: a failed exchange with the controller's leader clears all known backlogs until the next one.
