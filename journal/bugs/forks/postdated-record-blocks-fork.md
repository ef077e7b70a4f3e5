# One postdated record cost an `acks=0` producer 10 s of a recreated fork

**Found by** the independent test of the [fix for a sender whose clock is ahead](../late-requests/late-append-after-one-second.md).

**Symptom.** librdkafka wrote a topic and a fork with `acks=0`, and one record was postdated by an hour. After the fork was created again, with no fault or delay,
its records were dropped for 10 s. The node then ended the connection, which can also lose the topic's records.

**Cause.** That fix took the most by which any timestamp had been ahead of its arrival for the lead of the sender's clock, so all live records counted as an hour old.

**Fix.** The estimate is removed. The bug that it covered needs a delayed link and a wrong clock, and loses nothing, so it was the lesser one. It is open again as `late_append_without_acks`.

| Other estimate, not built | Defect |
| --- | --- |
| The smallest lead | Delayed records lower it, so they pass. |
| The lead of the first or the latest records | It has the same bug when those are the postdated ones. |

**Test.** `test_late_append_without_acks_to_a_fork_keeps_the_connection_of_a_topic[postdated]`. It replaces that test's case with a clock 30 s ahead, which is now the known bug's script.
