# During an upgrade from 0.1, a resend was stored twice

**Found by** the review of the known limits, and shown with librdkafka on a mixed cluster.

**Symptom.** After a delivery timeout, librdkafka resent three stored records in a new epoch, and all were stored again.

**Cause.** Below protocol version 4 a batch has no digest, and 0.2 had dropped 0.1's comparison with the stored batches.
The same held after the upgrade, for a producer whose latest batches were older than it.

**Fix.** For the first batch of an epoch, the leader reads each of the producer's last 5 batches that has no digest, and refuses
the batch with `INVALID_RECORD` if its first record is among them. It skips chunks whose records are all older.

**Test.** `test_batch_without_digest_is_compared_before_and_after_an_upgrade`.

**Cost.** One query of the shard for an epoch's first batch, and up to 5 reads; not measured. As in 0.1, deleted records are not compared.
