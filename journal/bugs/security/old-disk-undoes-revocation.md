# A node on an old copy of its disk served a dropped user

**Found by** [the independent check of release 0.4](../../measurements/release-0.4-check.md). Release 0.3 has it too.

**Symptom.** Reads that were in flight during the node's start got status 200, in 14 of 14 restarts. Later ones got 401.

**Cause.** A revocation waits until every storage node has stored it, so those nodes authorized from their stored map without a lease. A copy undoes that.
A page with records is authorized again after its read, when the current map has usually arrived. An empty page is not.

**Fix.** With authentication, a storage node that starts with a stored map authorizes nothing until it has had one lease on it. The grantors are a majority of
the nodes or of one shard, which any request needs anyway, and the node takes their newest map. It does not depend on detecting the copy.
If all grantors have old copies, that is a restore.

**Tests.** `tests/security/test_old_disks.py`. Its first version read a topic with a record, and passed without the fix. Kafka requests pass the same check, and have no test of it.

**Cost.** One round to two nodes at each start.
