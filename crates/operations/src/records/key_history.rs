//! Keeps an append by Murmur2 from separating a key from its history, which librdkafka placed by CRC32.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::{NewRecord, PageLimits, RecordFilter};
use forklog_cluster::protocol::{Filter, Scan};
use forklog_cluster::{RequestError, Result};
use forklog_kafka::partitioner::{select_crc32_partition, select_partition};
use forklog_logs::Target;
use tokio::time::timeout;

use super::routing::TargetReader;

const SAMPLE_LIMITS: PageLimits =
    PageLimits { record_count: 32, byte_count: 64 << 10, max_value_bytes: Some(0) };
/// An append must not depend on another partition's leader, or on the object store.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
/// If the sample's other keys are placed by CRC32, this many of the latest records are searched.
const SEARCHED_RECORD_COUNT: i64 = 10_000;
/// Bounds each sample and search, since no quota does.
const MAX_SEARCHED_BYTES: u64 = 16 << 20;
const MIN_CRC32_KEY_COUNT: usize = 8;
const MIN_CRC32_MATCH_PERCENT: usize = 90;

/// Whether CRC32 explains nearly all `samples`, the latest keys of `partition`.
fn is_placed_by_crc32(samples: &BTreeSet<&[u8]>, partition: u32, partition_count: usize) -> bool {
    let count_matches = |select: fn(&[u8], usize) -> i32| {
        samples.iter().filter(|key| select(key, partition_count) as u32 == partition).count()
    };
    let crc32_count = count_matches(select_crc32_partition);
    crc32_count >= MIN_CRC32_KEY_COUNT
        && crc32_count * 100 >= samples.len() * MIN_CRC32_MATCH_PERCENT
        && crc32_count > count_matches(select_partition)
}

/// Returns one of `keys`, for which CRC32 selects `partition`, whose history the latest records show
/// there. Other keys prove nothing, since a topic can have producers of both kinds.
async fn find_crc32_history<'a>(
    reader: TargetReader<'_>,
    partition: u32,
    keys: BTreeSet<&'a [u8]>,
) -> Result<Option<&'a [u8]>> {
    let placement = reader.target.get_placement();
    let partition_count = placement.partition_count as usize;
    let scan = Scan {
        offset: Some(-i64::from(SAMPLE_LIMITS.record_count)),
        end_offset: None,
        filter: Filter::ALL,
        limits: SAMPLE_LIMITS,
        max_scan_bytes: MAX_SEARCHED_BYTES,
        is_own_only: false,
    };
    let page = reader.scan_without_quota(partition, scan.clone()).await?;
    let samples = page.records.iter().filter_map(|record| record.key.as_deref()).collect();
    if !is_placed_by_crc32(&samples, partition, partition_count) {
        let map = reader.access.cluster.map.load();
        let topic = map.get_topic_by_id(placement.root_id);
        let has_grown = topic.is_none_or(|topic| !topic.earlier_partition_counts.is_empty());
        let is_earlier_murmur2_partition = |key: &[u8]| {
            // With 2^32 partitions, the partition is the key's hash.
            let hash = select_partition(key, 1 << 32) as usize;
            has_grown && (1..partition_count).any(|count| hash % count == partition as usize)
        };
        let mut keys = keys.into_iter();
        return Ok(keys.find(|key| samples.contains(key) && !is_earlier_murmur2_partition(key)));
    }
    if let Some(key) = keys.iter().find(|key| samples.contains(*key)) {
        return Ok(Some(key));
    }
    for key in keys {
        let filter =
            Filter::parse(RecordFilter { key: Some(key.into()), ..Default::default() }, 0)?;
        let limits = PageLimits { record_count: 1, ..SAMPLE_LIMITS };
        let offsets =
            page.start_offset.max(page.end_offset - SEARCHED_RECORD_COUNT)..page.end_offset;
        if search_backward(reader, partition, offsets, Scan { filter, limits, ..scan }).await? {
            return Ok(Some(key));
        }
    }
    Ok(None)
}

/// Whether `scan` matches in `offsets`. A scan reads forward, so this one is split into growing
/// ranges from the end, and its `max_scan_bytes` go to the latest records first.
async fn search_backward(
    reader: TargetReader<'_>,
    partition: u32,
    mut offsets: Range<i64>,
    mut scan: Scan,
) -> Result<bool> {
    let mut record_count = i64::from(SAMPLE_LIMITS.record_count);
    while !offsets.is_empty() && scan.max_scan_bytes > 0 {
        let start_offset = offsets.start.max(offsets.end - record_count);
        (scan.offset, scan.end_offset) = (Some(start_offset), Some(offsets.end));
        let page = reader.scan_without_quota(partition, scan.clone()).await?;
        if !page.records.is_empty() {
            return Ok(true);
        }
        scan.max_scan_bytes = scan.max_scan_bytes.saturating_sub(page.scanned_bytes);
        (offsets.end, record_count) = (start_offset, 4 * record_count);
    }
    Ok(false)
}

/// Fails if the history of a key of `records` is known to be in another partition than `partition`.
pub(super) async fn check_key_history(
    access: &LogAccess,
    principal: &Principal,
    (target, partition): (&Target, u32),
    records: &[NewRecord],
) -> Result<()> {
    let partition_count = target.get_placement().partition_count as usize;
    let mut candidates = BTreeMap::<u32, BTreeSet<&[u8]>>::new();
    let keys = records.iter().filter_map(|record| record.key.as_deref());
    for key in keys.filter(|key| !key.is_empty()) {
        let crc32_partition = select_crc32_partition(key, partition_count) as u32;
        candidates.entry(crc32_partition).or_default().insert(key);
    }
    candidates.remove(&partition);
    // The refusal shows which keys the partition has.
    if candidates.is_empty() || principal.authorize(Permission::Use, target).is_err() {
        return Ok(());
    }
    let reader = TargetReader { access, principal, target, class: principal.get_class(target) };
    let check = Box::pin(async {
        for (crc32_partition, keys) in candidates {
            if let Ok(Some(key)) = find_crc32_history(reader, crc32_partition, keys).await {
                return Some((key, crc32_partition));
            }
        }
        None
    });
    if let Ok(Some((key, crc32_partition))) = timeout(SAMPLE_TIMEOUT, check).await {
        return Err(RequestError::invalid_request(format!(
            "Murmur2 selects partition {partition} for the key \"{}\", but the stored records are \
             placed by librdkafka's CRC32: name partition {crc32_partition} to append to the key's history",
            key[..key.len().min(80)].escape_ascii()
        )));
    }
    Ok(())
}
