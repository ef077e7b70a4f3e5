//! `forklog produce`: one record for each line of standard input.

use std::collections::BTreeMap;
use std::io::{self, BufRead, IsTerminal, Read};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::NonEmptyStringValueParser;
use encoding_rs::{Encoding, UTF_8};
use forklog_api::{MAX_MESSAGE_BYTES, Partitioner};
use forklog_client::{
    BatchReport, Client, Compression, Producer, ProducerConfig, ProducerRecord,
    select_crc32_partition,
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, timeout};

use crate::output::Output;
use crate::partitioner::detect_partitioner;
use crate::partitions::{METADATA_INTERVAL, check_partition_exists};
use crate::progress::Progress;

/// Bounds the memory that input without line breaks takes. The server has its own limit.
const MAX_LINE_BYTES: u64 = 32 << 20;
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  echo loaded | forklog produce shipments
  printf 'truck-7=loaded\\ntruck-9=delayed\\n' | forklog produce shipments --key-separator =
  forklog produce what-if --partition 3 --compression zstd < events.jsonl")]
pub struct ProduceArguments {
    /// The topic or fork
    name: String,
    /// The partition of every record [default: by key, or spread over all]
    #[arg(long, value_name = "INDEX", value_parser = clap::value_parser!(i32).range(0..))]
    partition: Option<i32>,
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

/// Murmur2 applies if the records cannot be read in time, since appends must not depend on that.
async fn select_partitioner(client: &Client, arguments: &ProduceArguments) -> Partitioner {
    let has_keys = arguments.key.is_some() || arguments.key_separator.is_some();
    if !has_keys || arguments.partition.is_some() {
        return Partitioner::Murmur2;
    }
    let name = &arguments.name;
    let detection = timeout(DESCRIPTION_TIMEOUT, detect_partitioner(client, name)).await;
    detection.unwrap_or_else(|error| Err(error.into())).unwrap_or_else(|error| {
        eprintln!(
            "warning: keys are placed by Murmur2, since the partitioner of {name} is unknown: {error:#}"
        );
        Partitioner::Murmur2
    })
}

/// Returns at the end of the input, or after a failed delivery.
async fn send_lines(
    arguments: &ProduceArguments,
    client: &Client,
    producer: &Producer,
    summary: &Mutex<DeliverySummary>,
) -> anyhow::Result<()> {
    let is_crc32 = select_partitioner(client, arguments).await == Partitioner::Crc32;
    let mut partition_count =
        if is_crc32 { producer.prepare_topic(&arguments.name).await? } else { 0 };
    let mut input = io::stdin().lock();
    let (mut buffer, mut metadata_time) = (Vec::new(), Instant::now());
    for line_number in 1u64.. {
        buffer.clear();
        let length = input.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut buffer);
        let length = length.context("cannot read standard input")? as u64;
        if length == 0 || summary.lock().has_failure {
            break;
        }
        ensure!(length <= MAX_LINE_BYTES, "line {line_number} exceeds {MAX_LINE_BYTES} bytes");
        ensure!(
            line_number > 1
                || Encoding::for_bom(&buffer).is_none_or(|(encoding, _)| encoding == UTF_8),
            "the input starts with a UTF-16 byte order mark: convert it with `iconv -f UTF-16 -t UTF-8`"
        );
        if metadata_time.elapsed() >= METADATA_INTERVAL {
            // Without an answer, the known partitions stay in use.
            let refresh = client.refresh_topic_metadata(&arguments.name);
            if let Ok(Ok(_)) = timeout(DESCRIPTION_TIMEOUT, refresh).await {
                partition_count = producer.prepare_topic(&arguments.name).await?;
            }
            metadata_time = Instant::now();
        }
        let line = buffer.strip_suffix(b"\r\n").or(buffer.strip_suffix(b"\n")).unwrap_or(&buffer);
        let line = line.strip_prefix(BYTE_ORDER_MARK).filter(|_| line_number == 1).unwrap_or(line);
        let (key, value) = match &arguments.key_separator {
            Some(separator) => {
                let index = memchr::memmem::find(line, separator.as_bytes());
                if index.is_none() && line.trim_ascii().is_empty() {
                    continue;
                }
                let index = index.with_context(|| {
                    format!("line {line_number} has no separator {separator:?}")
                })?;
                (Some(&line[..index]), &line[index + separator.len()..])
            }
            None => (arguments.key.as_deref().map(str::as_bytes), line),
        };
        let record = ProducerRecord::new(&arguments.name, value);
        let partition = match key.filter(|_| is_crc32) {
            Some(key) => Some(select_crc32_partition(key, partition_count)),
            None => arguments.partition,
        };
        producer.send(ProducerRecord { key, partition, ..record }).await?;
    }
    Ok(())
}
