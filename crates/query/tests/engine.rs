//! The engine at its limits, and the values that it gives to a query.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use forklog_query::{Cell, Limits, Query, QueryError, RecordBuffer, evaluate_fragment};

type Header<'a> = (&'a [u8], Option<&'a [u8]>);

fn create_limits(memory_bytes: usize) -> Limits {
    Limits { memory_bytes, is_expired: Arc::new(|| false) }
}

/// Runs `sql` on two pages of one record each. Returns the cells, which are text or numbers.
fn run_query(
    sql: &str,
    (value, headers): (&[u8], &[Header]),
    limits: Limits,
    page_delay: Duration,
) -> Result<Vec<String>, QueryError> {
    let (mut query, scans) = Query::prepare(sql, limits.clone())?;
    for (scan_index, scan) in scans.iter().enumerate() {
        for offset in 0..2 {
            std::thread::sleep(page_delay);
            let mut buffer = RecordBuffer::new(0, &scan.sql);
            buffer.add_record((offset, 0), (Some(b"k"), Some(value)), headers.iter().copied());
            query.add_output(scan_index, &evaluate_fragment(&scan.sql, buffer, limits.clone())?)?;
        }
    }
    let convert_cell = |cell: Cell| match cell {
        Cell::Text(bytes) | Cell::Blob(bytes) => (String::from_utf8_lossy(bytes).into(), 0),
        cell => (format!("{cell:?}"), 0),
    };
    Ok(query.compute_result((10, 0), convert_cell)?.rows.concat())
}

#[test]
fn each_memory_limit_gives_the_result_or_a_refusal() {
    let value = [b'X'; 100_000];
    for sql in [
        "SELECT key, lower(value) FROM a",
        "SELECT upper(printf('%.*c', 100000, 'x')), zeroblob(100000)",
        "SELECT lower(value) ->> 'x', zeroblob(100000) ->> 'x' FROM a",
        "SELECT offset FROM a WHERE key = upper(printf('%.*c', 100000, 'x'))",
    ] {
        let run = |bytes| run_query(sql, (&value, &[]), create_limits(bytes), Duration::ZERO);
        let expected = run(8 << 20).unwrap();
        for memory_bytes in (0..1 << 20).step_by(10_000) {
            match run(memory_bytes) {
                Ok(cells) => assert!(cells == expected, "{sql} with {memory_bytes} bytes"),
                Err(QueryError::MemoryExceeded(_)) => {}
                Err(error) => panic!("{sql} with {memory_bytes} bytes: {error}"),
            }
        }
    }
}

#[test]
fn arguments_that_are_no_utf8_give_a_result_or_an_error() {
    for sql in [
        "SELECT * FROM pragma_table_info(CAST(x'ff' AS TEXT))",
        "SELECT 1 FROM a WHERE key = CAST(x'ff' AS TEXT)",
        "SELECT value ->> CAST(x'24ff' AS TEXT) FROM a",
    ] {
        let result = run_query(sql, (b"{}", &[]), create_limits(8 << 20), Duration::ZERO);
        assert!(matches!(result, Ok(_) | Err(QueryError::Invalid(_))), "{sql}");
    }
}

#[test]
fn all_pages_and_the_result_have_one_current_time() {
    let sql = "SELECT count(DISTINCT unixepoch('subsec') + 0 * offset), \
               max(julianday(value)) = julianday('now'), unixepoch() > 1e9 FROM a";
    let cells = run_query(sql, (b"now", &[]), create_limits(8 << 20), Duration::from_millis(5));
    assert_eq!(cells.unwrap(), ["Integer(1)"; 3]);
}

#[test]
fn binary_headers_are_base64() {
    let headers: [Header; 3] = [(b"a", Some(b"\xc8")), (b"b", Some(b"1")), (b"\xc9", None)];
    let sql = "SELECT headers FROM a LIMIT 1";
    let cells = run_query(sql, (b"", &headers), create_limits(8 << 20), Duration::ZERO).unwrap();
    assert_eq!(cells, [r#"{"a":{"base64":"yA=="},"b":"1","{\"base64\":\"yQ==\"}":null}"#]);
}

#[test]
fn oversized_fields_take_no_buffer_and_fail_only_their_readers() {
    let (large, zeros) = (vec![b'x'; 3 << 20], vec![0; 1 << 20]);
    let many_headers: Vec<Header> = vec![(b"", None); 1_000_000];
    let records: [(&[u8], &[Header]); 3] =
        [(&large, &[]), (b"", &[(b"h", Some(&zeros))]), (b"", &many_headers)];
    for record @ (value, headers) in records {
        let mut buffer = RecordBuffer::new(0, "value, headers");
        assert!(!buffer.add_record((0, 0), (None, Some(value)), headers.iter().copied()));
        let run = |sql| run_query(sql, record, create_limits(8 << 20), Duration::ZERO);
        let error = run("SELECT * FROM a").unwrap_err();
        assert!(error.to_string().contains("exceeds 2097152 bytes"), "{error}");
        assert_eq!(run("SELECT count(*) FROM a AS value_headers").unwrap(), ["Integer(2)"]);
    }
}

#[test]
fn time_limit_applies_between_the_calls_of_one_row() {
    let check_count = AtomicU32::new(0);
    let is_expired = Arc::new(move || check_count.fetch_add(1, Ordering::Relaxed) >= 150);
    let sql = format!("SELECT 1{}", ", ltrim(random(), 'a')".repeat(300));
    let limits = Limits { memory_bytes: 8 << 20, is_expired };
    let error = run_query(&sql, (b"", &[]), limits, Duration::ZERO).unwrap_err();
    assert!(error.to_string().contains("time limit"), "{error}");
}
