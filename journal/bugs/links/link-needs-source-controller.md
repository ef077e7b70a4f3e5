# A link stalled at an aborted transaction while its source had no controller

**Found by** a model-written tester: `link_needs_source_controller`. A regression of the [check of tombstones](missed-tombstones.md).

**Symptom.** The source's shard served production, but the copy got no record after an aborted transaction, and showed no lag.

**Cause.** A forklog source serves an abort as a hole. The copier then asked for the topic's configs and partitions, and both requests needed the controller.

**Fix.** `DescribePartitions` needs only the shards. The process remembers that its source is forklog, and reads the configs only for a hole below the compaction horizon.

**What remains.** A hole still waits for the controller if it is below the horizon, or if the source is release 0.4. A restarted process [no longer needs it](source-fault-invents-transactions.md).

**Tests.** `test_aborted_transaction_is_copied_without_the_controller_of_the_source`. Its case for release 0.4 is an expected failure.

**Cost.** None.
