//! Generated queries on records of mixed types, against plain SQLite. Set `FORKLOG_SQL_SEEDS` for a
//! longer run.

use std::sync::Arc;

use forklog_query::{Cell, Limits, Query, QueryError, RecordBuffer, evaluate_fragment};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

const DEFAULT_SEED_COUNT: u64 = 2000;
const RECORD_COUNT: i64 = 8;
const PAGE_LENGTH: usize = 3;

const KEYS: [Option<&[u8]>; 7] =
    [Some(b"3"), Some(b"k1"), None, Some(b"K1"), Some(b"3.0"), Some(b"\xff1"), Some(b"")];
const FIELDS: [&str; 9] =
    ["3", "3.0", "\"3\"", "2.5", "null", "\"k1\"", "\"K1\"", "[1,2]", r#""{\"x\":5}""#];
const LITERALS: [&str; 12] =
    ["0", "1", "2", "3", "3.0", "0.5", "'3'", "'k1'", "'k%'", "NULL", "TRUE", "x'ff31'"];
const OPERATORS: [&str; 25] = [
    "+",
    "-",
    "*",
    "%",
    "||",
    "&",
    "|",
    ">>",
    "=",
    "=",
    "==",
    "<>",
    "<",
    "<=",
    ">",
    "AND",
    "OR",
    "IS",
    "IS NOT",
    "IS DISTINCT FROM",
    "IS NOT DISTINCT FROM",
    "LIKE",
    "NOT LIKE",
    "GLOB",
    "/ 2 +",
];
/// `@` is an operand, and `^` an operator.
const FORMS: [&str; 31] = [
    "@ ^ @",
    "@ ^ @",
    "@ ^ @",
    "@ ^ @",
    "@ ^ @ ^ @",
    "(@)",
    "- @",
    "+ @",
    "~ @",
    "NOT @",
    "@ NOTNULL",
    "@ NOT NULL",
    "@ ISNULL",
    "@ IS NULL",
    "@ BETWEEN @ AND @",
    "@ NOT BETWEEN @ AND @",
    "@ IN (@, @)",
    "@ NOT IN (@)",
    "@ LIKE @ ESCAPE '!'",
    "CAST(@ AS TEXT)",
    "CAST(@ AS INTEGER)",
    "CAST(@ AS REAL)",
    "CAST(@ AS DECIMAL(10, 2))",
    "CAST(@ AS BLOB)",
    "CASE @ WHEN @ THEN @ ELSE @ END",
    "coalesce(@, @)",
    "typeof(@)",
    "lower(@)",
    "likely(@)",
    "substr(@, 1, 1)",
    "((@, @) = (@, @))",
];
/// `{r}` is an expression of one record, `{a}` and `{b}` one of that table, `{g}` one of a group,
/// `{w}` one with a window, and `{s}` one of the columns `x` and `y`. Each result is determined.
const STATEMENTS: [&str; 33] = [
    "SELECT {r}, {r} FROM a WHERE {r}",
    "SELECT offset, partition FROM a WHERE key = {c} AND {r}",
    "SELECT offset, partition FROM a WHERE offset > {c} AND partition IN ({c}, {c})",
    "SELECT {r} AS x, {r} AS y FROM a WHERE {s}",
    "SELECT {r} AS x, {r} AS y FROM a WHERE key = x OR y = offset",
    "SELECT timestamp, {r} AS x FROM a ORDER BY x DESC, {r}, timestamp LIMIT 3 OFFSET 1",
    "SELECT key, {r} AS key FROM a ORDER BY key, timestamp LIMIT 3",
    "SELECT *, {r} AS key FROM a ORDER BY key, timestamp LIMIT 3",
    "SELECT {r} AS offset FROM a ORDER BY offset + 0, (offset), timestamp LIMIT 3",
    "SELECT count(*) FROM (SELECT DISTINCT {r}, {r} FROM a WHERE {r})",
    "SELECT {g}, {g} FROM a WHERE {r} GROUP BY partition HAVING {g} OR partition",
    "SELECT count(*), max(timestamp) FROM a GROUP BY {r} || '', {r} * 1",
    "SELECT count(*) FROM (SELECT {r} AS x, {r} AS y, count(*) FROM a WHERE {s} GROUP BY x, y)",
    "SELECT sum(n) FROM (SELECT {r} AS x, 2 AS y, count(*) AS n FROM a WHERE x / y > 1 GROUP BY x)",
    "SELECT {r}, max(timestamp) FROM a WHERE {r}",
    "SELECT {r}, min(timestamp), count(*) FROM a WHERE {r} GROUP BY key",
    "SELECT {w}, timestamp FROM a",
    "SELECT {s} FROM (SELECT {r} AS x, {r} AS y FROM a) WHERE {s}",
    "WITH s AS (SELECT {r} AS x, {r} AS y, max(timestamp) FROM a GROUP BY offset) SELECT {s} FROM s",
    "SELECT b.timestamp, x FROM b JOIN (SELECT {r} AS x FROM a) ON x = {b}",
    "SELECT b.timestamp, x FROM b LEFT JOIN (SELECT {r} AS x FROM a WHERE {r}) ON b.key = x",
    "SELECT count(*) FROM a JOIN b ON {a} = {b} WHERE {a} AND {b}",
    "SELECT {r} IN (SELECT {r} FROM b), key NOT IN (SELECT {r} FROM b WHERE {r}) FROM a",
    "SELECT NOT EXISTS (SELECT 1 FROM b WHERE {b} = {a}) + 1 FROM a",
    "SELECT (SELECT count(*) FROM b WHERE {b} = a.key), {r} = (SELECT {r} FROM b ORDER BY timestamp) FROM a",
    "SELECT count(*) FROM (SELECT {r} FROM a UNION SELECT {r} FROM b)",
    "SELECT timestamp AS t, offset FROM a UNION SELECT offset, timestamp FROM b ORDER BY timestamp, 2 LIMIT 5",
    "SELECT json_array((SELECT value -> 'x' FROM b WHERE b.offset = a.offset AND partition)) FROM a",
    "SELECT {s} FROM (SELECT {r} AS x, json_type(value, '$.x') || {r} AS y, offset, partition FROM a) WHERE offset < 5 AND NOT partition",
    "SELECT {s} FROM (SELECT DISTINCT {r} || '' AS x, iif(json_valid(value), json_array_length(value, '$.x'), 0) AS y FROM a) WHERE {s}",
    "SELECT x, y FROM (SELECT CAST({r} AS NUMERIC) AS x FROM a) JOIN (SELECT CAST({r} AS NUMERIC) AS y FROM b) ON x = y",
    "SELECT {s} FROM (SELECT CAST({r} AS NUMERIC) AS x, {r} AS y, key FROM a) WHERE key = x OR key = y OR {s}",
    "SELECT sum(json_array_length(value, '$.x')) FILTER (WHERE json_valid(value) AND ({r})) FROM a",
];

/// The timestamp, the key and the value.
fn generate_record(table: &str, partition: u32, offset: i64) -> (i64, ValueRef<'static>, String) {
    let index = (offset + i64::from(partition) * RECORD_COUNT) as usize + usize::from(table == "b");
    let key = KEYS[index % KEYS.len()].map_or(ValueRef::Null, |key| match str::from_utf8(key) {
        Ok(_) => ValueRef::Text(key),
        Err(_) => ValueRef::Blob(key),
    });
    let value = match index % 6 {
        5 => "port closed".into(),
        _ => format!(r#"{{"x":{},"y":{}}}"#, FIELDS[index % 9], FIELDS[index / 2 % 9]),
    };
    (offset * 10 + i64::from(partition), key, value)
}

struct Generator {
    random: StdRng,
    has_collations: bool,
}

impl Generator {
    fn choose_text(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.random).unwrap()
    }

    fn generate_operand(&mut self, kind: char) -> String {
        let template = match kind {
            _ if kind == 'c' || self.random.random_ratio(1, 4) => self.choose_text(&LITERALS),
            's' => self.choose_text(&["x", "y"]),
            'g' => self.choose_text(&[
                "partition",
                "count(*)",
                "count({r})",
                "count(DISTINCT {r})",
                "sum({r})",
                "total({r}) FILTER (WHERE {r})",
                "max(({r}) || '')",
                "avg(offset)",
            ]),
            'w' => self.choose_text(&["{r}", "lag({r}) OVER (ORDER BY timestamp)"]),
            _ => self.choose_text(&[
                "~key",
                "~key",
                "~offset",
                "~partition",
                "~value ->> 'x'",
                "~value ->> 'y'",
                "~value -> 'x'",
                "~value ->> 'x' ->> 'x'",
                "json_extract(~value, '$.y')",
                "json_extract(json_extract(~value, '$.y'), '$.x')",
            ]),
        };
        let qualifier = if matches!(kind, 'a' | 'b') { format!("{kind}.") } else { String::new() };
        self.expand_template(&template.replace('~', &qualifier))
    }

    fn generate_expression(&mut self, kind: char, depth: u32) -> String {
        let mut text = String::new();
        let form = if depth == 0 { "@" } else { self.choose_text(&FORMS) };
        for character in form.chars() {
            match character {
                '@' if depth == 0 => text += &self.generate_operand(kind),
                '@' => {
                    let depth = self.random.random_range(0..depth);
                    text += &self.generate_expression(kind, depth);
                }
                '^' => text += self.choose_text(&OPERATORS),
                _ => text.push(character),
            }
        }
        if self.has_collations && self.random.random_ratio(1, 6) {
            text += " COLLATE NOCASE";
        }
        text
    }

    fn expand_template(&mut self, template: &str) -> String {
        let Some((start, rest)) = template.split_once('{') else { return template.into() };
        let depth = self.random.random_range(0..3);
        let expression = self.generate_expression(rest.chars().next().unwrap(), depth);
        format!("{start}{expression}{}", self.expand_template(&rest[2..]))
    }
}

fn format_cell(cell: Cell) -> String {
    match cell {
        Cell::Real(number) => format!("{:.9e}", number + 0.0),
        Cell::Text(bytes) => format!("'{}'", bytes.escape_ascii()),
        cell => format!("{cell:?}"),
    }
}

fn run_query(sql: &str) -> Result<Vec<Vec<String>>, QueryError> {
    let limits = Limits { memory_bytes: 8 << 20, is_expired: Arc::new(|| false) };
    let (mut query, scans) = Query::prepare(sql, limits.clone())?;
    for (scan_index, scan) in scans.iter().enumerate() {
        let bounds = &scan.bounds;
        let offsets = Vec::from_iter((0..RECORD_COUNT).filter(|o| bounds.offsets.contains(o)));
        for partition in (0..2).filter(|index| bounds.has_partition(*index)) {
            for page in offsets.chunks(PAGE_LENGTH) {
                let mut buffer = RecordBuffer::new(partition, &scan.sql);
                for &offset in page {
                    let (time, key, value) = generate_record(&scan.log_name, partition, offset);
                    let key = key.as_bytes_or_null().unwrap();
                    if bounds.key.as_deref().is_none_or(|bound| Some(bound) == key) {
                        let fields = (key, Some(value.as_bytes()));
                        buffer.add_record((offset, time), fields, std::iter::empty());
                    }
                }
                let output = evaluate_fragment(&scan.sql, buffer, limits.clone())?;
                query.add_output(scan_index, &output)?;
            }
        }
    }
    Ok(query.compute_result((10_000, 0), |cell| (format_cell(cell), 0))?.rows)
}

/// As the manual says, an extraction from a value that is no JSON returns null.
fn open_reference() -> Connection {
    run_query("SELECT 1").expect("it installs the allocator first");
    let connection = Connection::open_in_memory().unwrap();
    for (name, sql) in
        [("->", "?1 -> ?2"), ("->>", "?1 ->> ?2"), ("json_extract", "json_extract(?1, ?2)")]
    {
        use rusqlite::functions::{Context, FunctionFlags};
        let original = Connection::open_in_memory().unwrap();
        let sql = format!("SELECT {sql}");
        let extract = move |context: &mut Context| {
            let arguments = (context.get_raw(0), context.get_raw(1));
            let value = original.query_row(&sql, arguments, |row| row.get(0));
            let value = value.unwrap_or(rusqlite::types::Value::Null);
            Ok((value, (name == "->").then_some(u32::from(b'J'))))
        };
        let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_RESULT_SUBTYPE;
        connection.create_scalar_function(name, 2, flags, extract).unwrap();
    }
    for name in ["a", "b"] {
        let columns = "partition INTEGER, offset INTEGER, timestamp INTEGER, key TEXT, value TEXT, headers TEXT";
        connection.execute(&format!("CREATE TABLE {name} ({columns})"), []).unwrap();
        for (partition, offset) in (0..2).flat_map(|p| (0..RECORD_COUNT).map(move |o| (p, o))) {
            let (timestamp, key, value) = generate_record(name, partition, offset);
            let sql = format!("INSERT INTO {name} VALUES (?, ?, ?, ?, ?, '{{}}')");
            connection.execute(&sql, (partition, offset, timestamp, key, value)).unwrap();
        }
    }
    connection
}

fn query_reference(reference: &Connection, sql: &str) -> rusqlite::Result<Vec<Vec<String>>> {
    let mut statement = reference.prepare(sql)?;
    let indexes = 0..statement.column_count();
    let format_row = |row: &rusqlite::Row| {
        indexes.clone().map(|index| Ok(format_cell(row.get_ref(index)?.into()))).collect()
    };
    statement.query_map([], format_row)?.collect()
}

/// Returns the differences, and how many of `queries` SQLite has accepted.
fn compare_queries(queries: impl Iterator<Item = String>) -> (Vec<String>, u64) {
    let (reference, mut failures, mut valid_count) = (open_reference(), Vec::new(), 0);
    for sql in queries {
        let Ok(mut expected) = query_reference(&reference, &sql) else { continue };
        valid_count += 1;
        let mut actual = run_query(&sql).map_err(|error| error.to_string());
        actual.iter_mut().chain([&mut expected]).for_each(|rows| rows.sort());
        if actual.as_ref() != Ok(&expected) {
            let (expected, actual) = (format!("{expected:?}"), format!("{actual:?}"));
            failures.push(format!("{sql}\n  expected {expected:.300}\n  actual {actual:.300}"));
        }
    }
    failures.sort_by_key(|failure| failure.find('\n'));
    (failures, valid_count)
}

#[test]
fn generated_queries_equal_sqlite() {
    let seed_count = std::env::var("FORKLOG_SQL_SEEDS").map(|text| text.parse().unwrap());
    let seed_count = seed_count.unwrap_or(DEFAULT_SEED_COUNT);
    let (failures, valid_count) = compare_queries((0..seed_count).map(|seed| {
        let random = StdRng::seed_from_u64(seed);
        let mut generator = Generator { random, has_collations: seed % 7 == 0 };
        generator.expand_template(STATEMENTS[seed as usize % STATEMENTS.len()])
    }));
    assert!(valid_count > seed_count * 3 / 4, "SQLite has accepted only {valid_count} queries");
    let shortest = failures[..failures.len().min(20)].join("\n");
    assert!(failures.is_empty(), "{} of {valid_count} differ:\n{shortest}", failures.len());
}

#[test]
fn rare_forms_equal_sqlite() {
    let queries = [
        "SELECT count(*) FROM a WHERE key = 'k' || 1 COLLATE NOCASE",
        "SELECT count(*) FROM (SELECT lower(key) FROM a UNION SELECT key COLLATE NOCASE FROM b)",
        "SELECT sum(jsonb(value) ->> 'x'), sum(jsonb_extract(value, '$') ->> 'y') FROM a WHERE json_valid(value)",
        "SELECT sum(n) FROM (SELECT value, json_array_length(value, '$.x') AS n FROM a) WHERE json_valid(value)",
        "SELECT json_valid(value) AS v, json_type(value) FROM a WHERE v",
        "SELECT coalesce(key, 'none'), count(*) FROM a WHERE offset < 0",
        "SELECT lower(key) FROM a UNION SELECT key FROM b ORDER BY lower(key) LIMIT 3",
        "SELECT * FROM (SELECT count(*) FROM a) NATURAL JOIN (SELECT count(*) FROM b WHERE offset)",
        "SELECT timestamp 't' FROM a",
        "SELECT sum(key NOTNULL * 10), sum(key NOT NULL + 1), sum(key ISNULL * 10) FROM a",
        "SELECT timestamp, lag(key) OVER (ORDER BY timestamp) LIKE key = (offset > 1) FROM a",
    ];
    let (failures, valid_count) = compare_queries(queries.into_iter().map(Into::into));
    assert_eq!(valid_count, queries.len() as u64);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn sums_of_both_infinities_equal_sqlite() {
    let create_query = |(positive, negative)| {
        let term = format!(
            "CASE offset WHEN {positive} THEN 9e999 WHEN {negative} THEN -9e999 ELSE 1 END"
        );
        format!("SELECT sum({term}), total({term}), avg({term}), count(*) FROM a")
    };
    let pairs = (0..=RECORD_COUNT).flat_map(|first| (0..=RECORD_COUNT).map(move |n| (first, n)));
    let (failures, valid_count) = compare_queries(pairs.map(create_query));
    assert!(valid_count > 0 && failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn boolean_aliases_equal_sqlite() {
    let queries = [
        r#"SELECT offset AS "true" FROM a WHERE true"#,
        r#"SELECT offset AS "FALSE", true FROM a WHERE false AND true"#,
        r#"SELECT timestamp, offset AS 'true' FROM a WHERE offset IS true"#,
        r#"SELECT -timestamp AS "true" FROM a ORDER BY true LIMIT 2"#,
        r#"SELECT partition AS "false", count(*) FROM a GROUP BY false HAVING false"#,
        r#"SELECT sum(offset IS TRUE) AS "true", sum(offset IS FALSE) AS "false" FROM a"#,
        r#"SELECT offset AS "true" FROM a WHERE offset = true"#,
    ];
    let (failures, valid_count) = compare_queries(queries.into_iter().map(Into::into));
    assert_eq!(valid_count, queries.len() as u64);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
