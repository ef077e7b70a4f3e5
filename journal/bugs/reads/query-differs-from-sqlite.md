# Split queries differed from SQLite

**Found by** a model-written tester, with the scripts below. The rows without a script were found while fixing those.

**Cause.** The planner rewrote whatever it did not know to be unsafe, on a tree whose precedence was not SQLite's.

| Script | Symptom | Fix |
| --- | --- | --- |
| `query_regroups_operators.py` | `x NOTNULL * 10` was regrouped | `plan/dialect.rs` parses with SQLite's precedence. The list of uncertain cases is gone. |
| `query_fails_on_invalid_json.py` | `a ->> 'x' * b ->> 'y'` failed on a value that is no JSON | The exact tree shows each document, and nested ones are guarded too. |
| `query_jsonb_extraction_is_null.py` | Null for JSONB | The guard accepts JSONB. |
| `query_join_misses_numeric_keys.py` | `key = id` matched no JSON number | A moved expression is read as `+"#0"`, which has no affinity. |
| `query_decimal_cast_becomes_integer.py` | 5.0 became 5 | Its column has no type, and the final statement repeats the cast. |
| `query_groups_before_filter.py` | 3 and 3.0 were merged before a filter; an argument ran before its `FILTER` | Fragments also group by type, and evaluate the filter first. |
| `query_orders_by_shadowed_column.py` | `ORDER BY` took a column for an alias | Such a `SELECT` is left whole. |
| `query_key_bound_ignores_collation.py` | A bound skipped keys that differ in case | An operand with `COLLATE` gives no bound. |
| `query_now_differs_between_pages.py` | Each page had its own `'now'` | A comment in the fragment has the time, which a VFS gives to SQLite. |
| `query_merges_binary_headers.py` | Binary headers were equal | They are Base64. |
| `query_returns_null_for_infinity.py` | Null | The text `Infinity` |
| `query_changes_floats.py` | The CLI changed last digits | `serde_json`'s `float_roundtrip` |
| | `coalesce(key, 'none'), count(*)` of no record was null | Without `GROUP BY`, only columns and the arguments of aggregates move. |
| | A `UNION` took the collation of a moved expression, and a natural join or a compound's `ORDER BY` its name | Those are left whole. |
| | JSON from a scalar subquery became a string in `json_array` | Such a subquery is left whole. |
| | An inner `json_type` failed for rows that the outer filter excludes | The same |

Only the node types that `is_scalar_form` lists move into a fragment.

**Rejected.** Overriding the three extractions in SQLite would delete the guard, but a node of release 0.4 would then fail a fragment at the first value that is no JSON.

**Tests.** `crates/query/tests/differential.rs` compares generated queries with plain SQLite. Before the fix, 1,745 of 3,979 differed or were refused, which includes each
one with `ISNULL`. After it, 1 of 59,677 did: an error of a computed `ESCAPE` for a filtered row, which is now left whole too. `crates/query/tests/engine.rs` and
`test_floats_are_exact` cover the values.

**[Seen to fail](../testing/tests-without-their-fixes.md).** 4 tests with the fix disabled;
`test_floats_are_exact` with release 0.4.

**Cost.** Forms that are left whole hold their filtered rows in memory. Joins of moved expressions [lost their index](join-of-subqueries-lacks-index.md) at first.
Extractions from `->>` or `json_extract` nest about six deep before the limit on expressions. During an upgrade, nodes of release 0.4 still use their own `'now'` and headers.
Sums of floats depend on the pages in their last digits. Speed was not measured.
