# A shard that had lost its state swept its whole history

**Found by** an independent check, and shown by the test of known issues. All three replicas of a shard restarted on empty disks. Its
sweep knew no object, and deleted all of them while the status was healthy. A backup could no longer have restored the records.

**Cause.** The sweep took every unknown object below its fence for an abandoned upload.

**Fix.** A shard records its first epoch. An older object cannot be its own upload, so the sweep keeps it, and the status reports it.
`claim-objects` gives such objects up: the upper half of its claim's generation is its time, which every renewal keeps.
Listing the directory before the first fence needs no format change, but was rejected: the shard could upload nothing until the claim.

**Test.** `an_object_that_is_older_than_its_shard_stays_until_a_claim`.

**Cost.** A command and a checkpoint key, in protocol 5.
