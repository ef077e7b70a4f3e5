# A restore counted a recovering replica towards a majority

**Found by** a model-written tester, also in release 0.4.0: `restore_counts_recovering_node`.

**Symptom.** A backup had a replaced disk that was still catching up, and the plan left out another node. `backup verify` and the plan succeeded, and the restored shards waited for a forced recovery.

**Cause.** `check_quorums` counted each manifest.

**Fix.** `backup create` reads from the WAL which of the node's voters are missing or recover from a loss, and lists them in the manifest. A group in which these and the omitted nodes are a majority is refused.
That is the condition under which its recovery stalls. A forced recovery can still serve such a backup, so `--accept-data-loss` accepts it.

**Test.** `replica_that_is_catching_up_does_not_count_towards_a_majority`.

**Cost.** Release 0.4 cannot read a manifest that lists such a group. The time of a backup was not measured.

**Backups by release 0.4.** Its manifests list none, so they still counted. A manifest of protocol version 7 now says that its list is complete. For any other, a plan or a check with `--without-nodes`
reads the WAL in the node's archive, through a read-only `Disk`, and is refused without that archive (`test_plan_without_a_node_reads_the_archives_of_release_0_4`).
