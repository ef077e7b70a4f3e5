# aiokafka commits without an expired batch if the cut-off leader keeps its term (open)

**Found by** a model-written tester of [the check of its commits](aiokafka-commits-without-expired-batch.md): `aiokafka_commits_without_batch_of_cut_off_leader`. Release 0.4 has it too.

**Symptom.** On five nodes, a network partition separates the three replicas of a shard from the client and from the controller's majority. A transaction's second batch expires, which only its future reports.
After the partition ends, the commit succeeds with the first record alone.

**Cause.** `may_lack_expired_batch` takes an unchanged term to mean that Metadata has always named a leader. But the leader -1 comes from the answering node's view of its peers, and needs no election.
By reading, a fork's last known partitions can have it too while the controller is unavailable.

**Fixes to try,** not built. The shard records the latest time at which the controller did not see its leader, and an old transaction that spans that time counts as having a new leader.
Or the node that sends -1 to aiokafka tells the controller.

**Test.** The script is an expected failure.
