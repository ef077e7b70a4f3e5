//! The names of topic configs, and the formats of their values.

use std::collections::BTreeMap;

pub const FORK_PARENT: &str = "fork.parent";
pub const FORK_OFFSETS: &str = "fork.offsets";
pub const FORK_TIMESTAMP: &str = "fork.timestamp";
pub const FORK_PARTITIONS: &str = "fork.partitions";
pub const FORK_HISTORY_MS: &str = "fork.history.ms";
pub const FORK_LEASE_MS: &str = "fork.lease.ms";
pub const FORK_MODE: &str = "fork.mode";
/// Read-only: the end of the fork's lease, in epoch milliseconds.
pub const FORK_EXPIRES_AT_MS: &str = "fork.expires.at.ms";
/// Internal, beside [`FORK_PARTITIONS`]: a time that is not after the fork's creation. Its
/// `created_at_ms` is from a clock that can be ahead.
pub const FORK_MIN_CREATED_AT_MS: &str = "fork.min.created.at.ms";
pub const FORK_STOPPED: &str = "fork.stopped";
/// Lets the forks of a topic or fork be promoted into it. It is off because a promotion appends to the
/// parent irreversibly. Turn it on where writes are validated on a fork first. See
/// `journal/decisions/promotion.md`.
pub const FORK_PROMOTE_ENABLE: &str = "fork.promote.enable";
pub const RETENTION_MS: &str = "retention.ms";
pub const RETENTION_BYTES: &str = "retention.bytes";
pub const LOCAL_RETENTION_MS: &str = "local.retention.ms";
pub const MAX_MESSAGE_BYTES: &str = "max.message.bytes";
pub const MESSAGE_TIMESTAMP_AFTER_MAX_MS: &str = "message.timestamp.after.max.ms";
pub const MESSAGE_TIMESTAMP_BEFORE_MAX_MS: &str = "message.timestamp.before.max.ms";
pub const MESSAGE_TIMESTAMP_TYPE: &str = "message.timestamp.type";
/// A value of [`MESSAGE_TIMESTAMP_TYPE`].
pub const LOG_APPEND_TIME: &str = "LogAppendTime";
pub const COMPRESSION_TYPE: &str = "compression.type";
pub const CLEANUP_POLICY: &str = "cleanup.policy";
pub const DELETE_RETENTION_MS: &str = "delete.retention.ms";
pub const MIN_COMPACTION_LAG_MS: &str = "min.compaction.lag.ms";
pub const MAX_COMPACTION_LAG_MS: &str = "max.compaction.lag.ms";
pub const MIN_CLEANABLE_DIRTY_RATIO: &str = "min.cleanable.dirty.ratio";
pub const SEGMENT_BYTES: &str = "segment.bytes";
pub const SEGMENT_MS: &str = "segment.ms";
pub const PARTITIONER: &str = "partitioner";
pub const PRODUCER_IDEMPOTENCE_REQUIRED: &str = "producer.idempotence.required";
/// A config of a creation alone, which no topic or fork keeps.
pub const NAME_REUSE: &str = "name.reuse";

/// The length at which an error message truncates the input that it quotes.
const MAX_QUOTED_CHARACTERS: usize = 40;

/// Parses fork points such as `0:1200,7:88`. An empty text names no partition.
pub fn parse_fork_offsets(text: &str) -> Result<BTreeMap<u32, i64>, String> {
    let mut offsets = BTreeMap::new();
    if text.trim().is_empty() {
        return Ok(offsets);
    }
    for item in text.split(',') {
        let (partition, offset) = item.split_once(':').ok_or_else(|| {
            format!("expected PARTITION:OFFSET, such as 0:1200, but got {}", quote_input(item))
        })?;
        let partition = parse_partition(partition)?;
        let offset = offset.trim().parse().ok().filter(|offset| *offset >= 0).ok_or_else(|| {
            format!(
                "the offset {} of partition {partition} is not a non-negative integer",
                quote_input(offset)
            )
        })?;
        if offsets.insert(partition, offset).is_some() {
            return Err(format!("partition {partition} has more than one offset"));
        }
    }
    Ok(offsets)
}

/// The inverse of [`parse_fork_offsets`].
pub fn format_fork_offsets(offsets: &BTreeMap<u32, i64>) -> String {
    let items = offsets.iter().map(|(partition, offset)| format!("{partition}:{offset}"));
    items.collect::<Vec<_>>().join(",")
}

/// Parses partitions and inclusive ranges such as `0-9,42`. The result is sorted and unique, and
/// every partition is below `partition_count`.
pub fn parse_partitions(text: &str, partition_count: u32) -> Result<Vec<u32>, String> {
    Ok(parse_partition_ranges(text, partition_count)?.into_iter().flatten().collect())
}

/// The partitions of [`parse_partitions`], as sorted and disjoint ranges.
pub fn parse_partition_ranges(
    text: &str,
    partition_count: u32,
) -> Result<Vec<std::ops::Range<u32>>, String> {
    if text.trim().is_empty() {
        return Err("expected partitions, such as 0-9,42, but got an empty value".into());
    }
    let mut last_by_first = BTreeMap::new();
    for item in text.split(',') {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let (Ok(first), Ok(last)) = (parse_partition(first), parse_partition(last)) else {
            return Err(format!(
                "expected a partition or a range, such as 42 or 0-9, but got {}",
                quote_input(item)
            ));
        };
        if first > last {
            return Err(format!("the partition range {first}-{last} is descending"));
        }
        if last >= partition_count {
            return Err(format!(
                "partition {last} does not exist: the partition count is {partition_count}"
            ));
        }
        let longest = last_by_first.entry(first).or_insert(last);
        *longest = last.max(*longest);
    }
    let (mut ranges, mut next) = (Vec::new(), 0);
    for (first, last) in last_by_first {
        if next <= last {
            ranges.push(first.max(next)..last + 1);
            next = last + 1;
        }
    }
    Ok(ranges)
}

/// The inverse of [`parse_partitions`], for sorted and unique `partitions`.
pub fn format_partitions(partitions: &[u32]) -> String {
    let runs = partitions.chunk_by(|previous, next| previous.checked_add(1) == Some(*next));
    let items = runs.map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    items.collect::<Vec<_>>().join(",")
}

/// Parses epoch milliseconds or an RFC 3339 time, and returns epoch milliseconds.
pub fn parse_timestamp(text: &str) -> Result<i64, String> {
    let text = text.trim();
    let parse_rfc_3339 = || {
        // Rounding up keeps "the first record at or after that time" exact.
        let nanoseconds = u128::try_from(text.parse::<jiff::Timestamp>().ok()?.as_nanosecond());
        i64::try_from(nanoseconds.ok()?.div_ceil(1_000_000)).ok()
    };
    text.parse().ok().or_else(parse_rfc_3339).filter(|time_ms| *time_ms >= 0).ok_or_else(|| {
        format!(
            "expected epoch milliseconds or an RFC 3339 time after 1970, such as \
             2030-01-31T08:00:00Z, but got {}",
            quote_input(text)
        )
    })
}

fn parse_partition(text: &str) -> Result<u32, String> {
    text.trim()
        .parse()
        .map_err(|_| format!("the partition {} is not a non-negative integer", quote_input(text)))
}

fn quote_input(text: &str) -> String {
    let text = text.trim();
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((length, _)) => format!("{:?}...", &text[..length]),
        None => format!("{text:?}"),
    }
}
