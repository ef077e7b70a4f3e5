# A recreated fork cost a topic the records of an `acks=0` producer

**Found by** the independent test of the [fix for late requests](../late-requests/late-requests-still-run.md).

**Symptom.** kafka-python wrote a topic and a fork with `acks=0`. Nine recreations of the fork lost 3 to 10 records of the topic.

**Cause.** That fix ended the connection after a late append, also a fork's, and kafka-python drops what it has queued on a
connection that ends.

**Fix.** A connection that a topic uses stays open. The fork's appends are dropped for 1 s after the first refusal, which covers
the requests that were delayed together, and are accepted afterwards.

**Tests.** `pytest::test_late_append_without_acks_to_a_fork_keeps_the_connection_of_a_topic`.

**Cost.** On such a connection, a late append still reaches the newer fork if it arrives over 1 s after the first one. A live
sender loses that second of the fork's records.

**Current tests.** Since `c6610158`, a late append [ends any connection](../../decisions/request-order.md), so the test of one that stays open is gone. `test_late_append_without_acks_does_not_reach_a_newer_fork` covers the present rule.
