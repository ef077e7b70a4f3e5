# The middle of a stored batch was stored again in a new epoch

**Found by** the review of the known limits, with raw requests. No stock client was shown to send it.

**Cause.** A log keeps the fingerprints of a batch's first and last record only.

**Fix.** For the first batch of an epoch, the leader reads those of the last 5 batches that are long enough to contain it, and whose response
the client may have missed. If one contains it, the entry carries that batch's first fingerprint, so apply treats it like a resent leading part.
No format changed.

**Test.** `test_new_epoch_cannot_repeat_the_middle_of_a_stored_batch`.

**Cost.** That batch waits for the reads, and gets a retriable error if they fail; not measured.

## What remains

- A middle part is not recognized if its records were deleted, or if it arrives through a replay node, which has no producer state.
- After the refusal of a whole batch has been received, the same records are stored. The application has then sent them again, and nothing
  tells that from a library's second resend.
- New records that share a batch with a resent one are refused with it. librdkafka fails a whole batch for any record error. Storing only
  the new ones would acknowledge the resent record, which loses it if it was really produced twice, and one base offset cannot describe both parts.
