# A drained node that restarted kept dropped records in its WAL

**Found by** a model-written tester, in a [recorded history](../../testing/combined-history.md#eight-histories-with-power-losses). Release 0.4.0 has it too.

**Symptom.** A node was drained, and restarted within 45% of `erasure_deadline_ms`. Its WAL then kept the records of topics that were dropped later, without a time limit.

**Cause.** The deletion of a replica scheduled the WAL's erasure only in memory. After a start, only a replica scheduled one, and this node had none.

**Fix.** Every host that starts with a non-empty WAL schedules an erasure. By reading, the other erasures already resume after a start: segments by the reconciliation of their
shard or the sweep for shards without a replica, blobs by tombstones and the search for orphans, and the replay cache by its periodic pass.

**Tests.** `drained_node_resumes_its_erasure_after_a_power_loss`, which also cuts the power while segments and blobs are being deleted. With the fix, the tester's script found no record 27 s after the drop, at a deadline of 30 s.

**Cost.** A host without replicas pads and zero-fills its WAL once after each start, as the others already did.
