# One wrong response for a manifest deleted live objects

**Found by** the independent test of the object store. The store answered one GET of a manifest with the bytes of another. The
manifest's three objects were deleted after the grace period, and 0 of 2,600 acknowledged records were readable.

**Cause.** The sweep checked only the envelope's checksum, although readers also compare a manifest with the shard's summary.
Nothing took an object out of the deletion queue.

**Fix.**

- The sweep compares each manifest with the summary that has its object ID, and queues nothing after a mismatch.
- A manifest whose fold was refused has the same summary, and can list a replaced object. So a sweep that would queue anything reads
  the manifests a second time. Naming the object inside the manifest would not cover those that are already stored.
- A sweep takes each object that a manifest lists out of the queue, which undoes a wrong entry of release 0.2.

**Test.** `a_sweep_deletes_nothing_while_a_manifest_has_the_content_of_another`. No test covers the last two points.

**Cost.** Up to twice the sweeps' GET requests, and one call on the replication thread for each. Not measured.
