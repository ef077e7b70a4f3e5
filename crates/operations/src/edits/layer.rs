//! Reserves and writes an edit layer, and adds it to the prefixes of a new fork.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_api::{
    Edit, EditOperation, FORK_PARTITIONS, MAX_EDIT_BYTES, MIN_COMPACTION_LAG_MS, parse_partitions,
};
use forklog_cluster::protocol::AppendToShard;
use forklog_cluster::{RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::{CatalogCommand, EditLayer, NewFork};
use forklog_core::fork::{EditedPartition, Merge, PrefixTable};
use forklog_core::shard::{AppendItem, EditPosition};
use forklog_core::{LogId, ShardId};
use forklog_logs::{MAX_FORK_ENTRY_SIZE, Target};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};

use super::records::{OriginalReader, READ_AHEAD_LENGTH, build_edit_batch};
use super::{IndexedEdit, create_edit_error};
use crate::forks::{check_continuous_depth, retry_on_target};
use crate::records::TargetReader;

const CONCURRENT_READS: usize = 16;

fn check_offsets(parent: &Target, fork: &NewFork, edits: &[IndexedEdit]) -> Result<()> {
    let partition_count = parent.get_placement().partition_count;
    let selection = fork.configs.iter().find(|(name, _)| name == FORK_PARTITIONS);
    let selection = selection.and_then(|(_, text)| parse_partitions(text, partition_count).ok());
    for &(index, &Edit { partition, offset, operation, .. }) in edits {
        parent
            .check_partition(partition)
            .map_err(|error| create_edit_error(index, error.message))?;
        if selection.as_ref().is_some_and(|selected| selected.binary_search(&partition).is_err()) {
            let problem = format!("the fork does not inherit partition {partition}");
            return Err(create_edit_error(index, problem));
        }
        let prefix = fork.prefixes.get(partition);
        let end_offset = prefix.end + i64::from(operation == EditOperation::Insert);
        if !(prefix.start..end_offset).contains(&offset) {
            let problem = format!(
                "offset {offset} is outside what the fork inherits of partition {partition}, which starts at {} and ends before {}",
                prefix.start, prefix.end
            );
            return Err(create_edit_error(index, problem));
        }
        // An omission or a new key would need the overwritten value, which compaction has removed.
        if offset < prefix.base.horizon {
            let problem = format!(
                "offset {offset} of partition {partition} is below {}, up to which the parent is compacted; edit a later offset, or raise {MIN_COMPACTION_LAG_MS} for later forks",
                prefix.base.horizon
            );
            return Err(create_edit_error(index, problem));
        }
    }
    Ok(())
}

