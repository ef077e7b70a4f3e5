# Controlling production's tail

## Problem

The [first controller](isolation-control.md) limited the mean added latency to 800 µs. One stall of the host moved a window's mean by many
margins, and a delay of 2% of the appends hardly moved it. The cluster also refused forks once nine replays waited, however short they were: 5 of 67 tasks
in one run of `freight`. Most refusals of that load had [another cause](memory-limit.md#refusing-the-ordinary-load).

## Design

- **The signal is the slowest operation of each 50 ms.** A delay affects the appends of a few milliseconds, so p99 is about the peak that one window in five exceeds.
  A probe has about 125 correlated samples, which is too few for a p99 itself (reasoned, not measured).
- **Only the sign of the error counts.** Steps of -11% and +3% balance at one slow window in five, at any speed of the machine. A stall costs two steps at most.
- **Noise widens the target** by half the distance from the median probe to the third highest of 15. A window that is no slower than the latest probe changes nothing.
- **A limit grows only while 70% of it is used,** so a burst is spread over time instead of spending the margin.
- **The margin widens below the initial limit,** up to threefold. This is a choice of service over latency on hardware that cannot give both.
- **A backlog is measured in time:** the turns that waiting replays still need, over the recent rate of turns. Forks are refused above 4 s.

## What failed

Probes first kept a sixteenth of the work, as before. One read in a probe then set its peak, and on a model disk where each read adds 4 ms the depth stayed at 0.95
instead of falling below 0.5. Probes now pause all work that is not on credit.
That 60 ms pause outlasted the 25 ms for which a fork append may wait on a connection that also carries production, so five appends a second failed
with "throttled" on an idle cluster. The work pacer therefore keeps a sixteenth of its limit in a probe while the work uses less than that.
The depth then rose to 5.1, because a sync from a probe's last milliseconds met the resumed burst. The last 10 ms of a probe now give no samples.

## Results

One short run on a busy host, before those two fixes, with 300 agents, no idle forks and 600 MB of history, finished 51 of 51 tasks at 442 MB/s. Production's p99 was 5.2 ms, and its
control, which had a stall, 57.5 ms. Creation p99 was 5.5 ms, and first record p99 13.1 ms. All runs of a comparison on a quiet host were cut off by a timeout of 65 s, since
writing one-record history takes longer. So the ratio to the control, and the gain over the first controller, are **not measured**.
