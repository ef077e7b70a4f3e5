//! `forklog produce`: one record for each line of standard input.

pub mod input;
mod routing;

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::NonEmptyStringValueParser;
use forklog_api::{MAX_MESSAGE_BYTES, Partitioner};
use forklog_client::{
    BatchReport, Client, Compression, Producer, ProducerConfig, ProducerRecord, RecordHeader,
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::timeout;

use self::input::{LineReader, parse_json_record};
use self::routing::RecordRouter;
use crate::output::Output;
use crate::partitions::check_partition_exists;
use crate::progress::Progress;

/// Bounds the memory that input without line breaks takes. The server has its own limit.
const MAX_LINE_BYTES: usize = 32 << 20;
/// JSON escapes a control character with this many bytes.
const MAX_JSON_EXPANSION: usize = 6;
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum InputFormat {
    /// Each line is a value, or a key and a value
    Text,
    /// Each line is a record as `consume --json` prints it
    Json,
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  echo loaded | forklog produce shipments
  printf 'truck-7=loaded\\ntruck-9=delayed\\n' | forklog produce shipments --key-separator =
  forklog produce what-if --partition 3 --compression zstd < events.jsonl
  forklog consume shipments --until-end --json | forklog produce copy --input-format json")]
pub struct ProduceArguments {
    /// The topic or fork
    name: String,
    /// The partition of every record [default: by key, or spread over all]
    #[arg(long, value_name = "INDEX", value_parser = clap::value_parser!(i32).range(0..))]
    partition: Option<i32>,
    /// How keys select partitions: murmur2, crc32 or fnv1a [default: the config partitioner]
    #[arg(long, value_name = "NAME", conflicts_with = "partition")]
    partitioner: Option<Partitioner>,
    /// The form of the lines
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    input_format: InputFormat,
    /// The key of every record
    #[arg(long, conflicts_with = "key_separator")]
    key: Option<String>,
    /// Split each line into key and value at the first occurrence of this text
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    key_separator: Option<String>,
    /// none, gzip, snappy, lz4 or zstd
    #[arg(long, value_name = "CODEC", default_value_t)]
    compression: Compression,
}

#[derive(Default, Serialize)]
struct DeliverySummary {
    record_count: usize,
    /// For each partition that was written to, the offset of the last record.
    last_offsets: BTreeMap<i32, i64>,
    #[serde(skip)]
    has_failure: bool,
}

impl DeliverySummary {
    fn add_report(&mut self, report: &BatchReport) {
        let Ok(base_offset) = report.result else {
            self.has_failure = true;
            return;
        };
        self.record_count += report.record_count;
        let last_offset = self.last_offsets.entry(report.partition.partition).or_default();
        *last_offset = (base_offset + report.record_count as i64 - 1).max(*last_offset);
    }
}

pub async fn run_produce(
    arguments: ProduceArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let name = &arguments.name;
    ensure!(
        arguments.input_format == InputFormat::Text
            || (arguments.key.is_none() && arguments.key_separator.is_none()),
        "--input-format json takes neither --key nor --key-separator, since each record has its key"
    );
    // A wrong name or partition is reported before any input is read.
    check_partition_exists(client, name, arguments.partition.unwrap_or(0)).await?;

    let summary = Arc::new(Mutex::new(DeliverySummary::default()));
    let callback_summary = summary.clone();
    let progress = (!io::stdin().is_terminal()).then(|| Progress::start("records appended", None));
    let progress = Arc::new(Mutex::new(progress));
    let callback_progress = progress.clone();
    let config = ProducerConfig {
        compression: arguments.compression,
        delivery_timeout: client.get_config().operation_timeout,
        stops_at_failure: true,
        batch_size: select_batch_size(client, name).await,
        on_delivery: Some(Arc::new(move |report| {
            callback_summary.lock().add_report(report);
            callback_progress
                .lock()
                .iter()
                .for_each(|progress| progress.add_items(report.record_count));
        })),
        ..ProducerConfig::default()
    };
    let producer = Producer::new(client, config);
    let send_result = send_lines(&arguments, client, &producer, &summary).await;
    let flush_result = producer.flush().await.map_err(anyhow::Error::from);
    progress.lock().take();

    let summary = summary.lock();
    let noun = if summary.record_count == 1 { "record" } else { "records" };
    let count_text = format!("{} {noun}", summary.record_count);
    flush_result
        .and(send_result)
        .with_context(|| format!("cannot produce to {name} ({count_text} acknowledged)"))?;
    output.print_result(&*summary, || format!("Appended {count_text} to {name}."))
}

/// Leaves a tenth of `max.message.bytes` for a codec's expansion. Appends need no controller, but
/// a description does, so the default applies without one.
async fn select_batch_size(client: &Client, name: &str) -> usize {
    let config =
        timeout(DESCRIPTION_TIMEOUT, client.describe_config(name, MAX_MESSAGE_BYTES)).await;
    let limit = config.ok().and_then(|value| value.ok()??.parse::<usize>().ok());
    limit.map_or(usize::MAX, |limit| limit / 10 * 9).min(ProducerConfig::default().batch_size)
}

/// Returns at the end of the input, or after a failed delivery.
async fn send_lines(
    arguments: &ProduceArguments,
    client: &Client,
    producer: &Producer,
    summary: &Mutex<DeliverySummary>,
) -> anyhow::Result<()> {
    let is_json = arguments.input_format == InputFormat::Json;
    let max_line_bytes = MAX_LINE_BYTES * if is_json { MAX_JSON_EXPANSION } else { 1 };
    let mut router = RecordRouter::new(arguments, client, producer).await?;
    let mut send_record = async |record: ProducerRecord<'_>| {
        let partition = router.select_partition(record.partition, record.key).await?;
        producer.send(ProducerRecord { partition, ..record }).await?;
        anyhow::Ok(())
    };
    let mut lines = LineReader::new(io::stdin().lock(), max_line_bytes);
    while let Some((line_number, line)) = lines.read_line()?
        && !summary.lock().has_failure
    {
        let result = if !is_json {
            let Some(record) = parse_text_record(arguments, line_number, line)? else { continue };
            send_record(record).await
        } else if line.trim_ascii().is_empty() {
            continue;
        } else {
            let record = parse_json_record(line)
                .with_context(|| format!("line {line_number} is not a record"))?;
            let headers = record.headers.iter().flatten();
            let headers = headers
                .map(|header| RecordHeader { key: &header.key, value: header.value.as_deref() });
            send_record(ProducerRecord {
                topic: &arguments.name,
                partition: record.partition,
                key: record.key.as_deref(),
                value: record.value.as_deref(),
                headers: &Vec::from_iter(headers),
                timestamp: record.timestamp_ms,
            })
            .await
        };
        result.with_context(|| format!("line {line_number}"))?;
    }
    Ok(())
}

/// Returns `None` for a blank line among lines with keys.
fn parse_text_record<'a>(
    arguments: &'a ProduceArguments,
    line_number: u64,
    line: &'a [u8],
) -> anyhow::Result<Option<ProducerRecord<'a>>> {
    let (key, value) = match &arguments.key_separator {
        Some(separator) => {
            let Some(index) = memchr::memmem::find(line, separator.as_bytes()) else {
                let is_blank = line.trim_ascii().is_empty();
                ensure!(is_blank, "line {line_number} has no separator {separator:?}");
                return Ok(None);
            };
            (Some(&line[..index]), &line[index + separator.len()..])
        }
        None => (arguments.key.as_deref().map(str::as_bytes), line),
    };
    Ok(Some(ProducerRecord { key, ..ProducerRecord::new(&arguments.name, value) }))
}
