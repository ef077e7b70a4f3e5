# A replay node reported a repacked object as missing

**Found by** a model-written tester, by reading the code of repacking. A simulator scenario reproduced it.

**Symptom.** After the old object's grace period, a replay node logged that it was missing, and raised `object_damaged_reads_total`. The read still succeeded, through a replica.

**Cause.** A shard cache keeps the object with which it first listed a chunk. After a miss, the node asked only whether the chunk was deleted.

**Fix.** A chunk that now has another object is no damage either. That lookup already gave later reads the new object.

**Test.** `a_replay_node_reads_a_chunk_that_was_repacked_after_it_was_listed`.

**Cost.** None: the same requests are sent.
