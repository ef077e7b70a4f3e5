# Stricter rules for late requests refuse admin clients without a fault

**Found by** the audit of 0.4.0, which showed that three limits are bugs: `late_deletion_erases_commit`, `test_request_after_a_response_counts_as_recent`, and
`admin_clients_take_turns` with `active_admin_refused_after_reuse`. **They are still open.**

**Cause.** A Kafka request has no send time, and most admin clients do not repeat a refused one.

**Attempts.** A prototype had three changes:

1. Every DeleteGroups, OffsetDelete and commit without membership is refused once after a commit that can be later. `late_deletion_erases_commit` then passed.
2. A config change is as old as its connection, and not as its last response. The same for appends and commits was not built.
3. A node closes its idle connections that have no data traffic, at each LeaveGroup and at each broadcast of a catalog index.

Five admin clients ran at once on their defaults, against three nodes without a fault; one run of each build. A cell has the failed calls without a change, with 1 and 2, and with all three.

| Calls | librdkafka | Java | kafka-python | aiokafka | kafkajs |
| --- | --- | --- | --- | --- | --- |
| 6 deletions of a group whose member has committed and closed | 0, 6, 0 | 0, 0, 0 | 0, 6, 1 | No such call | 0, 1, 1 |
| 6 resets of such a group | 0, 6, 0 | 0, 0, 0 | 0, 6, 0 | No such call | Not run |
| 6 such deletions, each after a description | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | No such call | 0, 0, 0 |
| 12 config changes by one client | 0, 0, 0 | 0, 0, 0 | 2, 2, 0 | 5, 5, 4 | 0, 0, 0 |
| 12 by two clients in turn | 5, 5, 0 | 0, 0, 0 | 0, 6, 0 | 7, 6, 7 | 0, 0, 0 |
| The same, each after DescribeConfigs | 0, 6, 0 | 0, 0, 0 | 0, 6, 0 | 5, 6, 8 | 0, 0, 0 |

**Why none was kept.** Changes 1 and 2 alone fail every ordinary deletion or reset by librdkafka and kafka-python. Change 3 removes most of those refusals, but a request can cross the close:
both failed deletions in its column were closed connections. Any request can, also one that has nothing to do with the change. It also closes the bootstrap connections of consumers
and producers, and does nothing after an expired session or a commit without membership. Why it did not help aiokafka was not traced.

**What to try next.** Close only a connection that has sent an administration request, and only for a group or topic whose change would refuse it. That needs the name in the broadcast.

**Cost.** None, since nothing changed.
