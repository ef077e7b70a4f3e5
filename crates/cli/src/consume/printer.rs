//! Prints records as text or as JSON lines.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::ensure;
use forklog_api::{Blob, allow_long_escapes};
use forklog_client::{ConsumerError, FetchedRecords, Record, TopicPartition};
use serde::Serialize;

use crate::output::Output;

#[derive(clap::Args)]
pub struct PrintOptions {
    /// Exit after this many records
    #[arg(long, value_name = "COUNT")]
    count: Option<u64>,
    /// Print each record's key and this text before its value
    #[arg(long, value_name = "TEXT")]
    key_separator: Option<String>,
    /// Print PARTITION:OFFSET and a tab before each record
    #[arg(long)]
    print_offsets: bool,
}

pub struct RecordPrinter<'a> {
    options: &'a PrintOptions,
    output: &'a mut Output,
    remaining_count: u64,
    has_skipped: bool,
    /// For each partition, the offset after the last record that reached standard output.
    pub next_offsets: BTreeMap<TopicPartition, i64>,
}

impl<'a> RecordPrinter<'a> {
    pub fn new(options: &'a PrintOptions, output: &'a mut Output) -> Self {
        Self {
            options,
            output,
            remaining_count: options.count.unwrap_or(u64::MAX),
            has_skipped: false,
            next_offsets: BTreeMap::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_count == 0
    }

    /// Call it when a partition continues at its start, since its position was out of range.
    pub fn record_skip(&mut self, error: &ConsumerError) {
        tracing::warn!("{error}; continuing at the partition's start");
        self.has_skipped = true;
    }

    pub fn check_no_skip(&self) -> anyhow::Result<()> {
        ensure!(!self.has_skipped, "the output is incomplete: a position was out of range");
        Ok(())
    }

    /// Prints `records`, up to `--count`.
    pub fn print_records(&mut self, records: &FetchedRecords) -> anyhow::Result<()> {
        let (partition, is_json) = (records.partition.partition, self.output.is_json);
        let mut next_offset = records.next_offset;
        let mut decode_result = Ok(());
        self.output.write_with(|writer| {
            let mut write_result = Ok(());
            decode_result = records.for_each_record(|record| {
                if self.remaining_count == 0 || write_result.is_err() {
                    next_offset = next_offset.min(record.offset);
                    return;
                }
                self.remaining_count -= 1;
                write_result = match is_json {
                    true => write_json(writer, partition, record),
                    false => write_text(writer, partition, record, self.options),
                };
            });
            write_result
        })?;
        decode_result?;
        self.next_offsets.insert(records.partition.clone(), next_offset);
        Ok(())
    }
}

fn write_text(
    writer: &mut dyn Write,
    partition: i32,
    record: Record,
    options: &PrintOptions,
) -> io::Result<()> {
    if options.print_offsets {
        write!(writer, "{partition}:{}\t", record.offset)?;
    }
    if let Some(separator) = &options.key_separator {
        writer.write_all(record.key.unwrap_or_default())?;
        writer.write_all(separator.as_bytes())?;
    }
    writer.write_all(record.value.unwrap_or_default())?;
    writer.write_all(b"\n")
}

#[derive(Serialize)]
struct JsonRecord {
    partition: i32,
    offset: i64,
    timestamp_ms: i64,
    key: Option<Blob>,
    value: Option<Blob>,
    headers: Vec<(Blob, Option<Blob>)>,
}

fn write_json(writer: &mut dyn Write, partition: i32, record: Record) -> io::Result<()> {
    let headers = record.headers.map(|header| (header.key.into(), header.value.map(Into::into)));
    let record = JsonRecord {
        partition,
        offset: record.offset,
        timestamp_ms: record.timestamp,
        key: record.key.map(Into::into),
        value: record.value.map(Into::into),
        headers: headers.collect(),
    };
    allow_long_escapes(|| serde_json::to_writer(&mut *writer, &record))?;
    writer.write_all(b"\n")
}
