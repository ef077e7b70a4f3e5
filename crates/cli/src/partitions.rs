//! The partitions and offset ranges that the arguments of a command select.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use forklog_api::{
    PageLimits, ReadRequest, describe_late_compaction, execute_admin, parse_partition_ranges,
    parse_partitions,
};
use forklog_client::{Client, OffsetQuery, TopicMetadata, TopicPartition};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

/// How often a command that keeps running looks for added partitions.
pub const METADATA_INTERVAL: Duration = Duration::from_secs(5);

/// Makes the client's metadata of `name` have every partition that exists. A node answers Metadata
/// from its own map, which can be old, and confirms a description with the controller.
pub async fn confirm_partitions(client: &Client, name: &str) -> anyhow::Result<()> {
    let mut metadata = client.get_topic_metadata(name).await?;
    let description = execute_admin!(client, DescribeTopic { name: name.into() })
        .with_context(|| format!("cannot confirm the partition count of {name}"))?;
    let deadline = Instant::now() + client.get_config().operation_timeout;
    while metadata.partitions.len() < description.partition_count as usize {
        let count = description.partition_count;
        ensure!(Instant::now() < deadline, "no node lists all {count} partitions of {name}");
        sleep(client.get_config().min_backoff).await;
        client.invalidate_topic_metadata(name);
        metadata = client.get_topic_metadata(name).await?;
    }
    Ok(())
}

/// Fails if compaction has passed the end of one of `ranges`, which were read, or if the name of `topic`
/// has another log by now. Unlike a description, it needs no controller.
pub async fn check_compaction(
    client: &Client,
    topic: &TopicMetadata,
    ranges: &BTreeMap<u32, Range<i64>>,
) -> anyhow::Result<()> {
    const MAX_CONCURRENT_READS: usize = 32;
    let (name, expected_id) = (topic.name.as_str(), Some(topic.topic_id.as_u64_pair().1));
    let check_partition = async |(&partition, &Range { end, .. })| {
        let limits = PageLimits { record_count: 1, byte_count: 1, max_value_bytes: None };
        let request = ReadRequest {
            end_offset: Some(0),
            expected_id,
            needs_bounds: true,
            ..ReadRequest::new(name.into(), partition, limits)
        };
        let page = execute_admin!(client, ReadRecords(request))
            .with_context(|| format!("cannot confirm that the output has all records of {name}"))?;
        let is_late = page.bounds.is_some_and(|bounds| bounds.compaction_horizon > end);
        ensure!(!is_late, describe_late_compaction(name, partition, end));
        Ok(())
    };
    let checks = ranges.iter().filter(|(_, range)| !range.is_empty()).map(check_partition);
    stream::iter(checks).buffer_unordered(MAX_CONCURRENT_READS).try_collect().await
}

/// Fails if `name` has no partition `index`. Only a failure needs the controller.
pub async fn check_partition_exists(client: &Client, name: &str, index: i32) -> anyhow::Result<()> {
    if client.get_topic_metadata(name).await?.get_partition(index).is_err() {
        confirm_partitions(client, name).await?;
        client.get_topic_metadata(name).await?.get_partition(index)?;
    }
    Ok(())
}

/// Parses the value of `--partitions`, whose default is all partitions of `name`.
pub async fn select_partitions(
    client: &Client,
    name: &str,
    text: Option<&str>,
) -> anyhow::Result<Vec<u32>> {
    let get_count =
        async || anyhow::Ok(client.get_topic_metadata(name).await?.partitions.len() as u32);
    if let Some(Ok(ranges)) = text.map(|text| parse_partition_ranges(text, u32::MAX))
        && ranges.last().map(|range| range.end) > Some(get_count().await?)
    {
        confirm_partitions(client, name).await?;
    }
    let partition_count = get_count().await?;
    match text {
        Some(text) => parse_partitions(text, partition_count)
            .map_err(|error| anyhow!("--partitions: {error}")),
        None => Ok((0..partition_count).collect()),
    }
}

/// Finds where a consumer of one topic or fork starts. Only an offset below a partition's start needs
/// the controller.
pub struct OffsetResolver<'a> {
    client: &'a Client,
    name: &'a str,
    first_offset: Option<i64>,
}

impl<'a> OffsetResolver<'a> {
    pub fn new(client: &'a Client, name: &'a str) -> Self {
        Self { client, name, first_offset: None }
    }

    /// Raises `offset` to the first record of a recreated topic, if `range` still starts there.
    pub async fn find_read_offset(
        &mut self,
        offset: i64,
        range: &Range<i64>,
    ) -> anyhow::Result<i64> {
        if !(0..range.start).contains(&offset) {
            return Ok(offset);
        }
        if self.first_offset.is_none() {
            let description =
                execute_admin!(self.client, DescribeTopic { name: self.name.into() })?;
            self.first_offset = Some(description.first_offset);
        }
        Ok(if self.first_offset == Some(range.start) { range.start } else { offset })
    }

    /// Like [`Self::find_read_offset`], but fails if the result is outside `range`.
    pub async fn resolve_offset(
        &mut self,
        partition: &TopicPartition,
        offset: i64,
        range: &Range<i64>,
    ) -> anyhow::Result<i64> {
        let offset = self.find_read_offset(offset, range).await?;
        let Range { start, end } = *range;
        ensure!(
            (start..=end).contains(&offset),
            "offset {offset} is outside {partition}, which starts at {start} and ends at {end}"
        );
        Ok(offset)
    }
}

/// Returns the start and end offset of each of `partitions`.
pub async fn fetch_offset_ranges(
    client: &Client,
    name: &str,
    partitions: &[u32],
) -> anyhow::Result<BTreeMap<u32, Range<i64>>> {
    if let Some(Ok(last_index)) = partitions.iter().max().map(|&index| i32::try_from(index)) {
        check_partition_exists(client, name, last_index).await?;
    }
    let list_offsets = async |query| {
        let create_query = |index: &u32| {
            let index =
                i32::try_from(*index).context(format!("partition {index} does not exist"))?;
            Ok((TopicPartition::new(name, index), query))
        };
        let queries = partitions.iter().map(create_query).collect::<anyhow::Result<Vec<_>>>()?;
        anyhow::Ok(client.list_offsets(&queries).await?)
    };
    // In this order, no start is after its end.
    let starts = list_offsets(OffsetQuery::Earliest).await?;
    let ends = list_offsets(OffsetQuery::Latest).await?;
    let ranges = starts.iter().zip(&ends).map(|(start, end)| start.offset..end.offset);
    Ok(partitions.iter().copied().zip(ranges).collect())
}
