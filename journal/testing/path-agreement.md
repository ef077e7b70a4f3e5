# Paths that disagreed

Rejected options were reasoned about, not measured.

## Numbers through MCP

The MCP library parses a message into `serde_json::Value`, so `9400111899223197428490` was stored as a float, and `1e400`
failed the request. Search conditions were changed in the same way. The HTTP API, the CLI and the Python package carry records as
strings or bytes, and the console indents tokens without parsing them.

| Option | Assessment |
| --- | --- |
| `float_roundtrip` | Leaves large integers and long decimals. |
| `arbitrary_precision` | Changes how every crate in the binary reads numbers in untagged and flattened types. |
| Store the raw text | An object as a key would select a partition by its spacing, and no longer find the records of 0.1. |
| Turn each content into a string first, from `RawValue` | Chosen. Keys stay sorted, and numbers keep their text. |

## A fork created while retention advances

The catalog commits a topic's start before the shard does, and raises a new fork's start to it. In between, the parent reported
records that its new fork lacked. Four creators beside a loop of DeleteRecords showed it on 0.1 at the 131st deletion.

| Option | Assessment |
| --- | --- |
| Keep the lower start | Pins below a committed start could grow, so an old pin table would be unsafe. |
| Refuse at apply, and retry | With 60 leaders that each advance every 2 s, a wide fork could lose every attempt. |
| Reply once the parent reports the raised start | Chosen. It first cost one controller read for each creation. [Now](../measurements/correctness-cost.md#changes) the read and the wait follow only a race. |

## A repeated creation

CreateTopics and branches checked fork points before the name, so a repetition failed with `INVALID_CONFIG` once retention
had passed them. A dropped parent had the same effect. The name is now looked up after any final error, which costs a
successful creation nothing.

## Rules of the target

| Rule | Finding |
| --- | --- |
| `max.message.bytes` | Promotion ignored it. A branch's private topic accepted the config and ignored it. One check now serves all paths. |
| `fork.promote.enable` | A private topic accepted and ignored it. |
| Grants, tail quotas, full disks | Every path already called the same functions. |
| `producer.idempotence.required` | HTTP, MCP and promotion have no producer ID, but each deduplicates its own retries. |

Promotion now builds batches within the parent's limit, and refuses before its first append if one record exceeds it. A low limit
gives many small batches, so 64 KiB of them are staged at a time instead of one.
The first version of that filled the backlog
of a node with a small write cache, and a simulated promotion timed out. A refused entry now waits for its predecessors.
