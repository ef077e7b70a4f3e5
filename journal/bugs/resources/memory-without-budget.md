# Some memory has no budget, and one table has a fixed size (open)

**Found by** model-written stress tests, and listed by the audit of 0.4.0. No fix was built.

| Symptom | Cause | Fix to try |
| --- | --- | --- |
| `wide_fetches_exceed_memory`: services' wide fetches take several times `memory_limit_mb` | Only the connections of forks are charged for fetch state | Charge all fetch state, and make a new wide fetch wait for its budget |
| `wide_forks_exceed_memory`: written forks of 2,000 partitions pass a small node's limit by 14% | Every tail stays in memory, which is measured afterwards | Reserve a tail's bytes at its first append, and refuse that append without them |
| Beyond 4,096 transactional IDs in a shard, or 1,024 of agents, an idle producer is evicted and must be replaced | The table's size is a constant | Size it by memory |
