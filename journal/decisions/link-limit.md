# Seeing loss on a node's own link

## Problem

Replay that saturates a node's link raised production's p99 to seconds. `benchmarks/measure_link.sh BINARY 600 QUEUE_MS` puts three nodes behind routers
of 600 Mbit/s, with BBR and with data in tmpfs. Each row is one run of 12 s on a busy host.

| Build, queue | p99 without and with agents, ms | Slowest, ms | Replay, MB/s |
| --- | --- | --- | --- |
| `832f173`, 100 ms | 8.4, 13.2 | 31 | 150 |
| `832f173`, 2 ms | 3.0, 703 | 1,750 | 156 |
| The tail controller and the second option below, 2 ms | 4.1, 510 | 1,335 | 135 |
| Bursts of loss, 2 ms | 3.2, 3.3 | 9 | 56 |

So a queue is already visible in the latency of appends, which cross the same link. Loss is the problem. A lost packet costs a
retransmission timeout, which outlasts a probe and so enters the baseline.

## Options

| Signal, from `TCP_INFO` of fork sockets | Result |
| --- | --- |
| Smoothed round trip 2 ms above the lowest, or any retransmission | It fired on loopback, probably for delayed acknowledgements. Limits fell to 2 MB/s, and 16 of 51 tasks finished. |
| The same with over three segments in flight, in most samples | It still fired on loopback (2 of 51 tasks), and missed the real loss, which only 12% of the samples showed. |
| Four retransmissions between two samples, in one sample of 64 | Chosen. It never fired on loopback, in one run. |

After a loss the limit is 70% of the rate, and follows a cubic curve back to it in 30 s, since each test of the capacity can cost production a packet.
The kernel spaces each socket's packets at that limit, because two slices of 128 KiB at line rate overflow a short queue. Its gain was not measured alone.

The cost is replay: it gets about a third of the links. Ignoring losses for 500 ms after a decrease hardly helped. One run of 15 s on a quiet host then had
a p99 of 3.7 and 3.8 ms, at 60 MB/s. Probably the first bursts lose packets at a low mean rate. Both runs ended before the limit had recovered, so a later test of the capacity is **not measured**.
