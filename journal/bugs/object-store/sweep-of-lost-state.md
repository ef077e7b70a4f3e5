# A shard that had lost its state swept its whole history

**Found by** an independent check, and shown by the test of known issues. All three replicas of a shard restarted on empty disks. Its
sweep knew no object, and deleted all of them while the status was healthy. A backup could no longer have restored the records.

**Cause.** The sweep took every unknown object below its fence for an abandoned upload.

**Fix.** A shard records its first epoch. An older object cannot be its own upload, so the sweep keeps it, and the status reports it.
`claim-objects` gives such objects up: the upper half of its claim's generation is its time, which every renewal keeps.
Listing the directory before the first fence needs no format change, but was rejected: the shard could upload nothing until the claim.

The first version gave up every object from before the last claim. The independent test of this fix showed that this left a cluster
unprotected for all history from before any restore. A claim now counts only if it is newer than the shard's state. So a restored shard
that had no first epoch in its backup keeps the abandoned objects until a second claim.

**Tests.** `an_object_that_is_older_than_its_shard_stays_until_a_claim`, `a_claim_that_is_older_than_the_loss_of_a_shard_gives_up_none_of_its_objects`.

**Cost.** A command and a checkpoint key, in protocol 5.
