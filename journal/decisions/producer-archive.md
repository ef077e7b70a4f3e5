# Millions of short-lived producers

## Problem

A partition kept each producer's full state for a day. From 450,000 producer IDs, the nodes' memory counted as exhausted and every new
fork was refused, also after a restart. The state must shrink without letting a retry be stored twice.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Forget the least recently used | The retry of a forgotten producer's first batch looks like a new producer, and is stored again. |
| Also refuse unknown producers that are older than the newest forgotten one | Safe and bounded, but a long-lived service could never write to that partition for the first time. |
| Refuse them only if their timestamps are not above all forgotten ones | The first plan. It assumes that a retry keeps its timestamps, and kafkajs gives it new ones. |
| A Bloom filter of forgotten IDs | About 2 bytes each, but a forgotten producer that is still alive could never continue. |
| Pack idle producers into pages | Chosen. It refuses nobody. |

A page has 128 producers, with IDs and offsets as differences. A producer that returns is unpacked. A producer that has reused or rewound sequences
needs all its digests, and is not archived.

At first an archived batch had no digest, so the leader compared a retry with the stored batch, and refused it once retention had deleted that. It now keeps
the 8 bytes that cover its records, which decide as they do for any other producer. That takes a producer with one batch from about 10 bytes to 18.
Four bytes would have acknowledged other records once in 2^32 reuses of a sequence, and the whole digest takes 20.

A new producer's ID is usually above all archived ones, which one comparison shows. An old unknown ID costs one range check for each page.

## What the first run showed

- Producers were archived after 10 s. At 20,000 new ones a second, the table held 200,000, and each entry that archived 1,024 went over it five times on the
  replication thread. Archiving and its `memmove` took about 9% of the samples of all six nodes. The idle time is now 1 s, a busy pass repeats after 200 ms, and an entry ranks the table once.
- By reading: a producer that sends less often than the idle time was archived again after each batch, so the archive grew with its batches, and each lookup decoded
  ever more pages. One that has returned must now be idle for an hour.

## What remains

One million producers in 64 s got no refusal, before those two changes. No run of five million has finished, and p99 was not compared with `producer-churn-control` on a quiet host.

The archive still grows with the producers of one day. Forks' tails are not archived: their quotas and leases bound them.