/// `edits` are in one partition. The result ends early once it exceeds [`MAX_EDIT_BYTES`].
async fn build_group(
    parent: TargetReader<'_>,
    fork: &NewFork,
    edits: &[IndexedEdit<'_>],
) -> Result<Vec<Bytes>> {
    let (_, last) = edits[edits.len() - 1];
    let prefix = fork.prefixes.get(last.partition);
    let reader = &mut OriginalReader::new(parent, prefix.end.min(last.offset + 1));
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    for &edit in edits {
        let batch =
            build_edit_batch(reader, edit, prefix.start..prefix.end, fork.created_at_ms).await?;
        byte_count += batch.len();
        batches.push(batch);
        if byte_count > MAX_EDIT_BYTES {
            break;
        }
    }
    Ok(batches)
}

async fn build_batches(
    parent: TargetReader<'_>,
    fork: &NewFork,
    edits: &[IndexedEdit<'_>],
    byte_count: &mut usize,
) -> Result<Vec<Bytes>> {
    let get_group = |(_, edit): &IndexedEdit| (edit.partition, edit.offset / READ_AHEAD_LENGTH);
    let groups = edits.chunk_by(|a, b| get_group(a) == get_group(b));
    let builds = Vec::from_iter(groups.map(|group| Box::pin(build_group(parent, fork, group))));
    let (mut builds, mut batches) =
        (futures::stream::iter(builds).buffered(CONCURRENT_READS), Vec::new());
    while let Some(group) = builds.try_next().await? {
        for batch in group {
            *byte_count += batch.len();
            if *byte_count > MAX_EDIT_BYTES {
                let problem = format!("the edited records exceed {MAX_EDIT_BYTES} bytes in total");
                return Err(create_edit_error(edits[batches.len()].0, problem));
            }
            batches.push(batch);
        }
    }
    Ok(batches)
}

async fn append_to_shard(
    TargetReader { access, principal, class, .. }: TargetReader<'_>,
    shard_id: ShardId,
    mut pending: Vec<(AppendItem, Bytes)>,
) -> Result<()> {
    while !pending.is_empty() {
        let mut byte_count = 0;
        let fitting = pending.iter().take_while(|(_, batch)| {
            byte_count += batch.len();
            byte_count <= MAX_FORK_ENTRY_SIZE
        });
        let item_count = fitting.count().max(1);
        let items = pending.drain(..item_count).collect();
        let request =
            AppendToShard { shard_id, class, principal_key: principal.key, items, condition: None };
        for result in access.cluster.call_shard_leader(class, shard_id, request).await? {
            // Only an expired reservation or a forced recovery refuses an edit.
            result.map_err(|error| {
                RequestError::not_leader(format!("cannot store the edits: {error}"))
            })?;
        }
    }
    Ok(())
}

/// A shard skips the batches that it has, so a retry sends them all again.
async fn write_layer(parent: TargetReader<'_>, items: &[(AppendItem, Bytes)]) -> Result<()> {
    let write = |target: Target| {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for (item, batch) in items {
            let shard_id = target.get_shard_id(&parent.access.cluster, item.log_id.partition);
            shards.entry(shard_id).or_default().push((item.clone(), batch.clone()));
        }
        try_join_all(shards.into_iter().map(|(id, items)| append_to_shard(parent, id, items)))
    };
    retry_on_target(&parent.access.directory, parent.target, write).await.map(drop)
}

/// Makes `fork` show `edits`, which are from [`super::group_edits`]. Its fork points are from
/// [`super::select_exact_point`]. `byte_count` is that of the request's edited records so far.
pub(crate) async fn apply_edits(
    parent: TargetReader<'_>,
    fork: &mut NewFork,
    edits: &[IndexedEdit<'_>],
    byte_count: &mut usize,
) -> Result<()> {
    let TargetReader { access, target, .. } = parent;
    check_offsets(target, fork, edits)?;
    let batches = build_batches(parent, fork, edits, byte_count).await?;
    // Only the response to a guarded command has its catalog index.
    let command = Box::new(CatalogCommand::ReserveEditLayer);
    let command = CatalogCommand::Guarded { guard: Default::default(), command };
    let reservation = commit_command(&access.cluster, TrafficClass::Fork, command).await?;
    let layer_id = reservation.result?;
    access.directory.owners_over_quota.check_owner(&fork.owner, layer_id)?;

    // By partition: its summary and its number of edits.
    let mut partitions = BTreeMap::<u32, (EditedPartition, i64)>::new();
    let mut items = Vec::new();
    for (&(_, &Edit { partition, offset, operation, .. }), batch) in edits.iter().zip(batches) {
        let summary = EditedPartition { partition, first_offset: offset, inserted_count: 0 };
        let (summary, edit_count) = partitions.entry(partition).or_insert((summary, 0));
        let is_insertion = operation == EditOperation::Insert;
        let replaced_offsets = offset..offset + i64::from(!is_insertion);
        let position = EditPosition { own_offset: *edit_count, replaced_offsets };
        summary.inserted_count += u32::from(is_insertion);
        *edit_count += 1;
        let log = (LogId { owner_id: layer_id, partition }, target.get_placement().root_id);
        let map = access.cluster.map.load();
        let item = AppendItem::from_edit(log, reservation.catalog_index, position, &batch, &map);
        items.push((item, batch));
    }

    // An empty partition has no row.
    let mut rows = BTreeMap::from_iter(partitions.keys().map(|index| (*index, Default::default())));
    fork.prefixes.visit_rows(|partition, prefix| _ = rows.insert(partition, prefix.clone()));
    for (partition, prefix) in &mut rows {
        let (inserted_count, record_count) = (partitions.get(partition))
            .map_or((0, 0), |(summary, edit_count)| (summary.inserted_count, *edit_count));
        // A continuous fork keeps it in every partition, so that one stop covers them all.
        prefix.merges.push(Merge { owner_id: layer_id, record_count });
        prefix.restrict(prefix.start..prefix.end + i64::from(inserted_count));
    }
    let rows = Vec::from_iter(rows);
    check_continuous_depth(&rows)?;
    write_layer(parent, &items).await?;
    fork.prefixes = PrefixTable::new(&rows);
    let partitions = partitions.into_values().map(|(summary, _)| summary).collect();
    fork.edit_layer = Some(EditLayer { layer_id, partitions });
    Ok(())
}
