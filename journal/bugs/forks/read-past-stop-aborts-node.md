# A read past a fork's stop aborted a lagging replica

**Found by** simulator seed 810059 with `--object-store`, on `b572a35`. It was not shown on real processes.

**Symptom.** The node panicked in `ReadPlan::new` with "a location has a batch", just after disk pressure had stopped the continuous forks.

**Cause.** The read's offset was past the stop. A replica that lacks the fork's own records there maps it to the topic, where the stop leaves an empty span. `locate_batches` returned that span without a batch.

**Fix.** An empty span is `Unavailable`, the retriable error of a replica that is behind. The seed passes with only that change.

**Test.** `lagging_replica_locates_no_batch_past_the_stop_of_a_fork`.

**Cost.** One comparison for each located span.
