# An old retry of a producer's first batch was stored twice

**Found by** the independent test of the core, with raw requests.

**Symptom.** A producer reconnected after its first batch. A retry of that batch 45 batches later was appended.

**Cause.** Other records at sequence 0 are accepted for sarama, by comparison with the epoch's first record. That record was saved only
if its batch was forgotten before its successors, but a batch of an earlier session outlives them.

**Fix.** The record is saved by the appends that follow it. That changes apply, so it is the new command `ProduceKeepingFirstRecord`.

**Test.** `first_batch_that_outlives_its_successors_is_not_stored_again`.

**Cost.** A command of protocol version 5. A first batch that was forgotten before that version stays unknown. Speed was not measured.
