# Queries refused two forms of valid SQLite

**Found by** a model-written tester, by a comparison with SQLite. Release 0.4 refuses both too.

| Query | Cause | Fix |
| --- | --- | --- |
| `SELECT "count(*)" FROM (SELECT count(*) FROM t)` | SQLite names the column after the expression's text, which the planner rewrites | A subquery's expression gets a quoted name of the statement as its alias, if its source text is that name |
| `WITH x AS MATERIALIZED (...)` | The parser's dialect lacked the keyword | It has it |

**Test.** The lines with such names or with `MATERIALIZED` in `crates/query/tests/queries.sql`.

**Cost.** A statement with a quoted name parses each subquery's columns twice.

**What remains.** Such a name can get "no such column" if the subquery itself also has it in quotes: unlike a column's name, an alias is visible inside the subquery, and could change its result.
The expected failure is `subquery_can_use_the_name_of_its_own_unaliased_column`.
A column list around the subquery would hide the name, but needs the names of all its columns, including those of `*`. That was not built.
SQLite reports those names only for a subquery that can be prepared alone, which a correlated one cannot. A generated alias instead needs each outer reference resolved, and the planner resolves no names.
