//! Tells the target which copied transactions are whole. See `docs/internals/links.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use forklog_api::{
    CopiedTransactions, CopyChange, CopyStep, Link, LinkedPartitionId, SourceSample,
};
use forklog_client::{ClientError, OffsetQuery};
use tokio::time::sleep;

use crate::Clients;
use crate::administration::{find_link, read_copies};
use crate::copier::CopierContext;
use crate::groups::{POLL_INTERVAL, list_source_offsets, read_all_source_ends};
use crate::source_compaction::read_compactions;

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_INTERVAL_PER_PARTITION: Duration = Duration::from_micros(250);
/// A fork waits for only a few seconds.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A sample changes the state of each partition of `link`.
pub(crate) fn get_sample_interval(link: &Link) -> Duration {
    let partition_count = link.topics.iter().map(|topic| topic.source.partition_count).sum();
    MAX_SAMPLE_INTERVAL.min(MIN_SAMPLE_INTERVAL + SAMPLE_INTERVAL_PER_PARTITION * partition_count)
}

/// Returns the state of the source's partitions that are themselves copies. Returns `None` if they
/// are of several links, since a transaction can span those, or if one is in its first copy.
async fn read_source_copies(
    context: &CopierContext,
    link: &Link,
) -> Result<Option<BTreeMap<LinkedPartitionId, CopiedTransactions>>> {
    let topics = Vec::from_iter(
        link.topics.iter().filter(|topic| context.may_have_linked_source(topic.topic_id)),
    );
    let queries = topics.iter().map(|topic| &topic.source);
    let queries = queries
        .map(|t| (t.name.clone(), (0..t.partition_count).map(|index| (index, i64::MAX)).collect()));
    let mut descriptions = read_compactions(context, queries.collect()).await;
    let (mut copies, mut link_epochs) = (BTreeMap::new(), BTreeSet::new());
    for topic in topics {
        let description = descriptions.remove(&topic.source.name).expect("it was queried")?;
        let topic_id = topic.topic_id;
        context.record_source_kind(LinkedPartitionId { topic_id, partition: 0 }, &description);
        if !context.may_have_linked_source(topic_id) {
            continue;
        }
        for partition in 0..topic.source.partition_count {
            let origin = description.find_partition(partition).and_then(|p| p.copy_origin);
            let Some(origin) = origin.filter(|origin| origin.has_first_copy) else {
                return Ok(None);
            };
            link_epochs.insert(origin.link_epoch);
            let id = LinkedPartitionId { topic_id, partition };
            copies.insert(id, origin.transactions);
        }
    }
    Ok((link_epochs.len() <= 1).then_some(copies))
}

/// Returns whether any of `steps` was applied. Each has its partition and its `expected_offset`.
async fn send_steps(
    context: &CopierContext,
    link: &Link,
    steps: impl Iterator<Item = (LinkedPartitionId, i64, CopyStep)>,
) -> Result<bool> {
    let changes = Vec::from_iter(steps.map(|(partition_id, expected_offset, step)| CopyChange {
        partition_id,
        expected_offset,
        step,
        batches: Bytes::new(),
    }));
    let name = link.settings.name.clone();
    let results = execute_link!(context.clients.target, ChangeCopies { name, changes })?;
    let flags = results.into_iter().collect::<Result<Vec<_>, _>>();
    Ok(flags.map_err(ClientError::from)?.contains(&true))
}

/// A copied record is committed, so all records of its transaction are below the ends that the source
/// has afterwards. This confirms the present copies once all partitions have reached those ends.
/// Returns whether they had an unconfirmed transaction.
pub(crate) async fn confirm_transactions(context: &CopierContext, link: &Link) -> Result<bool> {
    let (Clients { source, target }, name) = (&context.clients, &link.settings.name);
    let earlier = read_copies(target, link).await?;
    let Some(source_copies) = read_source_copies(context, link).await? else { return Ok(false) };
    let Some(ends) = read_all_source_ends(source, link).await? else { return Ok(false) };
    loop {
        let copies = read_copies(target, link).await?;
        if find_link(target, name).await?.epoch != link.epoch {
            return Ok(false);
        }
        if copies.iter().zip(&ends).all(|(copy, end)| copy.end_offset >= *end) {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    let steps = link.iter_partitions().zip(earlier).map(|((_, id), copy)| {
        // A source that is a copy has the rest only of the transactions that it has confirmed.
        let partial = source_copies.get(&id).filter(|t| t.whole_offset < t.end_offset);
        let offset = partial.map_or(copy.end_offset, |t| t.whole_offset.min(copy.end_offset));
        (id, offset, CopyStep::ConfirmTransactions)
    });
    let has_confirmed = send_steps(context, link, steps.filter(|step| step.1 > 0)).await?;
    Ok(has_confirmed || source_copies.values().any(|t| t.whole_offset < t.end_offset))
}

/// A source that is a copy passes on its own sample, since it has the offsets of its source.
pub(crate) async fn store_sample(context: &CopierContext, link: &Link) -> Result<()> {
    let Clients { source, target } = &context.clients;
    let Some(source_copies) = read_source_copies(context, link).await? else { return Ok(()) };
    let ids = BTreeSet::from_iter(source_copies.values().map(|t| t.sample.map(|s| s.id)));
    if ids.len() > 1 || ids.contains(&None) {
        return Ok(());
    }
    let stable_offsets = list_source_offsets(source, link, OffsetQuery::Stable).await?;
    let Some(ends) = read_all_source_ends(source, link).await? else { return Ok(()) };
    let id = target.get_environment().generate_random_u64();
    let rows = link.iter_partitions().zip(stable_offsets.into_iter().zip(ends));
    let steps = rows.map(|((_, partition_id), (stable_offset, end_offset))| {
        let sample = match source_copies.get(&partition_id).and_then(|t| t.sample) {
            Some(sample) => SourceSample { id, ..sample },
            None => SourceSample { id, stable_offset, end_offset },
        };
        (partition_id, 0, CopyStep::SetSample(sample))
    });
    send_steps(context, link, steps).await.map(drop)
}
