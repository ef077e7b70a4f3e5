# An idempotency key was accepted for another body

**Found by** a model-written tester, in release 0.4.0: `idempotency_key_accepts_other_body.py`.

**Symptom.** After an append of ten keys, a request with the same idempotency key and only the last record stored that record again. The reverse order did too.

**Cause.** An append to several partitions stores its key for each shard, and an append to one stores it for that partition. Neither looked at the other.

**Fix.** Each item carries the digest of its key in the other scope, and the shard refuses it if that has appended (protocol 7). An append that spans shards
first reserves the key in all of them, since one shard's refusal would not stop the others.

**First attempt.** That round only looked the key up. An append to one partition could then take the key before the second round, which left the refused request appended in the other shards.
Sixty overlapping pairs left 533 such records.

**Test.** `test_key_cannot_serve_one_partition_and_several`, `test_refused_one_of_two_overlapping_bodies_appends_nothing` and `reservation_refuses_the_other_scope_but_not_its_own_append`.

**Cost.** An append that spans shards takes one more round of commits, without records. Each item with a key has 29 more bytes. Not measured.
