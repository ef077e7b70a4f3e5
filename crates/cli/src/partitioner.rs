//! Finds the partitioner that has placed the keys of a topic or fork, so that a new record joins
//! its key's history.

use std::cmp::Reverse;

use forklog_api::{PageLimits, Partitioner, ReadRequest, execute_admin};
use forklog_client::{Client, select_crc32_partition, select_partition};
use futures::future::try_join_all;

use crate::partitions::fetch_offset_ranges;

const SAMPLED_PARTITION_COUNT: usize = 8;
const SAMPLED_RECORD_COUNT: u32 = 32;

/// Returns CRC32 if it explains more of the latest keys of the longest partitions than Murmur2.
pub async fn detect_partitioner(client: &Client, name: &str) -> anyhow::Result<Partitioner> {
    let partition_count = client.get_topic_metadata(name).await?.partitions.len();
    if partition_count == 1 {
        return Ok(Partitioner::Murmur2);
    }
    let partitions = Vec::from_iter(0..partition_count as u32);
    let mut ranges = Vec::from_iter(fetch_offset_ranges(client, name, &partitions).await?);
    ranges.retain(|(_, offsets)| !offsets.is_empty());
    ranges.sort_by_key(|(_, offsets)| Reverse(offsets.end - offsets.start));
    let count_crc32_lead = async |partition: u32| {
        let limits = PageLimits {
            record_count: SAMPLED_RECORD_COUNT,
            byte_count: 1 << 20,
            max_value_bytes: Some(0),
        };
        let offset = Some(-i64::from(SAMPLED_RECORD_COUNT));
        let request = ReadRequest { offset, ..ReadRequest::new(name.into(), partition, limits) };
        let page = execute_admin!(client, ReadRecords(request))?;
        let keys = page.records.iter().filter_map(|record| record.key.as_deref());
        let compare_partitioners = |key: &[u8]| {
            i32::from(select_crc32_partition(key, partition_count) == partition as i32)
                - i32::from(select_partition(key, partition_count) == partition as i32)
        };
        anyhow::Ok(keys.filter(|key| !key.is_empty()).map(compare_partitioners).sum::<i32>())
    };
    let samples = ranges.iter().take(SAMPLED_PARTITION_COUNT);
    let leads = try_join_all(samples.map(|(partition, _)| count_crc32_lead(*partition))).await?;
    Ok(if leads.iter().sum::<i32>() > 0 { Partitioner::Crc32 } else { Partitioner::Murmur2 })
}
