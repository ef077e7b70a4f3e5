# Overload closes connections, and stalled clients delay production

**Found by** the reviews of [admission](../../decisions/admission-path.md) and [overload](../../decisions/overload.md).

**Symptoms.** An agent's connection closed without an error once its request had waited 4 s for memory. A large production request
waited 2 s for each stalled client that preceded it in the queue: 15.5 s behind eight.

**Cause.** A request reserved its whole size as soon as its length had arrived, so 40 KB from a stalled client held up to 15 MB.

**Fix.** The first half of a request is read against a separate budget, in steps that double, and nothing waits for that budget. If it is full, the
request waits for its whole size as before, so incomplete requests cannot deadlock. The append behind eight stalled clients now takes under 0.1 s.
An agent's request waits in its socket without a timeout, as production's does.

**Test.** `test_stalled_requests_hold_no_memory_for_unsent_bytes`.

**What remains.** A client that stalls in the second half of its request, or while it waits for memory, still costs the waiters up to 2 s.
`test_request_that_stalls_in_its_second_half_delays_no_append` is an expected failure.

**Stalled readers.** Deliveries once stalled for about 2 s beside a backfill. A consumer that falls out of the write cache reserves memory for its response, and
its first read can ask for the whole budget. A backfill that does not read keeps its share for 2 s. Beside 4, 8 and 16 such readers, a fetch of 100 KB took 6.8, 15.4 and 30.2 s, against 0.02 s.
Responses of over 2 MiB now have their own budget (`test_stalled_backfill_does_not_delay_a_consumer_of_old_records`). The original run has no trace, so this cause is probable only.

**Not reproduced.**

- Endless scans that keep new forks refused. With 24 to 64 scanning agents on a replay node whose link carried 40 to 800 Mbit/s, forks were refused for 11 s at most. A node that lacks CPU time was not tried.
- A stall of a client with both roles in `bootstrap.servers`. The storage nodes do report a lower leader epoch than a replay node, but librdkafka 2.16 accepted it when it bootstrapped again. Java's client was not tried.

**Fix to try,** for what remains. Give each principal a share of production's budgets. It was not built: a service whose instances share a credential would get only that share under plain load,
and its stalled instance would still delay the others. Large fetch requests now have their own budget, so a stalled one delays no append.
