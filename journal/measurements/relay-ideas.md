# What each of the relay's three ideas gains alone

**Question.** Fixed followers, a tick and a fetch interval together took the relay's p99 at 25 MB/s a node from 61-82 ms to 29-47 ms.
Which of them matters? One host cannot tell, because a packet on loopback costs neither a tunnel's CPU nor a round trip.

**Method.** `benchmarks/relay/compare` with `300:400:32` on 12 servers of 6 virtual cores and 8 generators of 4, with a round trip of 3 ms. The relay was a
development build (`opt-level=1`). The variants took turns; the last two runs were cut off.

| Variant | p50, ms | p99, ms |
| --- | --- | --- |
| None | 38, 55, 48 | 2,125\*, 400, 621 |
| Fixed followers | **31, 41, 28** | 532, 1,684, 1,880\* |
| Tick of 1 ms | 43, 54, 39 | 422, 273, 4,244\* |
| Fetch interval of 5 ms | 86, 59 | 1,112, 471 |
| All three | 40, 41 | 4,961\*, 310 |

Runs with \* ended before all records had arrived.

**The hypervisor took 2.6 to 3.5 cores of the worst server in every run,** so p99 measures that, and the question stays open for it.
By p50, fixed followers won each turn, the tick changed nothing, and the interval alone lost.
