# Tests that were relaxed or removed, or lack cases (open)

**Found by** the audit of 0.4.0, by reading the history. One more removal was intended: `c6610158` withdrew the promise that no append or creation runs after its retry's refusal.

| Gap | Fix to try |
| --- | --- |
| CI runs neither the transaction workload nor [all workloads together](missing-combinations.md) | Work around librdkafka's stalls in the clients |
| The test of name reuse on new connections accepts 3 refusals after 250 ms (`cebefc80`, `adb51fef`) | Date the backlog without a timer |
| No test on real processes shows old nodes that acknowledge records after a restore (`c9a8deef`) | Add a script |
| Three disk scripts became simulator scenarios, so no real volume fills in those cases (`aed4e095`) | Restore them |
| The tests of promotion jobs and of DeleteRecords on older connections went with their mechanisms (`a78d5822`, `ee510d40`) | Restore them with the fixes |
| A `race` script passes whether or not its bug shows | Make the triggers deterministic |
| The fault matrix excuses the duplicates of kafkajs's concurrent sends, and always names partitions | Add those cases |
| 2,214 of 5,000 seeds are recorded, without the slowest. Random seeds move no `ctime` | Run them to the end |
| Production first, quotas, Amazon S3 and links from Kafka were never checked independently | Check them |
