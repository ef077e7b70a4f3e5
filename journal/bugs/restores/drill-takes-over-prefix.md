# A drill took the prefix while the first node could not write

**Found by** the independent test of earlier leads. Node 1's mount was read-only, and the status was healthy. A drill on a volume
snapshot wrote the next claim and swept the original's objects: 0 of 12,000 records were readable.

**Cause.** Only the live node with the lowest ID renewed the claim, whether or not it could write.

**Fix.** Any node renews once the stored claim is overdue, each 2 s later than the one before it. Also, the original
[claims before its first upload](snapshot-copy-sweeps-original.md). If no node can write, nothing is uploaded either, and the status says so.

**Test.** `the_claim_is_renewed_while_the_first_node_cannot_write`.

**Cost.** A node that cannot write commits up to a few unused claims in each interval.
