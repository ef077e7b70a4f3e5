//! A query that is split into fragments and pages, against SQLite on whole tables.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use forklog_query::{Cell, Limits, Query, QueryError, RecordBuffer, Table, evaluate_fragment};
use rusqlite::Connection;

const PARTITION_COUNT: u32 = 3;
const MEMORY_BYTES: usize = 4 << 20;
const MAX_EXPIRY_CHECK_COUNT: u32 = 3_000_000;

/// The timestamp, the key and the value.
fn generate_record(log_name: &str, partition: u32, offset: i64) -> (i64, Option<String>, String) {
    let number = offset * 7 + i64::from(partition) * 3 + i64::from(log_name == "b");
    let key = (number % 11 > 0).then(|| format!("k{}", number % 13));
    let weight = if number % 5 == 0 { "null".into() } else { (number % 17).to_string() };
    let value = format!(r#"{{"lane":"L{}","weight":{weight},"tags":[{offset},1]}}"#, number % 4);
    (offset * 10 + i64::from(partition), key, value)
}

/// Also returns the number of records that it has read.
fn run_query(sql: &str, record_count: i64) -> Result<(Table<String>, usize), QueryError> {
    let check_count = AtomicU32::new(0);
    let is_expired =
        Arc::new(move || check_count.fetch_add(1, Ordering::Relaxed) > MAX_EXPIRY_CHECK_COUNT);
    let limits = Limits { memory_bytes: MEMORY_BYTES, is_expired };
    let ((mut query, scans), mut read_count) = (Query::prepare(sql, limits.clone())?, 0);
    'scans: for (scan_index, scan) in scans.iter().enumerate() {
        let bounds = &scan.bounds;
        for partition in (0..PARTITION_COUNT).filter(|index| bounds.has_partition(*index)) {
            let offsets = Vec::from_iter((0..record_count).filter(|o| bounds.offsets.contains(o)));
            for page in offsets.chunks(record_count.isqrt() as usize + 1) {
                let mut buffer = RecordBuffer::new(partition, &scan.sql);
                for &offset in page {
                    let (timestamp, key, value) =
                        generate_record(&scan.log_name, partition, offset);
                    let key = key.map(String::into_bytes);
                    if bounds.timestamps.contains(&timestamp)
                        && (bounds.key.is_none() || bounds.key == key)
                    {
                        let headers = [(&b"h"[..], Some(&b"1"[..]))].into_iter();
                        buffer.add_record(
                            (offset, timestamp),
                            (key.as_deref(), Some(value.as_bytes())),
                            headers,
                        );
                        read_count += 1;
                    }
                }
                if query.add_output(
                    scan_index,
                    &evaluate_fragment(&scan.sql, buffer, limits.clone())?,
                )? {
                    continue 'scans;
                }
            }
        }
    }
    Ok((query.compute_result((10_000, 0), |cell| (format_cell(cell), 0))?, read_count))
}

fn format_cell(cell: Cell) -> String {
    match cell {
        Cell::Real(number) => format!("{number:.9}"),
        Cell::Text(bytes) => bytes.escape_ascii().to_string(),
        cell => format!("{cell:?}"),
    }
}

