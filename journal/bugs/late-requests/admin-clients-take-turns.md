# Two admin clients that change one topic in turn are refused

**Found by** the independent test of the fixes for late requests. Release 0.2 has it too: `admin_clients_take_turns` got 3 refusals in 8 changes on `5e3eb1c`.

**Cause.** The [guard](../../decisions/late-requests.md) refuses a change if another connection has made one since this connection's last response, and librdkafka does not repeat it.

**Why it stays.** In both of these runs, client A gets a response at 0 s, client B sets `retention.ms` at 3 s, and A's request to lower it arrives at 4 s:

1. A sent it at 4 s, and waits.
2. A sent it at 0.1 s with a timeout of 1 s. The link delayed it, and B raised the retention after A had reported the timeout.

The node receives the same bytes at the same times. The request has no send time, deadline or expected value, and librdkafka keeps its connection after that timeout
(`test_deletion_that_timed_out_spares_the_recreated_topic` uses it afterwards). Executing it in the second run undoes B's change and deletes acknowledged records.
So both get the retriable error, whose message says to send the request again.

| Alternative, not built | Defect |
| --- | --- |
| Execute it unless the connection has closed | It executes the second run. |
| Execute it if the last response is recent | Clients that take turns after minutes are still refused, and a short timeout is unprotected. |
| Close idle connections when another makes a change | A node cannot tell an idle admin client from an idle producer, and any request that crosses the close fails, also one for another topic. |

DescribeConfigs on the same connection just before the change avoids the refusal, unless [the name was reused](../reused-names/active-admin-refused-after-reuse.md).
