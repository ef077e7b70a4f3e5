//! Tells the target which copied transactions are whole. See `docs/internals/links.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use forklog_api::{
    CopyChange, CopyOrigin, CopyStep, Link, LinkedPartitionId, SourceSample, SourceWriter,
};
use forklog_client::{ClientError, OffsetQuery};
use tokio::time::sleep;

use crate::Clients;
use crate::administration::{find_link, read_copies};
use crate::copier::CopierContext;
use crate::groups::{POLL_INTERVAL, list_source_offsets, read_all_source_ends};
use crate::source_compaction::read_compactions;
use crate::source_topics::{is_recreated, read_source_metadata};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_INTERVAL_PER_PARTITION: Duration = Duration::from_micros(250);
/// A fork waits for only a few seconds.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A sample changes the state of each partition of `link`.
pub(crate) fn get_sample_interval(link: &Link) -> Duration {
    let partition_count = link.topics.iter().map(|topic| topic.source.partition_count).sum();
    MAX_SAMPLE_INTERVAL.min(MIN_SAMPLE_INTERVAL + SAMPLE_INTERVAL_PER_PARTITION * partition_count)
}

/// A partition of the source to which a link appends. No transaction spans it and an original.
struct SourceCopy {
    link_epoch: u64,
    /// The source has read it before `origin`.
    end_offset: i64,
    origin: CopyOrigin,
}

impl SourceCopy {
    fn get_writer(&self) -> Option<SourceWriter> {
        let writer = self.origin.transactions.writer.filter(|_| self.origin.has_first_copy)?;
        Some(SourceWriter::Link(match writer {
            SourceWriter::Producers => self.link_epoch,
            SourceWriter::Link(id) => id.rotate_left(21) ^ self.link_epoch,
        }))
    }

    /// The source stops its samples once its transactions are confirmed. Its last one also holds for
    /// the later records, if none is of a transaction.
    fn extend_sample(&self) -> Option<SourceSample> {
        let mut sample = self.origin.transactions.sample?;
        if self.origin.transactions.end_offset <= sample.stable_offset {
            sample.stable_offset = sample.stable_offset.max(self.end_offset);
            sample.end_offset = sample.end_offset.max(self.end_offset);
        }
        Some(sample)
    }
}

type SourceCopies = BTreeMap<LinkedPartitionId, SourceCopy>;

async fn read_source_copies(context: &CopierContext, link: &Link) -> Result<SourceCopies> {
    let list_ids = |topic_id, partition_count| {
        (0..partition_count).map(move |partition| LinkedPartitionId { topic_id, partition })
    };
    let topics = Vec::from_iter(link.topics.iter().filter(|topic| {
        list_ids(topic.topic_id, topic.source.partition_count)
            .any(|id| context.get_final_transaction_end(id).is_none())
    }));
    let queries = topics.iter().map(|topic| &topic.source);
    let queries = queries
        .map(|t| (t.name.clone(), (0..t.partition_count).map(|index| (index, i64::MAX)).collect()));
    let mut descriptions = read_compactions(context, queries.collect()).await;
    let mut copies = SourceCopies::new();
    for topic in topics {
        let description = descriptions.remove(&topic.source.name).expect("it was queried")?;
        for id in list_ids(topic.topic_id, topic.source.partition_count) {
            context.record_source_kind(id, &description);
            if let Some(offsets) = description.find_partition(id.partition)
                && let Some(origin) = offsets.copy_origin
                && let Some(link_epoch) = origin.link_epoch
            {
                let end_offset = offsets.end_offset;
                copies.insert(id, SourceCopy { link_epoch, end_offset, origin });
            }
        }
    }
    Ok(copies)
}

/// Returns the epochs of the source's links that have a partition for which `predicate` holds.
fn select_link_epochs(
    copies: &SourceCopies,
    predicate: impl Fn(&CopyOrigin) -> bool,
) -> BTreeSet<u64> {
    copies.values().filter(|copy| predicate(&copy.origin)).map(|copy| copy.link_epoch).collect()
}

/// Returns `link` with only the topics that the source serves unchanged. Each other keeps its last writer
/// and sample, whose ID differs from all later ones.
async fn select_readable_topics(context: &CopierContext, link: &Link) -> Result<Link> {
    let metadata = read_source_metadata(&context.clients.source, link).await?;
    let topics = link.topics.iter().zip(metadata).filter(|(topic, metadata)| {
        metadata.as_ref().is_ok_and(|metadata| {
            let partition_count = topic.source.partition_count;
            !is_recreated(topic, metadata)
                && metadata.partitions.len() == partition_count as usize
                && (0..partition_count as i32).all(|index| metadata.get_leader(index).is_ok())
        })
    });
    let topics = Vec::from_iter(topics.map(|(topic, _)| topic.clone()));
    ensure!(!topics.is_empty(), "the source serves no topic of the link with all its partitions");
    Ok(Link { settings: link.settings.clone(), topics, ..*link })
}

