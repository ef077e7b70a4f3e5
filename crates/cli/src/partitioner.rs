//! Finds the partitioner that has placed the keys of a topic or fork, so that a new record joins
//! its key's history.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use forklog_api::{PageLimits, Partitioner, ReadRequest, TopicDescription, execute_admin};
use forklog_client::{Client, select_crc32_partition, select_partition};
use futures::future::try_join_all;

const SAMPLED_PARTITION_COUNT: usize = 8;
const SAMPLED_RECORD_COUNT: u32 = 32;
const MIN_CRC32_MATCH_PERCENT: usize = 90;

/// A key, and the partition that holds it.
type KeySample = (Vec<u8>, u32);

/// Counts the samples that `select` explains with the partition count of `topic` or, if it has grown,
/// with one earlier count. The API does not report earlier counts, so it takes the one that
/// explains the most.
fn count_matches(
    samples: &[KeySample],
    topic: &TopicDescription,
    select: fn(&[u8], usize) -> i32,
) -> usize {
    let partition_count = topic.partition_count;
    let min_count = if topic.has_initial_partition_count { partition_count } else { 1 };
    // With 2^32 partitions, the partition is the key's hash.
    let hashes = samples.iter().map(|(key, partition)| (select(key, 1 << 32) as u32, *partition));
    let hashes = Vec::from_iter(hashes);
    let count_with = |earlier_count: u32| {
        let is_match = |(hash, partition): &&(u32, u32)| {
            [hash % partition_count, hash % earlier_count].contains(partition)
        };
        hashes.iter().filter(is_match).count()
    };
    (min_count..=partition_count).map(count_with).max().unwrap_or(0)
}

/// Returns CRC32 if it explains nearly all of the latest keys of the longest partitions, and more
/// than Murmur2 does.
pub async fn detect_partitioner(client: &Client, name: &str) -> anyhow::Result<Partitioner> {
    let partition_count = client.get_topic_metadata(name).await?.partitions.len();
    if partition_count == 1 {
        return Ok(Partitioner::Murmur2);
    }
    let topic = execute_admin!(client, DescribeTopic { name: name.into() })?;
    let mut ranges = Vec::from_iter(&topic.partitions);
    ranges.retain(|range| range.start_offset < range.end_offset);
    ranges.sort_by_key(|range| Reverse(range.end_offset - range.start_offset));
    let read_samples = async |partition: u32| {
        let limits = PageLimits {
            record_count: SAMPLED_RECORD_COUNT,
            byte_count: 1 << 20,
            max_value_bytes: Some(0),
        };
        let offset = Some(-i64::from(SAMPLED_RECORD_COUNT));
        let request = ReadRequest { offset, ..ReadRequest::new(name.into(), partition, limits) };
        let page = execute_admin!(client, ReadRecords(request))?;
        let keys = page.records.iter().filter_map(|record| record.key.as_deref());
        let keys = BTreeSet::from_iter(keys.filter(|key| !key.is_empty()));
        anyhow::Ok(Vec::from_iter(keys.into_iter().map(|key| (key.to_vec(), partition))))
    };
    let sampled_ranges = ranges.iter().take(SAMPLED_PARTITION_COUNT);
    let reads = sampled_ranges.map(|range| read_samples(range.partition));
    let samples = try_join_all(reads).await?.concat();
    let crc32_count = count_matches(&samples, &topic, select_crc32_partition);
    let is_crc32 = crc32_count * 100 >= samples.len() * MIN_CRC32_MATCH_PERCENT
        && crc32_count > count_matches(&samples, &topic, select_partition);
    Ok(if is_crc32 { Partitioner::Crc32 } else { Partitioner::Murmur2 })
}
