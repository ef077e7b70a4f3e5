# One query ended the nodes

**Found by** a model-written tester: `query_aborts_nodes.py`. The second instance was found while reading `rusqlite` for the first.

**Symptom.** `SELECT lower(value)` over a record of 400 KB aborted the leader, and its retry the next one.
`SELECT * FROM pragma_table_info(CAST(x'ff' AS TEXT))` aborted the node that received it.

**Cause.** `rusqlite` panics where it cannot report an error, and the release profile aborts on a panic. Reading a cell can allocate, which the
query's budget refused. The hook for the authorizer panics on an argument that is no UTF-8, which the table of a pragma passes on from the query.

**Fix.** Each read of a cell, an argument or a column's name runs in `run_with_deferred_budget`: its allocations succeed, and an exceeded
budget is reported afterwards. The authorizer is a plain callback that reads only the action. A child process was not needed.

**Tests.** `each_failed_allocation_gives_the_result_or_a_refusal` fails the n-th allocation of five queries, for every n, alone and with all later ones.
`each_memory_limit_gives_the_result_or_a_refusal` steps through the limits. It also showed that a lack of memory was reported as "no such table".
`test_queries_that_ended_nodes_get_a_result_or_an_error` runs both queries on nodes.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_queries_that_ended_nodes_get_a_result_or_an_error` with release 0.4;
`each_failed_allocation_gives_the_result_or_a_refusal` with the fix disabled.

**Cost.** A budget can be exceeded by one value of at most 2 MiB before the refusal. Speed was not measured.
