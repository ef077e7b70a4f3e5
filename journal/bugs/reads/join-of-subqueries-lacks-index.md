# A join of subqueries had no index

**Found by** a model-written tester, in the fix of [queries that differed from SQLite](query-differs-from-sqlite.md): `query_join_of_subqueries_times_out`.

**Symptom.** A join of 30,000 rows on a JSON field exceeded the time limit. Release 0.4 took 0.1 s.

**Cause.** The final statement read a moved expression as `+"#0"` or through a cast, on which SQLite builds no automatic index.

**Fix.** The `+` is in a subquery with `LIMIT -1`, whose column has no affinity and can be indexed. A cast gives its column its type, unless that is `NUMERIC`,
which would store 5.0 as 5. Such a cast is in that subquery too, which is then a compound: only there does SQLite give it an affinity that keeps 5.0.

The same tester saw two queries exceed the memory limit that release 0.4 answers. A `NATURAL` join now leaves only a `SELECT` with an unnamed expression whole.
A subquery with `json_type` or `json_array_length` was left whole, since SQLite fails on an invalid document only if its row passes the outer filter.
The fragment now evaluates the call for a column's valid documents, and returns the invalid ones, for which the final statement evaluates it.

**Tests.** `joins_on_moved_expressions_have_an_index`, `natural_join_of_named_aggregates_is_split`, `subquery_with_json_type_keeps_no_valid_document`,
and four statements of `generated_queries_equal_sqlite`.

**Cost.** A join can copy the fragment's rows. Not measured.
