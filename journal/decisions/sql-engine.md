# Which engine runs SQL

## Problem

An agent that needs one average had to page through all records. The engine may lengthen the first build, about 20 minutes on two cores, by a
third at most.

## Options

Each is one release build outside the workspace, on a loaded machine.

| Option | Build | Assessment |
| --- | --- | --- |
| DataFusion 56.1 | 63 CPU-minutes, 243 crates, 99 MB of code | It has partial aggregation and a memory pool, but more than doubles the build. |
| DuckDB | Not measured | It is a larger C++ build. |
| SQLite with one virtual table over the network | 133 CPU-seconds, 2.3 MB | Not built. One thread would parse all JSON, all records would cross the network, and `GROUP BY` sorts its whole input. |
| SQLite with a planner on `sqlparser` | The same, and `sqlparser` | Chosen. |

The planner gives each use of a log a fragment, which the node that serves the partition runs on each page of 2 MiB. So the sort of `GROUP BY` has
one page, pages run in parallel, and a request for a page has no state, which makes its retry exact. The coordinator merges partial
aggregates whenever their size has doubled.

## What did not work

- `sqlite3-parser` 0.17 has SQLite's exact grammar, but its tree is immutable.
- `sqlparser` differs from SQLite in precedence and in tokens: it read `0X1F` as `0` with an alias, which gave a wrong result. SQLite therefore
  checks the text first, the planner parses with [SQLite's precedence](../bugs/reads/query-differs-from-sqlite.md), and a test compares split queries with plain SQLite.
- SQLite's limit on the depth of an expression did not protect the planner: its parser simplifies `0 AND 0 AND ...`, and 1,500 terms ended a node.
  The planner now checks the depth of its own tree.
- SQLite's heap limit is for the whole process. An allocator with a budget in a thread-local variable gives each query its own.

## Measurements

Medians on three local nodes with the debug build, on a machine with a load of 55 to 185 on 32 cores. Each is of 3 to 5 queries for the average of one JSON field by another, in records of
110 bytes. The slowest took 2.3 s.

| Partitions | Records | HTTP | MCP | Python | CLI |
| --- | --- | --- | --- | --- | --- |
| 1 | 10,000 | 58 ms | 46 ms | 56 ms | 78 ms |
| 1 | 400,000 | 1.7 s | 1.6 s | 1.2 s | 1.0 s |
| 2,000 | 10,000 | 0.75 s | 0.66 s | 0.62 s | 0.74 s |
| 2,000 | 400,000 | 1.3 s | 1.2 s | 1.1 s | 0.9 s |

Over 5 million records in 12 partitions, HTTP took 4.4 s, and 5.8 s at most. A plain count took 0.39 s, so SQLite is the limit.

Each page reserved 16 MiB for its worst case, and with `memory_limit_mb=1024` one principal's share of that budget is 25 MiB, so each node evaluated
one page at a time. A page now reserves 4 MiB, and is read again with 18 MiB if it needs that. On an idle machine with a release build, 400,000 records and
that limit, the medians of the four interfaces were:

| Partitions | 16 MiB | 4 MiB first |
| --- | --- | --- |
| 1 | 0.76 to 0.85 s | 0.88 to 0.95 s |
| 2,000 | 2.3 to 2.7 s | 0.59 to 0.66 s |

The guess that an aggregate fits in the small reservation was wrong for full pages, which all ran twice. SQLite sorts the *columns* that an aggregate names, so
it sorted whole values, and parsed each again after the sort. A grouped fragment now computes its keys and arguments in a subquery first.
[The manual's figures](../measurements/earlier-performance.md#reruns-keyed-appends-and-queries) precede that change.

In each run the first queries after the load took two to three times as long as the later ones. The cause was not found.

## Limits that SQLite does not enforce

A chain of 62 common table expressions, each of depth 96, ended the debug build's process. SQLite flattens such a chain into one expression, and only
the planner has a large stack. The depths of all subqueries now sum to at most 400.

SQLite checks for a timeout only between instructions, and some functions take quadratic time.
`SELECT length(ltrim(printf('%.*c', 2000000, 'a'), printf('%.*c', 150000, 'b') || 'a'))` got its error after 60 s, and kept its core.

| Option | Assessment |
| --- | --- |
| Linear versions in Rust | Not measured. Eleven functions would have to repeat SQLite's conversions of types. |
| The planner wraps an argument in a check | Not measured. It depends on `sqlparser` seeing each spelling of `TRIM` and `LIKE`. |
| Replace each function by a check of the lengths, which calls the original on a second connection | Chosen. The results are SQLite's. |

The timeout is now checked every 16 instructions instead of 1,000, since 250 rows with one slow call each fitted between two checks.

SQLite does not check an unused common table expression, but the planner expands it, outside the query's memory limit. With 8,001 wildcards that took
54 MiB. A limit on wildcards was not enough: a counting allocator found 28 MB for 8,000 literals, and 61 MB for 2,285 extractions from JSON. With limits
on expressions and commas, `planner_memory.rs` finds no shape above the least reservation of 12 MiB.

## Beside production

The p99 ratios of 1.4 to 2.1 each come from one bad phase of three, and the other phases are within 1.35 times their control. Without replay nodes
the servers used only 0.3 cores more, and no query finished, so those runs say little. The benchmark had sized each node's memory by the history, at under 100 MB.
There an HTTP query holds most of the budget for responses while it runs, and others get 429. Repeat it with `--set memory_limit_mb=4096` and longer phases.
