# Partitions that a fetch response leaves out

## An unread partition looked empty

**Problem.** A client can take a response without records for the end of the log. Two earlier fixes gave an error to a partition that was left unread, each at one
point of the fetch. Four simulator seeds with `--object-store` still failed on `3f24e86`. A log line at the encoding of each response showed why:

| Seed | The unread partition | What removed the other records |
| --- | --- | --- |
| 910158 | Deferred by the size limit | The fork's second authorization failed |
| 911487, 912032 | Its read was delayed before the last pass | The replay nodes had changed |
| 912184 | The same | The replay node was out of service |

| Option | Assessment |
| --- | --- |
| Extend both checks | The next step that replaces records would need a third. Not built. |
| Read the deferred partitions in another pass | A delayed read still needs an error. Not built. |
| One check, as the last step before the encoding | Chosen. If a response has no records, each partition that is still queued gets a retriable error. It replaces both checks. |

**Tests.** `deferred_partition_is_not_empty_in_a_response_without_records`, `partition_that_an_earlier_fetch_has_delayed_is_not_empty_beside_a_metadata_refresh`.

## The node's limit starved the last partitions

**Problem.** A request without a session was served in its own order. librdkafka asks for 50 MiB, but the node sends 16. On 41 partitions, one
began after 206 of 240 MB. By reading, a session had a similar fault: a repeated pass, as on a replay node, moved the partitions that it had not sent to the back.

| Option | Assessment |
| --- | --- |
| Raise the limit to 50 MiB | Three times the memory, and forks' limit falls to 1 MiB under load. Not measured. |
| Divide the limit among all partitions | Small reads of many segments, and a batch can exceed its share. Not measured. |
| Always serve the least recently served first | Kafka promises the request's first partition a batch, on which a client with a small `max_bytes` relies. |
| The same, only under a limit that the client did not set | Chosen. It sorts the partitions with news once for each full request. That cost was not measured. |

**Test.** `response_limit_starves_no_partition`.
