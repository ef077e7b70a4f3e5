# A claim keeps the abandoned objects of shards that a restored cluster adds again

**Found by** the independent test of the operator's tools. It is open.

**Symptom.** A cluster grew after its backup, and was restored. After `claim-objects`, the old objects of the added shards remained, and the status stayed `degraded`.

**Cause,** from reading the code. The erased node rejoins, so the shards exist again and `delete_unknown_shards` skips them. Their uploads start after the claim, so the sweep
takes the older objects for those of a lost state, and keeps them.

**Fix.** None was attempted.

**Test.** `tests/known_bugs/claim_keeps_regrown_shard_objects.py`.
