//! Splits the input of `forklog produce` into lines, and parses JSON records.

use std::io::BufRead;

use anyhow::{Context, ensure};
use encoding_rs::{Encoding, UTF_8};
use forklog_api::{Blob, Header};
use serde::Deserialize;

/// Reads lines that end with LF, CRLF or CR, as Kafka's console producer does.
pub struct LineReader<R> {
    input: R,
    max_line_bytes: usize,
    line: Vec<u8>,
    line_number: u64,
    follows_carriage_return: bool,
}

impl<R: BufRead> LineReader<R> {
    pub fn new(input: R, max_line_bytes: usize) -> Self {
        Self {
            input,
            max_line_bytes,
            line: Vec::new(),
            line_number: 0,
            follows_carriage_return: false,
        }
    }

    /// Returns the next line's number and its bytes, without the ending or a byte order mark.
    pub fn read_line(&mut self) -> anyhow::Result<Option<(u64, &[u8])>> {
        self.line.clear();
        self.line_number += 1;
        let has_ending = loop {
            let bytes = self.input.fill_buf().context("cannot read the input")?;
            if std::mem::take(&mut self.follows_carriage_return) && bytes.starts_with(b"\n") {
                self.input.consume(1);
                continue;
            }
            let end_index = memchr::memchr2(b'\r', b'\n', bytes);
            let length = end_index.unwrap_or(bytes.len());
            let (number, limit) = (self.line_number, self.max_line_bytes);
            ensure!(self.line.len() + length <= limit, "line {number} exceeds {limit} bytes");
            self.line.extend_from_slice(&bytes[..length]);
            self.follows_carriage_return = bytes.get(length) == Some(&b'\r');
            self.input.consume(length + usize::from(end_index.is_some()));
            if end_index.is_some() || length == 0 {
                break end_index.is_some();
            }
        };
        let mut line = &self.line[..];
        if let Some((encoding, length)) = Encoding::for_bom(line).filter(|_| self.line_number == 1)
        {
            ensure!(
                encoding == UTF_8,
                "the input starts with a UTF-16 byte order mark: convert it with `iconv -f UTF-16 -t UTF-8`"
            );
            line = &line[length..];
        }
        Ok((has_ending || !line.is_empty()).then_some((self.line_number, line)))
    }
}

/// A line of `forklog consume --json`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonRecord {
    pub partition: Option<i32>,
    /// The log assigns it.
    #[serde(rename = "offset")]
    _offset: Option<i64>,
    pub timestamp_ms: Option<i64>,
    pub key: Option<Blob>,
    /// It is required, so that a mistake does not become a tombstone.
    #[serde(deserialize_with = "Option::deserialize")]
    pub value: Option<Blob>,
    pub headers: Option<Vec<Header>>,
}

pub fn parse_json_record(line: &[u8]) -> anyhow::Result<JsonRecord> {
    // Serde would also take an array for a struct.
    ensure!(line.trim_ascii_start().starts_with(b"{"), "expected one JSON object on each line");
    Ok(serde_json::from_slice(line)?)
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::LineReader;

    #[test]
    fn every_short_input_is_split_like_its_normalized_text() {
        for (length, capacity) in (0..8).flat_map(|length| [(length, 1), (length, 3)]) {
            for number in 0..3usize.pow(length) {
                let get_character = |index| ['a', '\r', '\n'][number / 3usize.pow(index) % 3];
                let text = String::from_iter((0..length).map(get_character));
                let input = format!("\u{feff}{text}");
                let mut reader =
                    LineReader::new(BufReader::with_capacity(capacity, input.as_bytes()), 10);
                for expected in text.replace("\r\n", "\n").replace('\r', "\n").lines() {
                    assert_eq!(reader.read_line().unwrap().unwrap().1, expected.as_bytes());
                }
                assert_eq!(reader.read_line().unwrap(), None, "{text:?}");
            }
        }
    }
}
