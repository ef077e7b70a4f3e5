# The handlers against Kafka's protocol

A model read the handlers of every advertised API, the Fetch encoder and both group coordinators. It looked up the cases
below in Kafka 3.8.0, librdkafka at `a0b50d36e` and `kafka-protocol` 0.19. The group coordinators were not compared with
Kafka's line by line. [Sequence gaps](../decisions/sequence-gaps.md) have their own entry.

## Encoding

`kafka-protocol` refuses to encode a field that the version lacks, unless the schema makes it ignorable. No handler sets such a field.

A program outside the repository built requests from Kafka's own schemas, and parsed the responses with Kafka's classes. It sent
each version that both sides have, for an existing and a missing topic. All 326 responses parsed with no byte left over, and had
the expected error codes. For Heartbeat, SyncGroup, LeaveGroup, OffsetDelete and SASL, they were all errors.

## Fixed

Each test failed before its fix.

| Mismatch | Effect | Test |
| --- | --- | --- |
| ListOffsets returned the current leader epoch, not the record's. It now returns -1. | librdkafka compares positions by epoch first. After committing the result of a timestamp lookup, it committed nothing more. | `test_commits_continue_after_reset_to_timestamp` |
| CreateTopics dropped a config whose value is null. | A null `fork.parent` created a production topic. | `test_ambiguous_creations_are_refused` |
| CreateTopics accepted a name twice. | A race chose the configs. | The same |
| Setting a config to null restored its default. | Unlimited retention became limited. | `test_null_value_does_not_reset_retention` |
| DeleteTopics ignored the name beside an ID. | It deleted a topic of another name. | `test_deletion_by_name_and_id_is_refused` |
| Group offsets treated a topic without a grant as missing. | OffsetFetch said that nothing was committed. | `test_offsets_of_topic_without_grant_get_an_error` |
| DescribeConfigs answered for any broker ID. | Another node's values | `test_node_describes_only_its_own_configs` |
| Group descriptions had no authorized operations. | | `test_group_has_authorized_operations` |

Without a controller, a config change now gets `NOT_CONTROLLER`, like the other administration requests. That has no test.

## Kept

| Difference | Reason |
| --- | --- |
| `current_leader_epoch` is ignored. | A lease or a quorum confirms each answer, and no committed record is truncated. |
| OffsetFetch ignores the member epoch. | It only reads. OffsetCommit checks the epoch. |
| Other administration requests accept repeated names and config keys. | They are applied in order, or have the same effect. |
| CreateTopics returns no configs, and DescribeConfigs no types or synonyms. | DescribeConfigs has the values. A fork's offsets can cost disk reads. |
| A Produce request below version 7 may use zstd, and the oldest versions can get `KAFKA_STORAGE_ERROR`. | No tested client is affected. |

## The Java client over TLS

The client 3.8.0 was compiled from source, without its OAuth and telemetry dependencies, and ran with `enable.metrics.push=false`. With each of the three SASL
mechanisms, over TLS 1.2 and 1.3, it created a fork, produced to it, replaced it, produced again with the same producer, and read
it in a group. A wrong password gave `SaslAuthenticationException`.
