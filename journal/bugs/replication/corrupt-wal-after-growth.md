# One flipped bit rolled a grown cluster back to its first node

**Found by** the independent test of the operator's tools. Soon after a one-node cluster grew, all nodes were killed, and a bit flipped in an early entry of node 1's WAL.
Node 1 started first and led alone. 84 of 164 acknowledged records were gone, and the status advised to erase the two intact copies.

**Cause.** The valid prefix of the WAL named one voter, so the recovery [needed no answer](../restores/restored-first-node-leads-alone.md), and ended before the replica got its assignment from the map.

**Fix.** A sole voter's recovery waits for the map. After corruption it [never ends by itself](two-replaced-disks-continue.md), unless the map names other voters.

**Test.** `scenarios::wal_that_corruption_cuts_back_to_one_voter_waits_for_the_later_voters`.

**Cost.** A group that really has one voter, in a cluster of several nodes, needs `cluster recover` after corruption.
