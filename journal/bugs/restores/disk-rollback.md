# A shard continues after a rollback that nothing shows

**Found by** the test of the known bugs. Node 1 is down while nodes 2 and 3 acknowledge 20 records. The shard later continues without them, in two ways. Neither has a fix.

**One block snapshot.** Run A: nodes 2 and 3 lose power at time T, and nodes 1 and 2 return. Run B: node 2's volume is copied at T, the records follow, the volume is rolled back, and nodes 1 and 2 return.
Node 1 was down throughout, and every block of node 2 is equal, inodes and times included. All that differs is on node 3, which is down. So the two nodes act alike in both runs.
In run A they must serve: a shard is available with two replicas after a power loss. Waiting for all three after each crash would make one dead node an outage.

**Two file copies.** Run A: all nodes stop, the directories of nodes 2 and 3 are copied to new disks, and all start. Run B: after the same copies, nodes 2 and 3 take the records on the old disks, and
then start on the copies. All three disks are equal in both runs, and none has the records, so a refusal would save them only if the old disks still exist. It would stop run A, which has lost no data, until an operator forces a
recovery, and that revokes every share and branch credential. Run B has lost synced data on two replicas, which the guarantees exclude.

**What is detected.** Any peer that has seen a later position [starts a recovery](../../decisions/replica-recovery.md). When node 3 returns in the first case, it keeps its log, and the status names it.

**Test.** `disk_rollback_loses_records`, an expected failure in both modes.
