//! `forklog fork diff`.

use std::fmt::Write;

use forklog_api::{
    Blob, ContentDiff, ContentDiffRequest, DiffRequest, DiffSide, ForkDiff, MAX_PAGE_BYTES, Record,
    execute_admin,
};
use forklog_client::Client;

use crate::output::Output;
use crate::progress::Progress;

const PARTITIONS_PER_PAGE: u32 = 10_000;
/// The text form shows one line for each record.
const MAX_SHOWN_VALUE_BYTES: u32 = 200;

#[derive(clap::Args)]
#[command(after_help = "\
Lines with + are the fork's own records, and lines with - are those that its parent has received
since the fork point. `forklog consume` prints the rest. With --content, they are the records that
only the fork or only its parent has.

Examples:
  forklog fork diff what-if
  forklog fork diff rerun:routes --content
  forklog fork diff what-if --records 0")]
pub struct DiffArguments {
    name: String,
    /// The most records to show from each side of each partition [default: 5], or with --content the
    /// most differences [default: 20]
    #[arg(long = "records", value_name = "COUNT")]
    record_limit: Option<u32>,
    /// Compare keys, values and headers, and show only the records that differ
    #[arg(long = "content", conflicts_with = "is_own_only")]
    compares_content: bool,
    /// Show only the partitions in which the fork has own records
    #[arg(long = "own-only")]
    is_own_only: bool,
}

pub async fn print_diff(
    client: &Client,
    DiffArguments { name, record_limit, compares_content, is_own_only }: DiffArguments,
    output: &mut Output,
) -> anyhow::Result<()> {
    let max_value_bytes = (!output.is_json).then_some(MAX_SHOWN_VALUE_BYTES);
    if compares_content {
        let (record_limit, max_bytes) = (record_limit.unwrap_or(20), MAX_PAGE_BYTES);
        let request = ContentDiffRequest { name, record_limit, max_bytes, max_value_bytes };
        let progress = Progress::start_waiting("comparing records");
        let diff = execute_admin!(client, DiffContent(request))?;
        drop(progress);
        return output.print_result(&diff, || format_content_diff(&diff));
    }
    let request = DiffRequest {
        name,
        is_own_only,
        first_partition: 0,
        partition_limit: PARTITIONS_PER_PAGE,
        record_limit: record_limit.unwrap_or(5),
        max_bytes: MAX_PAGE_BYTES,
        max_value_bytes,
    };
    let mut diff = execute_admin!(client, DiffFork(request.clone()))?;
    while let Some(first_partition) = diff.next_partition {
        let page =
            execute_admin!(client, DiffFork(DiffRequest { first_partition, ..request.clone() }))?;
        diff.partitions.extend(page.partitions);
        diff.next_partition = page.next_partition;
    }
    output.print_result(&diff, || format_diff(&diff))
}

/// Escapes all that a terminal could take for a command.
fn format_blob(blob: &Option<Blob>) -> String {
    let escape = |character: char| match character {
        '"' | '\'' => character.to_string(),
        _ => character.escape_debug().to_string(),
    };
    match blob.as_deref().map(|bytes| str::from_utf8(bytes).map_err(|_| bytes)) {
        None => "(null)".into(),
        Some(Ok(text)) => text.chars().map(escape).collect(),
        Some(Err(bytes)) => bytes.escape_ascii().to_string(),
    }
}

fn format_record(record: &Record) -> String {
    let is_cut = record.value.as_ref().is_some_and(|v| v.len() < record.value_size as usize);
    let (key, value) = (format_blob(&record.key), format_blob(&record.value));
    format!("{}  {key}  {value}{}", record.offset, if is_cut { "..." } else { "" })
}

fn format_content_diff(diff: &ContentDiff) -> String {
    let mut text = format!(
        "{} against {}: {} changed, {} added, {} removed, {} equal\n",
        diff.name,
        diff.parent_name,
        diff.changed_record_count,
        diff.added_record_count,
        diff.removed_record_count,
        diff.equal_record_count
    );
    for pair in &diff.differences {
        for (sign, record) in [('-', &pair.parent), ('+', &pair.fork)] {
            text.extend(
                record.iter().map(|r| format!("{sign} {}:{}\n", r.partition, format_record(r))),
            );
        }
    }
    if diff.is_truncated {
        text +=
            &format!("(cut after {} differences; --records shows more)", diff.differences.len());
    }
    text
}

fn write_side(text: &mut String, sign: char, side: &DiffSide) -> std::fmt::Result {
    for record in &side.records {
        writeln!(text, "{sign} {}", format_record(record))?;
    }
    match side.offset_count - side.records.len() as i64 {
        count if count > 0 && !side.records.is_empty() => {
            writeln!(text, "{sign} (more offsets: {count})")
        }
        _ => Ok(()),
    }
}

fn write_diff(text: &mut String, diff: &ForkDiff) -> std::fmt::Result {
    let ForkDiff { name, parent_name, fork_offset_count, parent_offset_count, .. } = diff;
    writeln!(text, "+++ {name}, own offsets: {fork_offset_count}")?;
    match diff.is_parent_readable {
        true => writeln!(
            text,
            "--- {parent_name}, offsets since the fork point: {parent_offset_count}"
        )?,
        false => writeln!(text, "--- {parent_name}: dropped, or not readable by you")?,
    }
    for change in &diff.partitions {
        let (partition, offset) = (change.partition, change.fork_offset);
        let parent_count = change.parent.as_ref().map_or(0, |side| side.offset_count);
        let counts = format!("+{} -{parent_count}", change.fork.offset_count);
        writeln!(text, "@@ partition {partition}, from offset {offset}: {counts}")?;
        write_side(text, '+', &change.fork)?;
        change.parent.iter().try_for_each(|side| write_side(text, '-', side))?;
    }
    Ok(())
}

fn format_diff(diff: &ForkDiff) -> String {
    let mut text = String::new();
    write_diff(&mut text, diff).expect("writing to a String cannot fail");
    text
}
