//! `forklog group reset-offsets` and `delete-offsets`.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use forklog_api::{Time, parse_fork_offsets};
use forklog_client::{Client, OffsetQuery, StartOffset, TopicPartition};
use serde_json::json;

use super::explain_error;
use crate::output::{Output, format_optional, format_table};
use crate::partitions::{
    OffsetResolver, confirm_partitions, fetch_offset_ranges, select_partitions,
};
use crate::values::{parse_cluster_time, parse_start_offset, resolve_time_ms};

#[derive(clap::Args)]
pub struct PartitionSelection {
    group_id: String,
    /// The topic or fork
    #[arg(long, value_name = "NAME")]
    topic: String,
    /// Only these partitions, such as 0-9,42 [default: all]
    #[arg(long, value_name = "PARTITIONS")]
    partitions: Option<String>,
}

#[derive(clap::Args)]
pub struct ResetArguments {
    #[command(flatten)]
    selection: PartitionSelection,
    #[command(flatten)]
    position: Position,
    /// Print the new offsets without committing them
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Position {
    /// The same position in each partition
    #[arg(long, value_name = "start|end|OFFSET", value_parser = parse_start_offset)]
    to: Option<StartOffset>,
    /// The first record at or after a time: -2h, 2030-01-31T08:00:00Z or epoch milliseconds
    #[arg(long = "at", value_name = "TIME", allow_hyphen_values = true, value_parser = parse_cluster_time)]
    time: Option<Time>,
    /// Add this to each committed offset, stopping at the partition's start or end
    #[arg(long, value_name = "COUNT", allow_negative_numbers = true)]
    shift: Option<i64>,
    /// An offset for each named partition
    #[arg(long, value_name = "PARTITION:OFFSET,...", value_parser = parse_fork_offsets)]
    #[arg(conflicts_with = "partitions")]
    offsets: Option<BTreeMap<u32, i64>>,
}

impl PartitionSelection {
    fn create_partitions(&self, indexes: &[u32]) -> Vec<TopicPartition> {
        indexes.iter().map(|index| TopicPartition::new(&self.topic, index.cast_signed())).collect()
    }
}

pub async fn reset_offsets(
    client: &Client,
    arguments: &ResetArguments,
    output: &mut Output,
) -> anyhow::Result<()> {
    let ResetArguments { selection, position, dry_run } = arguments;
    let PartitionSelection { group_id, topic, .. } = selection;
    if position.offsets.is_none() && selection.partitions.is_none() {
        confirm_partitions(client, topic).await?;
    }
    let indexes = match &position.offsets {
        Some(offsets) => offsets.keys().copied().collect(),
        None => select_partitions(client, topic, selection.partitions.as_deref()).await?,
    };
    ensure!(!indexes.is_empty(), "--offsets names no partition");
    let partitions = selection.create_partitions(&indexes);
    let ranges = fetch_offset_ranges(client, topic, &indexes).await?;
    let snapshot = client.fetch_offset_snapshot(group_id, Some(&partitions)).await?;
    let previous_offsets = snapshot.list_committed();
    let list_offsets = async |query: Option<OffsetQuery>| {
        let queries =
            query.into_iter().flat_map(|query| partitions.iter().map(move |p| (p.clone(), query)));
        client.list_offsets(&Vec::from_iter(queries)).await.map(Vec::into_iter)
    };
    // At the end, the group must still read all records of a transaction that is open now. The ends come
    // first, since a record that arrives during the search by time must not be skipped.
    let may_end = position.time.is_some() || position.to == Some(StartOffset::Latest);
    let mut stable_ends = list_offsets(may_end.then_some(OffsetQuery::Stable)).await?;
    let time_ms = resolve_time_ms(client, position.time.as_ref()).await?;
    let mut offsets_by_time = list_offsets(time_ms.map(OffsetQuery::Timestamp)).await?;

    let (mut resolver, mut offsets) = (OffsetResolver::new(client, topic), BTreeMap::new());
    for (partition, (index, range)) in partitions.into_iter().zip(&ranges) {
        let offset = match position {
            Position { to: Some(StartOffset::Earliest), .. } => range.start,
            Position { to: Some(StartOffset::Offset(offset)), .. } => {
                resolver.resolve_offset(&partition, *offset, range).await?
            }
            Position { offsets: Some(offsets), .. } => {
                resolver.resolve_offset(&partition, offsets[index], range).await?
            }
            Position { shift: Some(shift), .. } => {
                let previous = (previous_offsets.get(&partition))
                    .with_context(|| format!("{partition} has no committed offset to shift"))?;
                let previous = resolver.find_read_offset(*previous, range).await?;
                previous.saturating_add(*shift).clamp(range.start, range.end)
            }
            _ => {
                let end = stable_ends.next().expect("`--to end` and `--at` list the ends");
                offsets_by_time.next().filter(|listed| listed.offset >= 0).unwrap_or(end).offset
            }
        };
        offsets.insert(partition, offset);
    }
    if !dry_run {
        client.reset_group_offsets(group_id, &snapshot, &offsets).await.map_err(explain_error)?;
    }

    let changes = offsets.iter().map(|(p, offset)| (p.partition, previous_offsets.get(p), offset));
    let entries = changes.clone().map(|(partition, previous, offset)| {
        json!({"partition": partition, "previous_offset": previous, "offset": offset})
    });
    let result = json!({
        "group_id": group_id,
        "topic": topic,
        "is_committed": !dry_run,
        "partitions": Vec::from_iter(entries),
    });
    output.print_result(&result, || {
        let rows = changes.map(|(partition, previous, offset)| {
            [partition.to_string(), format_optional(previous), offset.to_string()]
        });
        let note = if *dry_run { "\nDry run: nothing was committed." } else { "" };
        format_table(["PARTITION", "PREVIOUS", "NEW"], rows) + note
    })
}

pub async fn delete_offsets(
    client: &Client,
    selection: &PartitionSelection,
    output: &mut Output,
) -> anyhow::Result<()> {
    let PartitionSelection { group_id, topic, partitions } = selection;
    if partitions.is_none() {
        confirm_partitions(client, topic).await?;
    }
    let indexes = select_partitions(client, topic, partitions.as_deref()).await?;
    let partitions = selection.create_partitions(&indexes);
    client.delete_group_offsets(group_id, &partitions).await.map_err(explain_error)?;
    let result = json!({"group_id": group_id, "topic": topic, "partitions": indexes});
    output.print_result(&result, || format!("Deleted the offsets of group {group_id} in {topic}."))
}
