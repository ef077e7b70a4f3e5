# A pass removed records after the change to `cleanup.policy=delete` was answered

**Found by** a model-written tester (`pass_ignores_answered_config_change.py`).

**Symptom.** After the answer, a fetch returned all 20 records of a key. One second later 19 were gone.

**Cause.** The pass confirmed the configs, and its last entry then waited for admission without a bound. Nothing ordered that entry against `AlterTopic`.

**Fix.** After `AlterTopic`, the node sends `AbortPasses` to the topic's shards. Each leader lists the pending bases in a confirmed read, and commits `AbortPass`
for them. A pass confirms the configs after its `StartBase` has committed, so it either sees the new configs, or has a base that this read finds.
A retry cannot tell whether its first attempt got that far, so every request that names one of these configs does it. The leader spares a pass that runs with the same
configs, or a client that sets them periodically would starve it.

`DeleteBase` was rejected as the abort: if it is delayed past two passes, it deletes a retired base that forks pin.

**Tests.** `tests/compaction/test_config_changes.py`.

**Cost.** Protocol version 7. Such a change, and every AlterConfigs that is not incremental, takes one request to each shard of the topic, and times out while one is unavailable. Not measured.
