# Queries refused two forms of valid SQLite

**Found by** a model-written tester, by a comparison with SQLite. Release 0.4 refuses both too.

| Query | Cause | Fix |
| --- | --- | --- |
| `SELECT "count(*)" FROM (SELECT count(*) FROM t)` | SQLite names the column after the expression's text, which the planner rewrites | A subquery's expression gets a quoted name of the statement as its alias, if it prints as that name |
| `WITH x AS MATERIALIZED (...)` | The parser's dialect lacked the keyword | It has it |

**Test.** The last seven lines of `crates/query/tests/queries.sql`.

**Cost.** None. Such a name still gets "no such column" if the parser prints its expression with other tokens, such as `<>` for `!=`, or if the subquery itself has the name.
