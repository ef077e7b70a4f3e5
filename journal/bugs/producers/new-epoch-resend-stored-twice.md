# The middle of a stored batch was stored again in a new epoch

**Found by** the review of the known limits, with raw requests. No stock client was shown to send it.

**Cause.** A log keeps the fingerprints of a batch's first and last record only.

**Fix.** For the first batch of an epoch, the leader reads those of the last 5 batches that are long enough to contain it, and whose response
the client may have missed. If one contains it, the entry carries that batch's first fingerprint, so apply treats it like a resent leading part.
No format changed.

A replay node has no producer state, and first compared nothing. From protocol 5 it asks the leader for those batches (`ListEarlierBatches`), and reads them through its mirror.

**Tests.** `test_new_epoch_cannot_repeat_the_middle_of_a_stored_batch`, also through replay nodes, and `test_new_epoch_cannot_repeat_the_middle_of_an_evicted_batch`.

**Cost.** That batch waits for the reads, and gets a retriable error if they fail. Through a replay node it takes one more round trip. Neither was measured.

## What remains

- A middle part is not recognized if its records were deleted, or [the store does not return them in time](../object-store/new-epoch-append-needs-store.md). The log then has only digests, which
  cannot show whether a record was inside a batch. Refusing each batch that could fit would refuse a backfill's new records in every epoch, so its producer would never go on.
  A fingerprint of every record would decide it, for 4 bytes a record in each entry and in the state of each producer's last 5 batches; that was not built.
- After the refusal of a whole batch has been received, the same records are stored. The application has then sent them again, and nothing
  tells that from a library's second resend.
- New records that share a batch with a resent one are refused with it. librdkafka fails a whole batch for any record error. Storing only
  the new ones would acknowledge the resent record, which loses it if it was really produced twice, and one base offset cannot describe both parts.
