# HTTP, MCP and the console

## One set of operations

Each operation is an administration request. The HTTP handlers, the MCP tools on either transport, and the
CLI only translate, so permissions and routing exist once. `forklog mcp` sends those requests over the
Kafka port instead of being a proxy for `/mcp`, and so shares the CLI's credentials and retries. The MCP
server keeps no session, since a session would tie a client to a node.

## Threads

Running only the handlers on the fork pool would leave the socket writes of a replay on the background
threads, beside flushes and the controller. Running whole connections there would make `/healthz` wait.
Choosing by the first request's path fails with TLS and with keep-alive. So a connection's future moves
between the pools, by the rule that Kafka connections follow. The alternatives were not measured.

## Small and large inputs

`forklog bench forks --only interfaces`, medians in milliseconds, one run each:

| Operation, large input | Before | After | Change |
| --- | --- | --- | --- |
| Describe one of 30,000 forks of 2,000 partitions | 659 | 16 | It measured the pins of all forks, 60 million ranges. It now measures the fork and its possible descendants. |
| List disk usage | 639 | 14; the first 587 | The measurement is reused for 20 times its duration. |
| Stream 100 MB | 718 | 489 | A page is encoded while the next is read, into a buffer of the right size. |

Describing a fork was the worst gap: 132 times its small case. A stream still gives only 200 MB/s of
binary records. It was not profiled; base64 and JSON escaping each pass over every byte.

## Production beside heavy use

`--behavior interfaces` on the freight profile, three alternations on a host that other jobs kept busy:
delivery p99 was 23, 23 and 29 ms without the agents, and 49, 57 and 58 ms with them, at only 5 to 7
tasks a second. There was no run of Kafka agents beside it. Reading the code showed work that the pacer
hardly saw: blocks read to build key filters were free, an examined byte cost an eighth of a sent one, and
a query of all shards cost as much as any request. All three are now charged in full. That they were the
cause is a guess; [Performance](../measurements/earlier-performance.md) has the later measurement.

## What other clients found

- Schemathesis 4.32.5 sent 1,548 requests, and got no server error and no response outside its schema. It
  found that lists accepted `limit=0`, and that a `null` body, an empty `cursor` and Python's `False` were
  refused. These were fixed. Its other findings were correct refusals, such as an empty time.
- The MCP client's test showed that NUL bytes are valid UTF-8 and take six bytes each in JSON, which broke
  the bound on a result and the request limit of standard input. MCP now shows such text as base64.
- A parsed `{}` is 30 times its JSON, so an append's parser stops at 100,000 records.
- A screenshot of a fork of a live topic showed a diff without the fork's own records: partitions that only
  the parent had written came first. MCP and the console now list the partitions that the fork wrote.
