//! The file of `--edits`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use forklog_api::{Edit, MAX_EDIT_BYTES, MAX_EDIT_COUNT, parse_edit_error};
use forklog_client::ClientError;

use crate::produce::input::LineReader;

/// JSON escapes a byte with at most six.
const MAX_FILE_BYTES: usize = 6 * MAX_EDIT_BYTES;

#[derive(Clone, clap::Args)]
pub struct EditFile {
    /// A JSON Lines file, or - for standard input, with records to replace, insert or omit, such as
    /// {"topic": "shipments", "partition": 0, "offset": 7, "operation": "replace", "record": {"value": "x"}}
    #[arg(long = "edits", value_name = "FILE")]
    path: Option<PathBuf>,
    /// That of each edit.
    #[arg(skip)]
    line_numbers: Vec<u64>,
}

impl EditFile {
    pub fn read_edits(&mut self) -> anyhow::Result<Vec<Edit>> {
        let Some(path) = self.path.clone() else { return Ok(Vec::new()) };
        let result = match path.as_os_str() == "-" {
            true => self.parse_edits(std::io::stdin().lock()),
            false => File::open(&path)
                .map_err(Into::into)
                .and_then(|file| self.parse_edits(BufReader::new(file))),
        };
        result.with_context(|| format!("--edits {}", path.display()))
    }

    fn parse_edits(&mut self, input: impl BufRead) -> anyhow::Result<Vec<Edit>> {
        let mut reader = LineReader::new(input, MAX_FILE_BYTES);
        let (mut edits, mut byte_count) = (Vec::new(), 0);
        while let Some((number, line)) = reader.read_line()? {
            byte_count += line.len() + 1;
            ensure!(
                byte_count <= MAX_FILE_BYTES,
                "line {number}: the file exceeds {MAX_FILE_BYTES} bytes"
            );
            let Some(first_byte) = line.trim_ascii().first() else { continue };
            ensure!(
                edits.len() < MAX_EDIT_COUNT,
                "line {number}: the limit is {MAX_EDIT_COUNT} edits"
            );
            // Serde would also take an array for a struct.
            ensure!(*first_byte == b'{', "line {number}: expected one JSON object on each line");
            edits.push(serde_json::from_slice(line).map_err(|error| {
                anyhow!("line {number}: {}", error.to_string().replace(" at line 1 ", " at "))
            })?);
            self.line_numbers.push(number);
        }
        ensure!(!edits.is_empty(), "it has no edit; omit --edits for an unchanged fork");
        Ok(edits)
    }

    /// Names the line, if the cluster has refused an edit.
    pub fn locate_error(&self, error: ClientError) -> anyhow::Error {
        if let (ClientError::Admin(refusal), Some(path)) = (&error, &self.path)
            && let Some((index, problem)) = parse_edit_error(&refusal.message)
            && let Some(number) = self.line_numbers.get(index)
        {
            return anyhow!("--edits {}: line {number}: {problem}", path.display());
        }
        error.into()
    }
}
