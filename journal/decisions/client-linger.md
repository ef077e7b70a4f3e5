# Linger on a timer with 1 ms ticks

## Problem

The benchmark produces with `linger.ms=1`, and its latency includes the linger. Tokio rounds a
deadline up to a whole millisecond, and then parks for whole milliseconds. On an idle runtime
(median of 500 sleeps), `sleep(1 ms)` took 2.15 ms and `sleep(1 µs)` took 1.14 ms. A plain timer
would add about 1 ms to every reported latency.

## Options

| Option | Result |
| --- | --- |
| Sleep for `linger` | 2.15 ms for a linger of 1 ms. |
| Sleep for `linger` minus 999 µs, and take the batch as due when the timer fires | 1.14 ms. On a busy runtime a batch can leave up to 1 ms early. |
| A `timerfd`, or a thread that sleeps | Not measured. The simulator cannot virtualize it. |
| Yield in a loop until the deadline | Not measured. It takes a core from the nodes under test. |

## Choice

The second. It subtracts 999 µs, not 1 ms, so that the deadline stays in the future under the
simulator's clock, which is always on a tick.

Median time from `send` to acknowledgement for one record at a time, against three Apache Kafka 3.8
brokers on a shared host (700 records a cell; the brokers were still warming up):

| Round | Linger 0 | Linger 1 ms | Linger 2 ms |
| --- | --- | --- | --- |
| 1 | 4.79 ms | 5.52 ms | 6.53 ms |
| 2 | 3.05 ms | 4.31 ms | 5.77 ms |
| 3 | 2.84 ms | 3.95 ms | 5.06 ms |

A linger of 1 ms costs 0.7 to 1.3 ms.
