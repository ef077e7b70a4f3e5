//! Standard output, as text or as JSON.

use std::fmt::Display;
use std::io::{self, BufWriter, Stdout, Write};

use forklog_api::allow_long_escapes;
use serde::Serialize;

/// The reader of standard output has exited, as `head` does. A command that only streams data ends
/// with success.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

pub struct Output {
    pub is_json: bool,
    writer: BufWriter<Stdout>,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, writer: BufWriter::with_capacity(1 << 16, io::stdout()) }
    }

    /// Prints `value` as one line of JSON, or the text that `format_text` returns. A closed output is
    /// no error, so the command still finishes and reports its own outcome.
    pub fn print_result(
        &mut self,
        value: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        match self.print_item(value, format_text) {
            Err(error) if error.is::<OutputClosed>() => Ok(()),
            result => result,
        }
    }

    /// Like [`Self::print_result`], for an item of a stream, which a closed output ends.
    pub fn print_item(
        &mut self,
        value: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        let text = match self.is_json {
            true => allow_long_escapes(|| serde_json::to_string(value))?,
            false => format_text(),
        };
        self.print_line(text.trim_end())
    }

    pub fn print_line(&mut self, line: &str) -> anyhow::Result<()> {
        self.write_with(|writer| writeln!(writer, "{line}"))
    }

    /// Calls `write` with a buffered writer, and flushes it.
    pub fn write_with(
        &mut self,
        write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        write(&mut self.writer).and_then(|()| self.writer.flush()).map_err(|error| {
            match error.kind() {
                io::ErrorKind::BrokenPipe => OutputClosed.into(),
                _ => anyhow::Error::new(error).context("cannot write to standard output"),
            }
        })
    }
}

/// A longer cell does not widen the other rows.
const MAX_ALIGNED_WIDTH: usize = 300;

/// Aligns `rows` in columns under `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_columns(std::iter::once(header.map(String::from)).chain(rows).collect())
}

/// Aligns one name and value on each line.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    format_columns(fields.into_iter().map(|(name, value)| [name.into(), value]).collect())
}

/// Formats an absent value as `-`.
pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

pub fn format_list(values: &[impl Display]) -> String {
    let items: Vec<_> = values.iter().map(ToString::to_string).collect();
    if items.is_empty() { "-".into() } else { items.join(",") }
}

/// Clients choose group IDs and client IDs, which must not break a row or control the terminal.
fn escape_control_characters(cell: &mut String) {
    if cell.contains(char::is_control) {
        let escape =
            |c: char| if c.is_control() { c.escape_default().to_string() } else { c.into() };
        *cell = cell.chars().map(escape).collect();
    }
}

/// Aligns `rows`, which have equal lengths.
pub fn format_columns(mut rows: Vec<impl AsMut<[String]>>) -> String {
    let mut widths = Vec::new();
    for row in rows.iter_mut().map(AsMut::as_mut) {
        widths.resize(row.len(), 0);
        for (cell, width) in row.iter_mut().zip(&mut widths) {
            escape_control_characters(cell);
            *width = cell.chars().count().clamp(*width, MAX_ALIGNED_WIDTH);
        }
    }
    let mut text = String::new();
    for mut row in rows {
        for (cell, width) in row.as_mut().iter().zip(&widths) {
            text += &format!("{cell:width$}  ");
        }
        text.truncate(text.trim_end_matches(' ').len());
        text.push('\n');
    }
    text
}

#[cfg(test)]
mod tests {
    #[test]
    fn escapes_control_characters_in_tables() {
        let table = super::format_table(["GROUP", "STATE"], [["a\n\x1bé".into(), "Empty".into()]]);
        assert_eq!(table, "GROUP       STATE\na\\n\\u{1b}é  Empty\n");
    }
}
