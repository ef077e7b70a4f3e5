# What each isolation mechanism gains

`939ac0d` has a switch for each mechanism and `scripts/compare_mechanisms.py`, and `d4068b1` removes them. The runs used those switches on `67f9081`.

`freight` with 2.7 GB of history and no idle forks, six nodes on one 32-vCPU host. Each of three runs has all variants in random
order, for 5 s each. Such short phases resolve about 1.5 ms of p99. The controls had a p50 of 2.1 to 2.4 ms and a p99 of 3.8 to 6.0, once 8.1.

| Without | p50, ms | p99, ms | First record p99, ms | Task p50, s | Decision |
| --- | --- | --- | --- | --- | --- |
| Nothing | 3.0, 3.0, 2.9 | 8.8, 7.7, 7.2 | 19, 21, 26 | 1.6, 1.5, 1.1 | |
| The pacer | 3.1, 3.0, 2.8 | 8.3, 7.2, 7.8 | 21, 20, 17 | 0.8, 0.7, 0.6 | Kept: nothing else limits an abuse |
| Its feedback and probes: a fixed limit | 3.3, 2.9, 3.2 | 9.4, 7.0, 8.6 | 29, 19, 22 | 1.5, 1.7, 1.7 | Kept |
| The lower margin for surplus work | 2.9, 3.1, 3.0 | 7.7, 7.3, 8.6 | 22, 22, 25 | 1.0, 0.9, 1.0 | Undecided |
| Credits | 3.0, 2.9, 2.9 | 7.9, 7.2, 7.4 | 111, 103, 125 | 1.3, 1.1, 1.2 | Kept, for first records |
| Any limit on the disk depth | 3.1, 3.0, 2.9 | 8.7, 8.0, 8.0 | 22, 26, 23 | 1.4, 1.2, 1.0 | Undecided |
| Its feedback: a fixed depth of 1 | 2.7, 2.8, 2.8 | 12.5, 11.9, 6.8 | 24, 27, 28 | 1.5, 1.5, 2.3 | Kept |
| The rule for a stalled sync, and turns among forks | 3.0, 2.9, 2.9 | 8.9, 8.0, 7.6 | 21, 28, 19 | 1.2, 1.3, 1.5 | The rule is deleted (`88a8b51`) |
| Slices of responses | 2.9, 3.2, 2.9 | 12.0, 8.9, 8.2 | 28, 22, 22 | 1.3, 1.6, 1.4 | Kept |
| `SCHED_IDLE` | 2.8, 2.9, 3.4 | 7.7, 9.0, 10.9 | 17, 15, 20 | 0.8, 0.9, 1.6 | Kept: half of the cores were idle |
| The host's two queues | 2.9, 3.1, 2.9 | 8.6, 9.2, 8.0 | 19, 25, 19 | 1.2, 1.6, 1.4 | Kept: maintenance uses them too |
| The bound on appends in flight | 3.1, 3.0, 3.1 | 7.0, 7.4, 8.5 | 19, 22, 27 | 1.2, 1.2, 1.1 | Undecided |
| The budget of staged appends | 2.9, 2.9, 3.1 | 7.2, 8.8, 7.7 | 27, 28, 28 | 1.0, 1.2, 1.5 | Undecided |

At the normal demand, no mechanism changes production's p99 by more than the noise while the others remain. The ratio is 1.5 to 2.0
with all of them, so the goal of 1.25 is missed. The pacer doubles a task's duration for no gain here. The undecided ones exist for abuse and
overload, which were **not measured** by mechanism; neither were the deferred charges, the rule for higher disk classes, and the socket options, which need a real link.

With three replay nodes on the same disk, the controls were noisy (p99 of 4.8 to 29 ms):

| Without | p50, ms | p99, ms |
| --- | --- | --- |
| Nothing | 3.3, 4.7, 3.8 | 8.2, 12.9, 12.6 |
| The pacer | 7.9, 3.5, 3.1 | 140, 12.1, 11.6 |
| The bound on appends in flight | 4.3, 3.8, 3.3 | 30, 10.4, 8.7; in the first run 23 of 41 tasks were late |
