# A split's freeze can stop production for long (open)

**Found by** model-written testers. No fix was built.

| Script | Symptom | Cause | Fix to try |
| --- | --- | --- | --- |
| `split_needs_controller` | If the controller fails in a split's last step, the moving partitions take no request until it returns | Only the catalog's `FinishSplit` ends a freeze. A cancellation is unsafe once that request was sent | Make the child's import the decision, and gossip it |
| `fork_tails_prolong_split` | With 953,500 tails in the shard, the moving partitions take no append for 13 to 19 s | The whole checkpoint is read, sent and imported after the freeze | Import a first export before the freeze, and only the changed keys after it |
