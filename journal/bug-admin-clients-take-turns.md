# Admin clients that take turns get NOT_CONTROLLER

**Found by** the independent check of all features. **Not fixed.**

**Symptom.** Two long-lived librdkafka admin clients that alternately change one config, or delete one recreated name, are refused for most changes.

**Cause.** The catalog refuses a request if another connection has changed its target since its own connection's last response.

**Why it stays.** In both of these histories, client A gets a response at 0 s, client B creates the topic again at 3 s, and A's deletion arrives at 4 s:

1. A sent it at 4 s, and means the new topic.
2. A sent it at 0.1 s, and timed out at 2 s. Running it destroys the new topic's acknowledged records.

The node receives the same bytes at the same times, so accepting the first accepts the second. Looking for a closed connection, as the group coordinator does, cannot replace the refusal:
librdkafka keeps its connection after the timeout (`pytest::test_deletion_that_timed_out_spares_the_recreated_topic`). It reports the refusal instead of repeating the request, so the application must repeat it.
