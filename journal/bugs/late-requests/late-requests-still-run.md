# Four kinds of late request still ran

**Found by** the design of [the guard](../../decisions/late-requests.md), and shown on real processes by the independent test of the known bugs.

| Request | Cause | Fix |
| --- | --- | --- |
| An `acks=0` append reached a recreated log. | It was exempt from the check, and its completion counted as a response. | It is checked, once for each log and connection. A refusal ends the connection, the only signal that such a client gets, [unless that would cost a topic records](../reused-names/recreated-fork-costs-topic-records.md). |
| A DeleteTopics behind a refused one deleted the recreated topic. | It arrived after the refusal was written, and so looked like the retry. | The refusal is written after 1 s, and all that has arrived by then is as old as the first request. HTTP ends the connection instead. |
| An append was stored after its retry got `MESSAGE_TOO_LARGE` and the limit was raised again. | Refusals of appends were not recorded. | A node remembers its last 16,384, for agents and for the rest. An attempt on a connection that has had no response since gets a retriable error. |
| A promotion without `expected_record_count` took a record that followed its sending. | The records are chosen when it runs. | If the connection's last response is over 1 s old, the leaders refuse it as retriable when the fork has received records since. |

**Failed attempt.** Closing the Kafka connection after the refusal is exact, and was built first. kafka-python 3.0 repeats DeleteTopics on the same connection and then raised `KafkaConnectionError`,
so an idle administrator could no longer delete a recreated topic. Refusing until the connection has asked for metadata was not built: a client can ask another node, and librdkafka's caller repeats without asking.

Refusing every old promotion, without the leaders' check, was also rejected: a model that takes seconds to repeat an MCP call would never succeed.

**What remained.** [A refusal now ends the connection](deletion-after-its-refusal.md), and [evicted history refuses](request-older-than-history.md).

- A pipelined request that arrives after the response to its predecessor. The node sees the same bytes at the same times as from a client that waited for that response.
  Refusing it refuses kafka-python's retry too, and only a new connection tells the two apart.
- An append whose retry was refused by another node, or before this node restarted. Recording the refusal in the shard would cover it, at the price of a Raft entry for each refusal; not built.
- A request that follows 65,536 later operations, whose traces the catalog has evicted.

**Tests.** In `tests/consistency/test_late_requests.py`: `test_late_append_without_acks_does_not_reach_a_newer_fork`, `test_deletion_behind_a_refused_one_spares_the_recreated_topic`,
`test_append_does_not_follow_the_final_refusal_of_its_retry`, `test_old_promotion_takes_no_record_that_may_have_followed_it`.

**Cost.** A producer with `acks=0` loses what it sends to a recreated name until it has reconnected. A waiting sender of a refused administration request waits 1 s.
A promotion on an idle connection can need a second attempt, and its check needs protocol version 5. Speed was not measured.

**Current tests.** `c6610158` [changed these rules](../../decisions/request-order.md), and removed the last three of those tests. Deletions have `test_deletion_that_arrives_after_a_refusal_spares_the_recreated_topic`,
and promotions `test_delayed_promotion_takes_no_later_record`. The order of an append and its retry's refusal is no longer kept, and has none.
