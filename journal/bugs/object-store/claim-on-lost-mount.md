# `claim-objects` on a node without its mount deleted all intact objects

**Found by** the independent test of the object store. The controller's leader had lost the mount of a `file://` store. The documented
`claim-objects` wrote a valid `owner` below the mount point. The node then replaced every object with a file that only it could see:
0 of 12,000 records were readable. A review added that a mount lost during a claim's renewal does the same without an operator.

**Cause.** One node's view decided both that `owner` was deleted and that an object was lost.

**Fix.**

- A node that misses `owner` passes the claim to a node that finds it.
- After each write of a claim, the writer asks its peers. If they miss it and none finds it, the writer stops using the store, and `claim-objects` fails.
  So does a node that reads a lower generation than before, until a majority finds a new claim.
- An object is replaced only if a second node misses the old one, and a second node finds the new one.

**Tests.** `a_claim_writes_nothing_below_a_lost_mount`, `a_replica_with_a_valid_owner_object_below_a_lost_mount_replaces_no_object`.

**Cost.** Protocol 5. Nothing is replaced while only one node reaches the store, so its disk keeps those copies. Each renewal costs every node a GET. Not measured.
