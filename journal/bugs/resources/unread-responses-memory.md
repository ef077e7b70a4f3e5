# Unread responses of recent records had no bound

**Found by** the audit of 0.4.0, as a part of [the memory without a budget](memory-without-budget.md).

**Symptom.** 40 consumers that each fetched 15 MB of recent records and did not read them took a node of 256 MiB to 504 MiB.

**Cause.** Such a response shares its batches with the write cache, so it reserved nothing. It kept them after the cache had evicted them.

**Fix.** A node counts each production response of over 128 KiB that has no reservation, from its first write to its last. A production fetch gets at most a quarter of the capacity that this sum leaves,
and at least 128 KiB or one batch. The capacity is 35% of the limit, or 10% while the write cache has shrunk to half. No connection is closed, and no fetch waits.

**Tests.** `test_unread_responses_of_recent_records_have_a_bound` (199 MiB), and `test_slow_readers_get_their_responses_within_the_memory_bound` (196 and 212 MiB). With the first attempt below, the latter had
27 incomplete responses of 40 with default send buffers, and a peak of 526 MiB with small ones.

**Cost.** While slow or stalled consumers hold that capacity, all production consumers of the node get responses of 128 KiB or one batch, and so need more round trips.
A model-written tester measured it with a limit of 256 MiB, send buffers of 128 KiB and 10 ms added to each request, in one run each on a loaded host. About 20 stalled consumers brought every response down to 0.2 MB
for as long as they stayed connected, although they all shared the same 12 MB of batches. A healthy librdkafka consumer then read 20 MB/s (release 0.4: 129), and kafka-python 15 MB/s (144).
With default send buffers the responses stayed at 3.6 MB, and the rates were 122 and 80 MB/s.
Responses that share their batches each count in full. Each further slow consumer can still hold one such small response, as a part of its connection's memory.

The same tester found two ways around the count: [a batch from a segment](partly-reserved-response-not-counted.md), which is fixed, and [batches of wide requests](unsent-batches-keep-entries.md), which is open.

## Failed attempts

**Closing stalled connections.** A response took a reservation from a budget of 10% once its client had read under 128 KiB in 2 s. Without room and under memory pressure, its connection was closed.
A model-written tester found two bugs in that:

| Script | Symptom | Cause | With the fix |
| --- | --- | --- | --- |
| `slow_link_never_gets_records`, a regression | Five stock clients on a link of 50 KB/s got no record in 60 s. | Each retry got a response of the same size, and was closed again, while the budget's stalled holders stayed. | All have the record after 13 s, as before that attempt. |
| `slow_readers_exceed_memory`, also in 0.4.0 | 40 consumers that read 200 KB/s took a node of 256 MiB to 516 MiB. | A response with progress reserved nothing. | 185 and 220 MiB, with small and default send buffers. |

With default send buffers, that attempt also closed 20 of 40 consumers that read 400 KB/s. A lower threshold would not be safe either: a full send buffer or receive window hides a slow reader's progress.

**Shrinking only under memory pressure.** The first test reached 345 MiB. The likely cause is that unflushed entries keep the write cache above half, so that the node reports no pressure. Hence the capacity of 35%.
