# Hiding a handover from clients

## Problem

A transfer of leadership takes a few milliseconds, but cost stock clients up to 250 ms. The sources of librdkafka 2.16 and of Kafka's Java client show five causes.

| Cause | Change |
| --- | --- |
| The former leader held its refusal until the new leader's report arrived, which is rate-limited. | Its own replica tells it, at the new term's first commit. An earlier hint would be wrong for librdkafka, which waits 500 ms after a refused OffsetForLeaderEpoch. |
| Between the two leaders' reports, Metadata named no leader, and clients backed off. | It names the former leader for up to 500 ms, if that is alive. |
| The successor could be elected before the last entries had committed. Their appends got REQUEST_TIMED_OUT, which has no hint. | The election starts after the last proposal has its answer. |
| A consumer's long poll at the new leader blocked its validation and its next fetch. | A node shortens long polls for 1 s after a takeover. |
| librdkafka's producer backs off for 100 ms after any refusal. A hint also seems to cancel its metadata refresh: about one record of each partition that moved was late. | The former leader forwards the append, and sends the hint with the success. |

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| Long polls | End one when another request arrives | librdkafka starts the next fetch before its main thread has handled the validation. It also needs a read of the socket in each poll. Not built. |
| | End each once, at the takeover | The client learns of the move later, and has begun the next by then. Not built. |
| | **Chosen:** a poll lasts at most half the time since the takeover | About 15 further responses for each idle session. It also helps after a failure. |
| Forwarding | For all clients | Java ignores a hint in a success, so it would never move. It needs none: a hint cancels its backoff. |
| | Without idempotence | librdkafka then does not wait for its requests in flight, so a later batch could pass a forwarded one. |
| | One request of a connection at a time | It would divide the client's window of five by five. Not built. |
| | **Chosen:** in order for each connection and shard | It costs each such append a copy of its entry's references, and a channel. |

[An earlier entry](failover.md#a-handover) rejected forwarding, because "the client must still be refused once to move". That was wrong: librdkafka reads the hint whatever the error code.

The built-in client ignored hints, and now follows them.
