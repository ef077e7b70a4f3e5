# A query took the alias `oid` for a row ID

**Found by** a model-written tester, in release 0.4.0: `query_takes_alias_oid_for_rowid.py`.

**Symptom.** `SELECT CAST(value ->> 'id' AS INT) AS oid FROM orders WHERE oid > 15` returned no rows.

**Cause.** SQLite has three names for a table's row ID, and only two were reserved. The third denoted the row ID of the fragment's table.

**Fix.** If a query has that name, the final statement reads each fragment through a subquery, which has no row ID. Reserving it would have refused a common alias.

**Test.** `oid_is_an_alias_and_no_row_id`.

**Cost.** None, since SQLite flattens the subquery.