/// Lets a branch detect that two links of the source write its topics, since a transaction can span
/// those. Returns whether the copies have an unconfirmed transaction.
pub(crate) async fn store_writers(context: &CopierContext, link: &Link) -> Result<bool> {
    let link = &select_readable_topics(context, link).await?;
    let source_copies = read_source_copies(context, link).await?;
    let steps = link.iter_partitions().map(|(_, id)| {
        let copy = source_copies.get(&id);
        let writer = copy.map_or(Some(SourceWriter::Producers), SourceCopy::get_writer);
        (id, 0, CopyStep::SetWriter { writer })
    });
    send_steps(context, link, steps).await
}

/// Returns whether any of `steps` was applied. Each has its partition and its `expected_offset`.
pub(crate) async fn send_steps(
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
    let source_copies = read_source_copies(context, link).await?;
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
    let incomplete_epochs = select_link_epochs(&source_copies, |origin| !origin.has_first_copy);
    let is_partial = |o: &CopyOrigin| o.transactions.whole_offset < o.transactions.end_offset;
    let steps = link.iter_partitions().zip(earlier).map(|((_, id), copy)| {
        // A source that is a copy has the rest only of the transactions that it has confirmed.
        let offset = match source_copies.get(&id) {
            Some(source) if incomplete_epochs.contains(&source.link_epoch) => 0,
            Some(SourceCopy { origin, .. }) if is_partial(origin) => {
                origin.transactions.whole_offset.min(copy.end_offset)
            }
            _ => copy.end_offset,
        };
        (id, offset, CopyStep::ConfirmTransactions)
    });
    let has_confirmed = send_steps(context, link, steps.filter(|step| step.1 > 0)).await?;
    Ok(has_confirmed || source_copies.values().any(|copy| is_partial(&copy.origin)))
}

/// Returns the source's own sample for each of `copies` whose link has a consistent one.
fn select_source_samples(
    copies: &SourceCopies,
    id: u64,
) -> BTreeMap<LinkedPartitionId, SourceSample> {
    let transactional_epochs = select_link_epochs(copies, |o| o.transactions.end_offset > 0);
    let mut skipped_epochs = select_link_epochs(copies, |origin| !origin.has_first_copy);
    let mut first_ids = BTreeMap::new();
    for copy in copies.values().filter(|copy| transactional_epochs.contains(&copy.link_epoch)) {
        let sample_id = copy.origin.transactions.sample.map(|sample| sample.id);
        if *first_ids.entry(copy.link_epoch).or_insert(sample_id) != sample_id {
            skipped_epochs.insert(copy.link_epoch);
        }
    }
    let copies = copies.iter().filter(|(_, copy)| !skipped_epochs.contains(&copy.link_epoch));
    let samples = copies.filter_map(|(partition_id, copy)| {
        let sample = match transactional_epochs.contains(&copy.link_epoch) {
            true => SourceSample { id, ..copy.extend_sample()? },
            false => {
                SourceSample { id, stable_offset: copy.end_offset, end_offset: copy.end_offset }
            }
        };
        Some((*partition_id, sample))
    });
    samples.collect()
}

/// A source that is a copy passes on its own sample, since it has the offsets of its source.
pub(crate) async fn store_sample(context: &CopierContext, link: &Link) -> Result<()> {
    let Clients { source, target } = &context.clients;
    let link = &select_readable_topics(context, link).await?;
    let source_copies = read_source_copies(context, link).await?;
    let stable_offsets = list_source_offsets(source, link, OffsetQuery::Stable).await?;
    let Some(ends) = read_all_source_ends(source, link).await? else { return Ok(()) };
    let id = target.get_environment().generate_random_u64();
    let source_samples = select_source_samples(&source_copies, id);
    let rows = link.iter_partitions().zip(stable_offsets.into_iter().zip(ends));
    let steps = rows.filter_map(|((_, partition_id), (stable_offset, end_offset))| {
        let sample = match source_copies.contains_key(&partition_id) {
            true => *source_samples.get(&partition_id)?,
            false => SourceSample { id, stable_offset, end_offset },
        };
        Some((partition_id, 0, CopyStep::SetSample(sample)))
    });
    send_steps(context, link, steps).await.map(drop)
}
