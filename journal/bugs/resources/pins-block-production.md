# Forks' pins can fill the disk, and production is refused (open)

**Found by** the audit of 0.4.0, and shown by a model-written tester: `pins_block_production`.

**Symptom.** On nodes of 400 MiB, one idle fork pins 100 MiB. A second topic then raises production's need to 300 MiB, and every append gets 503 until the fork is dropped.
The audit lists a second case: a follower whose reserve other programs have taken stays full after an outage of the store.

**Cause.** Space is forecast, and not held. The pin budget is checked only at a fork's creation, by a measured rate (`crates/shards/src/disk_budget.rs`), and the reserve is only a number (`disk_account.rs`).

**Fix to try.** No fork may be dropped to make room, since its appends were acknowledged. Refuse a new topic or a higher retention that fits only without the pins, and name the forks.
If ingest rises instead, name them in the status before the disk is full, and in the error. Hold the reserve as a preallocated file. None of this was built.
