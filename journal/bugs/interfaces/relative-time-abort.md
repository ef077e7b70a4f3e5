# One request with an extreme duration aborted a node

**Found by** the independent stress test. The time `-18446744073709551615s 1000ms`, as `since` or `fork.timestamp`, ended the node with
SIGABRT. Any authenticated user could send it, and the same text aborted the CLI.

**Cause.** `humantime` 2.4 calls `Duration::new(u64::MAX, 1_000_000_000)` when several terms add up to exactly 2^64 seconds.

**Fix.** `forklog_api::parse_duration` is the only caller of that parser. It passes one term at a time, which cannot reach that sum, and refuses a total
above `i64::MAX` milliseconds. A limit on the digits of each number was considered first, but several terms of 11 digits in years still reach the sum.

A Kafka response of 2 GiB panicked too, when its length was written. `encode_response` now returns an error before it allocates, which closes that connection.

About 150,000 Kafka, HTTP and MCP requests with boundary values in their fields then ran against a build that checks overflow. They found one more panic, which a release build does not have:
the leader hint for a refused append to a negative partition overflowed.

**Tests.** `refuses_terms_that_add_up_to_the_limit_of_duration`, `parses_every_short_text_as_humantime_does`, `response_of_two_gibibytes_is_an_error`.

**Cost.** One more pass over each response other than Fetch, to compute its size; not measured.
