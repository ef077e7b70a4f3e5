# Earlier figures of the object store

This text was in the manual before release 0.4, and its goals are those of that time. [Performance](../../docs/performance.md) has the current figures.

## Measurements

Unless stated, on one host of 32 cores, with MinIO and 30 ms added to each request. Nothing was run against S3 itself.

```sh
PYTHONPATH=tests .venv/bin/python benchmarks/measure_object_store.py replay --size-mb 1000     # also: replacement
PYTHONPATH=tests .venv/bin/python benchmarks/measure_object_store.py uploads --duration-s 25 --store-directory /dev/shm
PYTHONPATH=tests .venv/bin/python benchmarks/measure_object_store.py soak --duration-s 1800
cargo run --release -p forklog-core --example measure_metadata -- uploaded 7 32
```

| Figure | Goal | Measured |
| --- | --- | --- |
| Replacing an idle node, with 100 MB and with 1 GB of history | 1.2x | 0.5 to 0.6 s for both; 0.8 and 3.6 s without a store |
| Seven days of a full-scale node's metadata, generated | 200 MB | 36 MB resident, snapshots of 7.4 MB, a restart of 0.17 s. The heap grows by 0.8 MB a day. |
| Delivery p99 at 75 MB/s, with uploads over without | 1.05x | 1.18x, 1.10x and 1.02x |
| One librdkafka reader on a cold replay node, over a warm one | 80% | 64%, 82% and 69%: 443 to 491 MB/s |
| One such production reader of evicted records | | 423 to 476 MB/s; 289 to 347 from the disk |
| Requests at 1.5 GB/s, computed from the mean object of 21 MB | 300 a second | 530, of which 70 are PUT |

On [separate machines](earlier-replay-nodes.md#cache-states) at 15 MB/s, six alternating pairs of runs gave a p99 with uploads over without of 1.01, 1.08, 1.52, 0.89, 1.01, 0.64,
and a p50 ratio of 0.95 to 1.06.

The soak ran once, for 30 minutes, as a development build on an overloaded host. It had three storage nodes and a replay node, 2,000 partitions, 30,000 forks,
1.5 MB/s and a minute of retention. A node was killed every 4 minutes, and erased every second time.

| From minute 8 | Measured |
| --- | --- |
| The three disks | 495 to 643 MB |
| Objects | 505 to 626 MB, and none 60 s after the last drop |
| Memory of the three nodes | 934 to 1,076 MB |
| Failed checks, of 6.4 million records; production errors | 0; 0 |
| Agents' tasks done | 97.5%, against a goal of 99% |
