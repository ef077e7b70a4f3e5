# One node's load at full scale

At 1.5 GB/s, each of 60 nodes leads 25,000 one-record batches a second, with 160 producer connections and 132 fetch
sessions. No profile had that shape. In release 0.3, `freight` cost 360-390 µs a record and the real shape 80-120, since
`freight` scales the rate but not the counts. With flags for the real shape, the generator took 5 to 9 of 16 cores.

## Decisions

| Problem | Options |
| --- | --- |
| Generator | The built-in client with 160 producers: 5-9 cores. A throwaway C client that timed one node: 1.5. **Chosen:** threads that poll every 0.2 ms and check every byte: 2.7-3.1 cores for 75,000 appends and 150,000 deliveries a second, against 9 for the nodes. It is not profiled, and other poll intervals are not measured. |
| Raft peers | Three nodes give two peers. Sending each shard's messages separately needs a change in the server, and receives still coalesced. Sixty loaded nodes do not fit one host. **Chosen:** 60 processes, and load only on one node's partitions, which follows any change of placement. |
| Records | Random text compresses 2.8x. Generating and parsing JSON for each record: not measured. **Chosen:** a unique header and prepared bodies. The first fields compressed too well: 115 B a record in zstd batches of 128, where 162 was the aim. They got another random ID and more readings. |
| Java | A separate program would repeat the layout, the bodies and the CPU sampling. **Chosen:** it reads its plan from standard input. |
| Threads of `dev` and `bench` | First, nodes divided three times the cores. That gave `freight` 2 production and 8 fork threads a node, and 7.05-7.49 cores without agents instead of 6.27-6.52. **Chosen:** up to three nodes are sized for the whole machine, and more divide it. |

## First figures

A virtual machine with 32 AMD EPYC cores and one disk, four production threads, and phases of 8 s. The hypervisor took CPU time in most runs, and p99 follows it.
The command is `forklog bench node-load --phase-s 8`, with a warm-up of 2-3 s, or 20 s for Java. No check failed.

| Variant | Stolen cores | p50; p99, ms | µs a record | Production, µs | Replication, µs (thread) | Generator, cores |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 0.0 | 3.1; 9.6 | 165 | 113 | 39 (97%) | 3.1 |
| | 2.8 | 8.7; 241 | 149 | 97 | 36 (91%) | 2.9 |
| | 5.1 | 19; 331 | 133 | 81 | 35 (87%) | 2.7 |
| `production_threads=2` | 1.6 | 15; 37 | 131 | 76 | 38 (96%) | 3.1 |
| `--nodes 60`: 23 peers | 0.0 | 13; 63 | 133 | 83 | 37 (92%) | 3.0 |
| | 0.3 | 16; 45 | 131 | 81 | 36 (91%) | 3.1 |
| | 14.0 | Falls behind by 9 s | | | | |
| Java: 1.01-1.02 records a batch | 0.1 | 21; 56 | 117 | 77 | 28 (70%) | 17.3 |
| | 3.4 | 39; 115 | 103 | 64 | 25 (64%) | 16.2 |
| 50,000 a second | 2.6 | Falls behind by 5 s | | | | |
| 75,000 a second | 3.9 | Falls behind by 15 s | | | | |

With 60 nodes the other nodes took 15.5 cores, and the generator's scheduling delay had a p99 of 12-24 ms, against 1.1 in the first row. So those latencies include the host's queueing.

## The relay

On twelve machines of 6 cores at 25 MB/s a node, p99 was 53-57 ms with release 0.3, and 61-82 with the relay. With two fixed followers, a tick of 1 ms and 5 ms between a
consumer's responses, the relay gave 47, 29 and 29 ms. That was before it checked each record's order. Each option alone, and librdkafka's request pattern, are not measured.
