# Stock clients on machines

**Question.** On [twelve machines](twelve-machines.md), librdkafka missed 30 ms, Java was not measured, and the generators lacked cores.
What sets p99 for both clients: the generators, the commit, the requests in flight, the leaders of a consumer, or the pacing of fetches?
One host cannot tell, since its packets cost neither a round trip nor a tunnel's CPU time. Six servers with the same load for each suffice to compare variants.

**Method.** Six servers of 6 vCPUs and ten generators of 8, with the loads of `benchmarks/machines/twelve.ini` halved, phases of 10 s, and builds without LTO. There were two such sets, A and B.
The commit "Put the alternatives for the latency on machines behind variables" has the variants, and the next one removes them. Every record was checked, and no check failed.
*Commit* is the mean time from a request's arrival to its response, and the *round trip* is a TCP handshake under load. Both are of the median server.

Of 48 machines, 16 were excluded because they lost most CPU time to other tenants. One run on some of those, which lost up to 4.6 cores, is left out.
The rest still lost 0.1 to 4 cores in single runs, and B became useless after five minutes. So p99 varies twofold between equal runs, and only larger differences count.

Java needed a [new driver](../../docs/reference/benchmark.md#clients). `StockClientDriver.java` has its own schedule and checks, which know only one host. JNI would have linked the binary to a JVM (not built).

## What sets p99

| Client; MB/s a node; producers | Set | p50, ms | p99, ms | Commit, ms | Round trip: p50; p99, ms | Generator's own delay, p99, ms | Its busy cores, of 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| librdkafka; 10; 32 | A | 15, 16, 17, 14 | 160, 57, 73, 48 | 7 to 8 | 4 to 5; 10 to 14 | 0.4 | 2.1 |
| librdkafka; 25; 160 | A | 40, 44 | 159, 213 | 19, 21 | 10 to 11; 24 | 1.1 | 3.9 |
| librdkafka; 25; 32 | A | 48 | 230 | 9 | 4.6; 10 | 0.3 | 2.4 |
| Java; 25; 32 | A | 31 | 77 | 20 | 4.4; 11 | 0.9 | 3.5 |
| Built-in; 25; 32 | A | 28, 24 | 71, 78 | 17, 13 | 5.3; 16 to 19 | 1.4 | 1.9 |
| The same | B | 25, 20, 19, 24 | 55, 75, 51, 56 | 11 to 16 | 4 to 5; 11 to 31 | 3.0 | 2.0 |
| Coalesced relay; 25; 30 | B | 16 | 65 | | 4.4; 9.4 | | 1.4 |

- **Not the generators.** With 8 cores they send on time, and librdkafka at 25 MB/s is as slow as on 6.
- **librdkafka at 10 MB/s: its five requests in flight.** A connection has 312 requests a second, and each takes 11.5 ms, so 3.6 are in flight on average. At 16 ms the window is always full.
  The slowest server had commits of 9.9, 10.6, 11.7 and 13.9 ms in the runs with a p99 of 48, 57, 73 and 160. Generators that did not read from it had 24 to 35. That server lost 0.2 to 1.4 cores.
- **librdkafka with 160 producers: packets.** A server gets about 25,000 requests a second, its tunnel takes 1.4 cores, and the round trip more than doubles. Two of them then fill the window too.
- **librdkafka with 32 producers at 25 MB/s: the window again,** with an unloaded network. The client sends one partition in a request, so each of 33 partitions waits for its turn.
- **Java and the built-in client: the commit and two round trips.** Acknowledgements are as late as deliveries, so fetches add little. The commit doubles from 10 to 25 MB/s.
  In one sample, a peer connection's round trip was 5 to 7 ms, and a WAL sync in tmpfs took 0.4 ms. The replication thread ran for 53% of the time, and waited for a core for another 24%.
  The relay's p50 is 3 to 9 ms lower, which bounds what forklog's own code can gain.

## Placement

| Leaders of a consumer's 20 partitions | Java at 25: p50; p99, ms | librdkafka at 10: p50; p99 | librdkafka at 25: p50; p99 | Built-in at 25: p50; p99 |
| --- | --- | --- | --- | --- |
| 1 or 2: consecutive blocks, in `3665b77d` | 38; **8,225** | 16, 15; 99, 44 | | |
| 2 to 4: [even and odd blocks](../decisions/partition-locality.md), kept | 31; 77 | 15, 16; 160, 57 | 40; 159 | 28; 71 |
| All 6: no blocks | 33; 82 | 20, 18; 148, 89 | 48; 402 | 23; 49 |

With consecutive blocks, the consumers of two generators fell behind by 4 and 9 s. Those machines lost 0.9 and 1.7 cores. Java fixes its receive buffer at 64 KiB, which gave windows of about 125 KB,
so 15 MB/s on one connection need a round trip below 8 ms. Without blocks, the additional fetches lengthened the round trip by 1 ms in all but the 160 producers' runs.
Blocks that are limited by rate were not built: a topic's rate is unknown at its creation, and two lanes already halve it.

## Each variant alone

Delivery p50 and p99, and the commit, in ms. None is clearly outside the range of the defaults, so none was kept.

| Variant | Built-in at 25, set B | Built-in at 25, set A | librdkafka at 10, set A |
| --- | --- | --- | --- |
| Defaults | 19-25; 51-75; 11-16 | 24-28; 71-78; 13-17 | 14-17; 48-160; 7-8 |
| CUBIC instead of BBR | 23; 62; 14 | | 15; 49; 7.3 |
| Segments of at most 9,000 bytes | 27; 215; 15 | | |
| Rounds are not paced by load | 24; 58; 14 | | 17, 16; 55, 55; 8.2, 7.5 |
| Rounds of up to 4 ms | 23; 52; 14 | | 15; 74; 7.6 |
| Production's threads wake for each event | 23; 81; 13 | | 16; 82; 7.8 |
| 4 ms between fetch responses | 21; 50; 12 | 23; 54; 13 | 16; 51; 7.5 |
| Production, replication and links at nice -15 | 21; 66; 12 | 23; 56; 14 | |
| One production thread | Fell behind, as a server lost 3.7 cores | 22; 49; 12 | |
| Data in tmpfs | 20, 23; 49, 117; 11, 13 | | |
| Data in tmpfs, and CUBIC | 23; 63; 14 | | |

So neither the disk nor any interval of the server sets p99 here. Only [broker aliases](../decisions/broker-aliases.md#on-while-a-node-has-headroom) moved it.

## CPU time

`forklog bench node-load --nodes 6` in tmpfs, on a busy Xeon with CPU priority, took 105 to 133 µs a record. **Nothing was changed, and the goal of 60 µs is missed.**

| Share of the profile, % | Kernel | forklog and libraries |
| --- | --- | --- |
| Production | 22 | 38 |
| Replication | 1 | 15 |
| Links and the WAL | 8 | 6 |
| Background | 2 | 5 |

The kernel alone takes about 40 µs. After `memmove` with 5%, no function has over 1.6%. Pushing batches to fetch sessions takes about 3% on both threads, and a session gets about 1.5 batches
of an entry. So one push for each entry would save about 1%, and was not built. Nor were several Raft hosts: that thread is half idle on machines.

| Variant; two alternating runs of 3 s | µs a record | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Defaults | 105, 112 | 3.9, 3.5 | 13, 10 |
| Production polls every 1 ms | 105, 109 | 4.5, 4.1 | 14, 12 |
| Every 2 ms | 99, 104 | 5.3, 5.2 | 16, 13 |
| Two production threads, as on 6 to 23 cores | 83, 88 | 4.6, 4.8 | 10, 12 |
| Three nodes: defaults | 103, 92 | 4.1, 3.5 | 9.3, 9.3 |
| Three nodes: each busy thread pinned to a core | 93, 100 | 3.8, 3.9 | 12, 10 |
| Three nodes: huge pages for the heap | 81, 97 | 3.7, 4.0 | 8.1, 9.9 |

Two threads also coalesce fetch responses, and leave the WAL on the replication thread. They give up the headroom for 75,000 records a second.

## Twelve machines

**Question.** What are the figures of release 0.4 with these defaults, beside release 0.3 and the relay, and with agents?

**Method.** `twelve.ini` unchanged, with phases of 20 s, on the 32 of 86 machines that lost the least CPU time in a ranking. The build is `f0db3fc2` without LTO, whose later fixes concern only
transactional producers and small nodes. The runs alternated, in three rounds within 17 minutes. [Performance](../../docs/performance.md#twelve-machines) has p99 and the tasks.

**The machines were worse than in the [earlier runs](twelve-machines.md),** and got worse with each round. In every run a server lost 1.1 to 4.0 of its 6 cores, and a generator 1.5 to 3.7.
So these runs compare the releases with each other, and not with the earlier figures. No check of forklog failed, and no send. The relay's third run lacked 2.4% of its deliveries when it stopped.

| Run | p50, ms | p99 of acknowledgements, ms | Round trip of the median server: p50; p99, ms |
| --- | --- | --- | --- |
| Built-in | 21, 21, 34 | 110, 84, 687 | 4.0 to 5.9; 16 to 68 |
| Release 0.3 | 35, 41, 68 | 497, 749, 1,620 | 6.7 to 9.3; 65 to 110 |
| The relay | 20, 25, 26 | | 6.4 to 8.1; 21 to 63 |
| TLS | 23, 30, 49 | 61, 1,395, 2,271 | 4.1 to 7.0; 14 to 63 |
| Java | 28, 24, 43 | 138, 354, 1,389 | 4.1 to 8.3; 27 to 53 |
| Release 0.3, one run | 52 | 3,142 | 8.7; 118 |
| librdkafka at 10 MB/s | 15, 17, 23 | 147, 122, 139 | 4.0 to 5.6; 22 to 27 |
| Release 0.3 | 30, 36, 53 | 458, 1,319, 541 | 6.9 to 7.5; 26 to 65 |
| librdkafka at 25 MB/s, 160 producers | 52, 61, 78 | 564, 654, 1,039 | 9.6 to 11; 33 to 42 |

Java's deliveries at 25 MB/s were 2.4 to 6.8 s late while its acknowledgements were not. So some consumers still fall behind, as with consecutive blocks above; that was not traced.
With agents, librdkafka's replay reached 391 to 433 of 450 MB/s, and 0, 3 and 1 of 125 tasks were refused. The others that were not done had not ended 5 s after the phase.
