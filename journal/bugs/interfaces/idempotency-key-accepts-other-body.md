# An idempotency key of several keys is accepted again for one of them

**Found by** a model-written tester, with `idempotency_key_accepts_other_body.py`. It is open.

**Symptom.** A second request with the same idempotency key and only one of the first's records stores that record again, instead of getting 422.
An unchanged retry is not affected.

**Cause.** An append of several keys stores its idempotency key for each shard, and an append of one key for its partition. Neither looks at the other.

**Options, none built.**

| Option | Assessment |
| --- | --- |
| Each append without a partition first fixes its mapping, as one of several keys does | It doubles the commits of every keyed append, and makes all of them need the shard of partition 0. |
| Both kinds use one digest in a shard | The fences of a retry are by partition, and release 0.4's stored keys would no longer match. |
| The shard also checks the other kind's digests | It needs a new field in both commands, and one digest for each partition of a wide append. This is the one to build. |