fn open_reference(record_count: i64) -> Connection {
    run_query("SELECT 1", 0).expect("it installs the allocator first");
    let connection = Connection::open_in_memory().unwrap();
    for name in ["a", "b"] {
        let columns = "partition INTEGER, offset INTEGER, timestamp INTEGER, key TEXT, value TEXT, headers TEXT";
        connection.execute(&format!("CREATE TABLE {name} ({columns})"), []).unwrap();
        for (partition, offset) in
            (0..PARTITION_COUNT).flat_map(|p| (0..record_count).map(move |o| (p, o)))
        {
            let (timestamp, key, value) = generate_record(name, partition, offset);
            let sql = format!(r#"INSERT INTO {name} VALUES (?, ?, ?, ?, ?, '{{"h":"1"}}')"#);
            connection.execute(&sql, (partition, offset, timestamp, key, value)).unwrap();
        }
    }
    connection
}

#[test]
fn results_equal_those_of_whole_tables() {
    let mut failures = Vec::new();
    for record_count in [0, 40] {
        let reference = open_reference(record_count);
        for sql in include_str!("queries.sql").lines() {
            let mut statement = reference.prepare(sql).unwrap();
            let result =
                run_query(sql, record_count).inspect_err(|e| failures.push(format!("{sql}: {e}")));
            let Ok((mut table, _)) = result else { continue };
            assert_eq!(table.columns, Vec::from_iter(statement.column_names()), "{sql}");
            let format_row = |row: &rusqlite::Row| {
                (0..table.columns.len())
                    .map(|index| Ok(format_cell(row.get_ref(index)?.into())))
                    .collect()
            };
            let mut expected: Vec<Vec<_>> =
                statement.query_map([], format_row).unwrap().map(Result::unwrap).collect();
            if !sql.contains("ORDER BY") {
                [&mut expected, &mut table.rows].into_iter().for_each(|rows| rows.sort());
            }
            if table.rows != expected {
                failures.push(format!("{sql}: expected {expected:?}, but got {:?}", table.rows));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
#[should_panic(expected = "no such column")]
fn subquery_can_use_the_name_of_its_own_unaliased_column() {
    let inner =
        r#"SELECT offset != 1 FROM (SELECT offset, offset != 1 FROM a) WHERE "offset != 1""#;
    run_query(&format!(r#"SELECT "offset != 1" FROM ({inner})"#), 1).unwrap();
}

#[test]
fn filters_and_limits_avoid_reading_other_records() {
    for (clause, expected_count) in [
        ("WHERE partition IN (0, 2)", 200),
        ("WHERE 1 < partition AND (offset BETWEEN 10 AND 2 * 10)", 11),
        ("WHERE timestamp >= 990", 3),
        ("WHERE key = 'k' || 1 AND partition = 0", 8),
        ("x JOIN b ON x.key = b.key WHERE x.offset = 5 AND b.offset <= 1", 9),
        ("LIMIT 3", 11),
    ] {
        assert_eq!(
            run_query(&format!("SELECT * FROM a {clause}"), 100).unwrap().1,
            expected_count,
            "{clause}"
        );
    }
}

#[test]
fn memory_follows_the_groups_and_not_the_records() {
    let record_count = 40_000;
    for (sql, expected_count) in [
        (
            "SELECT printf('%099d', offset % 500), avg(timestamp), count(DISTINCT partition) FROM a GROUP BY 1",
            500,
        ),
        ("SELECT value, max(timestamp) FROM a GROUP BY offset % 500", 500),
        ("SELECT * FROM a ORDER BY random() LIMIT 200", 200),
    ] {
        assert_eq!(run_query(sql, record_count).unwrap().0.rows.len(), expected_count, "{sql}");
    }
    let result = run_query("SELECT count(*) FROM (SELECT value FROM a ORDER BY 1)", record_count);
    assert!(
        matches!(result, Err(QueryError::MemoryExceeded(message)) if message.contains("memory"))
    );
}

#[test]
fn aggregate_of_a_full_page_fits_in_the_small_reservation() {
    let limits = Limits { memory_bytes: 1 << 20, is_expired: Arc::new(|| false) };
    let sql = "SELECT value ->> 'lane', avg(value ->> 'weight') FROM a GROUP BY 1";
    let (_, scans) = Query::prepare(sql, limits.clone()).unwrap();
    let mut buffer = RecordBuffer::new(0, &scans[0].sql);
    for offset in 0.. {
        let value = format!(r#"{{"lane":{},"weight":{offset},"note":"{:70}"}}"#, offset % 50, "");
        if buffer.add_record((offset, 0), (None, Some(value.as_bytes())), std::iter::empty()) {
            break;
        }
    }
    evaluate_fragment(&scans[0].sql, buffer, limits).unwrap();
}

#[test]
fn errors_name_their_cause() {
    let nest_extractions = |depth| {
        let (start, end) = ("json_extract('' || ".repeat(depth), ", '$')".repeat(depth));
        format!("SELECT {start}zeroblob(1e9){end}")
    };
    for (sql, expected) in [
        ("SELECT key,\n  'é', vale FROM a", "line 2, column 8: no such column: vale"),
        ("SELECT \"vale\" FROM a", "line 1, column 8: no such column"),
        ("SELECT * FROM what-if", "line 1, column 19: near \"-\": syntax error; put a name"),
        ("SELECT * FROM orders.v1", "in double quotes"),
        ("SELECT * FROM a WHERE ", "line 1, column 22: incomplete input"),
        ("SELECT 'a", "line 1, column 8"),
        ("SELECT rowid FROM a", "line 1, column 8: the name rowid is reserved"),
        ("SELECT 0X1F", "line 1, column 8: write a number as"),
        ("SELECT 'a' NOT GLOB 'b'", "unsupported syntax"),
        ("SELECT load_extension('x')", "not authorized"),
        ("", "exactly one SELECT"),
        ("SELECT ?", "exactly one SELECT"),
        ("SELECT 1; SELECT 2", "exactly one SELECT"),
        ("SELECT 1; PRAGMA hard_heap_limit = 1", "exactly one SELECT"),
        ("ATTACH 'file' AS other", "exactly one SELECT"),
        ("WITH x AS (SELECT 1) DELETE FROM a", "exactly one SELECT"),
        (
            "WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n FROM x) SELECT count(*) FROM x",
            "time limit",
        ),
        (
            "WITH RECURSIVE x(n) AS (SELECT 1 UNION SELECT printf('%0999d', n + 1) FROM x) SELECT count(*) FROM x",
            "memory limit",
        ),
        (&format!("SELECT 1 FROM a WHERE 0{}", " AND 0".repeat(2500)), "100 uses of AND"),
        (&format!("SELECT key{} FROM a", "  IN()".repeat(2700)), "depth of at most 100"),
        (&nest_extractions(5), "exceeds 2097152 bytes"),
        (&nest_extractions(19), "at most 1500 expressions"),
        (&format!("WITH u AS (SELECT *{} FROM a) SELECT 1", ",*".repeat(4000)), "not 4001 and 1"),
        (&format!("WITH u AS (SELECT 1 FROM a{}) SELECT 1", ",a".repeat(150)), "not 0 and 151"),
        (&format!("SELECT 'a' LIKE '{}'", "a".repeat(1001)), "pattern too complex"),
        ("SELECT replace(printf('%.*c', 3e3, 'a'), 'a', printf('%.*c', 1e3, 'b'))", "memory limit"),
        ("SELECT zeroblob(1e9)", "exceeds 2097152 bytes"),
        (&format!("SELECT 1{}", "+1".repeat(8000)), "too large"),
        (&format!("SELECT {}1{}", "(".repeat(99), ")".repeat(99)), "nested parentheses"),
        (&format!("SELECT 1{}", " ".repeat(20_000)), "at most 16384 bytes"),
    ] {
        let message = run_query(sql, 0).map(drop).expect_err(sql).to_string();
        assert!(message.contains(expected), "{sql:.100}: {message}");
    }
}

#[test]
fn quadratic_functions_refuse_long_arguments() {
    let (text, other) = ("printf('%.*c', 2e6, 'a')", "printf('%.*c', 15e4, 'b') || 'a'");
    for name in ["instr", "ltrim", "rtrim", "trim", "unhex", "like", "glob", "json_patch"] {
        let sql = format!("SELECT {name}({text}, {other})");
        let message = run_query(&sql, 0).map(drop).expect_err(name).to_string();
        assert!(message.contains("arguments of 2000000 and 150001 bytes"), "{name}: {message}");
    }
}

#[test]
fn invalid_json_is_null_and_counted() {
    let sql = "\u{feff}SELECT count(json_extract(key, '$.a')) FROM a WHERE key = 'k1';\r\n";
    let (table, read_count) = run_query(sql, 40).unwrap();
    assert!(read_count > 0);
    assert_eq!((&*table.rows[0][0], table.invalid_json_count), ("Integer(0)", read_count as u64));
}

#[test]
fn subquery_with_json_type_keeps_no_valid_document() {
    let sql =
        "SELECT count(*) FROM (SELECT json_type(value, '$.lane') AS t FROM a) WHERE t = 'text'";
    let (table, _) = run_query(sql, 30_000).unwrap();
    assert_eq!(table.rows, run_query("SELECT 90000", 1).unwrap().0.rows);
    let error = run_query(&sql.replace("value", "key"), 10).map(drop).unwrap_err();
    assert!(error.to_string().contains("malformed JSON"), "{error}");
}

#[test]
fn oid_is_an_alias_and_no_row_id() {
    for sql in [
        "SELECT CAST(timestamp AS INT) AS oid FROM a WHERE oid > 15 ORDER BY -oid",
        "SELECT timestamp AS oid FROM a WHERE oid > (SELECT 15) ORDER BY -oid",
    ] {
        let expected = run_query(&sql.replace("oid", "id"), 3).unwrap().0.rows;
        assert_eq!(run_query(sql, 3).unwrap().0.rows, expected, "{sql}");
    }
    for sql in ["SELECT oid FROM a", "SELECT a.offset FROM a, b WHERE a.oid = 1"] {
        let error = run_query(sql, 3).map(drop).unwrap_err();
        assert!(error.to_string().contains("no such column"), "{error}");
    }
}
