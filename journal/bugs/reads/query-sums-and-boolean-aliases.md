# A query mishandled sums of both infinities, and aliases named `true`

**Found by** reading the planner after [its comparison with SQLite](query-differs-from-sqlite.md).

**Symptom.** `sum`, `total` and `avg` left out a page that had both infinities, where SQLite returns null. In `SELECT offset AS "true" FROM a WHERE true`,
the filter passed every record, where SQLite reads the alias.

**Cause.** SQLite returns NaN as null, which the final sum skipped. The parser took `true` and `false` for literals, so the planner moved them away from the alias.

**Fix.** A partial sum returns a text for NaN, which makes each later sum null. In a query with such an alias, both words are names, which SQLite resolves.

**Tests.** `sums_of_both_infinities_equal_sqlite` and `boolean_aliases_equal_sqlite`.

**Cost.** Each partial sum also counts its values. Not measured.
