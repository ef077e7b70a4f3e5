# Two tests rejected a correct answer

**Found by** CI, once each.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_shards_of_release_0_3_split_under_load` | Its final read, just after three splits, got `NOT_LEADER_FOR_PARTITION`. That error is retriable, but librdkafka's query of watermarks reports it. Which leader had moved was not traced. | The harness repeats the query after that error alone, as its kafka-python reader does. The check of the records is unchanged. |
| `test_until_end_times_out_while_a_transaction_has_offsets` | To show that the command had left its group, it required the group to be absent. The coordinator still described it as `Empty`. | It accepts both states without members. |
