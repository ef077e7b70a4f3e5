//! Finds the parent's records below a fork's `parent_offset` that the fork's readers could not see,
//! because of a transaction that was open there. They conflict like later ones.
//!
//! A severed fork hides only that transaction's records. The readers of a continuous fork stop at the
//! first one.

use std::collections::BTreeMap;
use std::ops::Range;

use forklog_api::FORK_HISTORY_MS;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result};
use forklog_core::LogId;
use forklog_core::fork::TransactionCut;
use forklog_core::shard::{LogBoundary, LogSource, OpenAtOffset, Shard, TransactionStart};
use forklog_logs::{PartitionReader, ShardAccess, Target, list_inherited_partitions};
use tokio::time::Instant;

use super::conflicts::{ConflictFinder, UnseenTransaction};
use super::leader::PartitionWork;
use crate::transaction_cuts::{TransactionSpan, list_transaction_spans};

const OFFSETS_PER_QUERY: usize = 1024;

pub(super) fn create_open_transaction_refusal() -> RequestError {
    RequestError::refused("the fork has an open transaction; promote it after that has ended")
}

/// `evidence` is why such a transaction prevents the promotion.
pub(super) fn create_unknown_transaction_refusal(evidence: &str) -> RequestError {
    RequestError::refused(format!(
        "the keys cannot be checked, since retention or compaction has removed the batches that show which of the parent's transactions were open at the fork point, and {evidence}"
    ))
}

/// What a fork inherits of one partition.
#[derive(Clone)]
struct Inheritance {
    /// The fork, with its prefix resolved.
    source: LogSource,
    /// Whether its configs exclude records that the parent had at its creation.
    is_narrow: bool,
    /// The transactions that were open at its point and have records below its start, if its creation
    /// has recorded them. For a severed fork, also its other cuts.
    open_transactions: Option<Vec<TransactionCut>>,
}

/// An offset of the parent, and where it lies in one log. The boundary starts at the first own offset
/// that can still be read.
type Position = (i64, LogBoundary);

fn list_positions(
    shard: &Shard,
    parent: &PartitionAddress,
    fork: &LogSource,
    offsets: &[i64],
) -> Result<Vec<Position>> {
    let (source, pinned) = (&*parent.source, shard.list_inherited_extents(fork));
    let contents = shard.get_contents(source, parent.catalog_index)?;
    let (growing_log_ids, mut positions) = (source.list_growing_logs(), Vec::new());
    for &offset in offsets {
        for mut boundary in shard.list_boundaries(source, &contents, offset) {
            let pinned = pinned.iter().filter(|extent| extent.owner_id == boundary.log_id.owner_id);
            let start = boundary.offsets.start.min(boundary.offsets.end);
            boundary.offsets.start =
                pinned.map(|extent| extent.offsets.start).fold(start, i64::min);
            if !fork.prefix.is_continuous || growing_log_ids.contains(&boundary.log_id) {
                positions.push((offset, boundary));
            }
        }
    }
    positions.sort_by_key(|(_, boundary)| boundary.log_id);
    Ok(positions)
}

/// For a log that does not grow, `own_offset` is a lower bound.
fn translate_offset(shard: &Shard, source: &LogSource, log_id: LogId, own_offset: i64) -> i64 {
    match source.list_growing_logs().contains(&log_id) {
        true => shard.translate_own_offset(source, log_id, own_offset),
        false => own_offset,
    }
}

/// If the boundary's section starts below its offsets, starts it at those. `open` are the transactions
/// that were open at an earlier fork point, so no other one is open at both ends of the offsets.
fn skip_unread_batches(boundary: &mut LogBoundary, open: &[TransactionCut]) {
    let (owner_id, scan_offset) = (boundary.log_id.owner_id, boundary.offsets.start);
    if boundary.open.scan_offset < scan_offset {
        let open =
            open.iter().filter(|cut| cut.owner_id == owner_id && cut.first_offset < scan_offset);
        let transactions = open.map(|&TransactionCut { producer_id, first_offset, .. }| {
            TransactionStart { producer_id, first_offset }
        });
        boundary.open = OpenAtOffset { scan_offset, transactions: transactions.collect() };
    }
}

fn is_in_same_section((_, left): &Position, (_, right): &Position) -> bool {
    (left.log_id, left.open.scan_offset) == (right.log_id, right.open.scan_offset)
}

/// Returns the transactions that are open at each of the ascending `positions`, by its first element.
/// `translate` gives the parent's offset for a transaction's first own offset.
async fn list_open_transactions(
    reader: &PartitionReader<'_>,
    positions: &[Position],
    translate: fn(&Shard, &LogSource, LogId, i64) -> i64,
) -> Result<Vec<(i64, UnseenTransaction)>> {
    let mut found = Vec::new();
    for section in positions.chunk_by(is_in_same_section) {
        let (_, last) = section.last().expect("no chunk is empty");
        let (log_id, offsets) = (last.log_id, last.offsets.clone());
        // The rest of the section shows until where a transaction with deleted batches can be open.
        let extend = move |access: ShardAccess, _: &PartitionAddress| {
            Ok(access.shard.extend_boundary(log_id, offsets))
        };
        let extended = match last.open.scan_offset < last.offsets.start {
            true => reader.logs.query_shard(&reader.address, extend).await?,
            false => None,
        };
        let mut spans = list_transaction_spans(reader, extended.as_ref().unwrap_or(last)).await?;
        spans.retain(|span| {
            extended.is_none() || span.producer_id.is_some() || span.offsets.end < i64::MAX
        });
        if spans.is_empty() {
            continue;
        }
        let translate_spans = move |access: ShardAccess, log: &PartitionAddress| {
            let translate_span = |span: TransactionSpan| {
                (translate(access.shard, &log.source, log_id, span.offsets.start), span)
            };
            Ok(Vec::from_iter(spans.into_iter().map(translate_span)))
        };
        let spans = reader.logs.query_shard(&reader.address, translate_spans).await?;
        for (offset, boundary) in section {
            let open = spans.iter().filter(|(_, span)| span.is_open_at(boundary.offsets.end));
            found.extend(open.map(|&(first_offset, TransactionSpan { producer_id, .. })| {
                (*offset, UnseenTransaction { producer_id, offsets: first_offset..*offset })
            }));
        }
    }
    Ok(found)
}

impl PartitionWork<'_> {
    async fn resolve_inheritance(&self) -> Result<Inheritance> {
        let fork = self.service.directory.revalidate(self.query.fork_id).await?;
        let Target::Fork { descriptor, .. } = &fork else { unreachable!("the target is a fork") };
        let partition = self.task.parent.log_id.partition;
        let is_inherited = list_inherited_partitions(descriptor).contains(&partition);
        let is_narrow =
            !is_inherited || descriptor.configs.iter().any(|(name, _)| name == FORK_HISTORY_MS);
        let source = fork.get_source(partition);
        // A prefix loses its cuts if it resolves to no offset.
        let cuts = if source.prefix.is_continuous { &[][..] } else { &source.prefix.cuts };
        let excluded = descriptor.excluded_transactions.as_ref().filter(|_| is_inherited);
        let open_transactions =
            excluded.map(|list| [&list.list_partition(partition), cuts].concat());
        let reader = self.create_reader(source).resolve_source().await?;
        let source = LogSource::clone(&reader.address.source);
        Ok(Inheritance { source, is_narrow, open_transactions })
    }

    /// Returns the parent's transactions that are open at each of its ascending `offsets`.
    async fn query_open_transactions(
        parent: &PartitionReader<'_>,
        fork: &Inheritance,
        offsets: &[i64],
    ) -> Result<Vec<(i64, UnseenTransaction)>> {
        let (source, offsets) = (fork.source.clone(), offsets.to_vec());
        let list = move |access: ShardAccess, log: &PartitionAddress| {
            list_positions(access.shard, log, &source, &offsets)
        };
        let mut positions = parent.logs.query_shard(&parent.address, list).await?;
        if let Some(open) = &fork.open_transactions {
            positions.iter_mut().for_each(|(_, boundary)| skip_unread_batches(boundary, open));
        }
        list_open_transactions(parent, &positions, translate_offset).await
    }

    /// The transactions that are open at `offset`, where a severed fork ends.
    async fn list_unseen_transactions(
        parent: &PartitionReader<'_>,
        fork: &Inheritance,
        offset: i64,
    ) -> Result<Vec<UnseenTransaction>> {
        let (prefix, partition) = (&fork.source.prefix, fork.source.log_id.partition);
        let mut cuts = fork.open_transactions.as_ref().unwrap_or(&prefix.cuts).clone();
        cuts.retain(|cut| !parent.address.source.prefix.cuts.contains(cut));
        let translate_cuts = move |access: ShardAccess, log: &PartitionAddress| {
            Ok(Vec::from_iter(cuts.into_iter().map(|cut| {
                let log_id = LogId { owner_id: cut.owner_id, partition };
                let start = translate_offset(access.shard, &log.source, log_id, cut.first_offset);
                UnseenTransaction { producer_id: Some(cut.producer_id), offsets: start..offset }
            })))
        };
        let mut unseen = parent.logs.query_shard(&parent.address, translate_cuts).await?;
        // The cuts are exact for the inherited records, and can lack a transaction that has none.
        if fork.is_narrow && fork.open_transactions.is_none() {
            let inherited_offset = if prefix.start < prefix.end { prefix.start } else { offset };
            for (_, mut open) in Self::query_open_transactions(parent, fork, &[offset]).await? {
                open.offsets.end = inherited_offset;
                unseen.push(open);
            }
        }
        Ok(unseen)
    }

    /// Returns the last stable offset that the parent had at each of `offsets`, or `None` at the deadline.
    async fn find_stable_offsets(
        &self,
        parent: &PartitionReader<'_>,
        fork: &Inheritance,
        mut offsets: Vec<i64>,
    ) -> Result<Option<BTreeMap<i64, i64>>> {
        let (resources, mut stable_offsets) = (&self.service.promotions, BTreeMap::new());
        let log_id = fork.source.log_id;
        offsets.retain(|&offset| {
            let cached = resources.get_stable_offset(log_id, offset);
            stable_offsets.insert(offset, cached.unwrap_or(offset));
            cached.is_none()
        });
        // Each offset can take the read of a section.
        for offsets in offsets.chunk_by(|left, right| right - left < OFFSETS_PER_QUERY as i64) {
            for offsets in offsets.chunks(OFFSETS_PER_QUERY) {
                if Instant::now() >= self.deadline {
                    return Ok(None);
                }
                for (offset, open) in Self::query_open_transactions(parent, fork, offsets).await? {
                    stable_offsets.entry(offset).and_modify(|s| *s = open.offsets.start.min(*s));
                }
                for &offset in offsets {
                    resources.set_stable_offset(log_id, offset, stable_offsets[&offset]);
                }
            }
        }
        Ok(Some(stable_offsets))
    }

    /// Makes `finder` count the records that the parent's open transactions hid from the fork.
    /// Returns `false` at the deadline.
    pub(super) async fn add_hidden_records(
        &self,
        parent: &PartitionReader<'_>,
        finder: &mut ConflictFinder,
    ) -> Result<bool> {
        let describe_parent = |access: ShardAccess, log: &PartitionAddress| {
            let start = access.shard.get_offsets(&log.source, log.catalog_index)?.start;
            Ok(access.shard.has_transactions(&log.source).then_some(start))
        };
        let mut offsets = Vec::from_iter(finder.iter_seen_offsets().map(|offset| *offset));
        offsets.sort_unstable();
        offsets.dedup();
        let parent_start = parent.logs.query_shard(&parent.address, describe_parent).await?;
        let Some((parent_start, &first_offset)) = parent_start.zip(offsets.first()) else {
            return Ok(true);
        };
        let fork = self.resolve_inheritance().await?;
        // The start of a fork never moves, so it has never had a lower record.
        let min_offset = if parent.address.source.is_fork() { parent_start } else { 0 };
        if self.task.is_continuous {
            let min_offset = if fork.is_narrow { min_offset } else { fork.source.prefix.start };
            let Some(stable_offsets) = self.find_stable_offsets(parent, &fork, offsets).await?
            else {
                return Ok(false);
            };
            for offset in finder.iter_seen_offsets() {
                *offset = stable_offsets[offset].max(min_offset).min(*offset);
            }
        } else {
            let mut unseen = Self::list_unseen_transactions(parent, &fork, first_offset).await?;
            unseen.retain_mut(|UnseenTransaction { offsets: Range { start, end }, .. }| {
                *start = min_offset.max(*start);
                start < end
            });
            finder.fork_address =
                (!unseen.is_empty()).then(|| self.create_reader(fork.source).address);
            finder.unseen_transactions = unseen;
            finder.has_exact_starts = !parent.address.source.is_fork();
        }
        Ok(true)
    }
}

/// A continuous fork's own open transaction hides the parent's later records too. `fork` reads its tail.
pub(super) async fn add_records_behind_own_transactions(
    fork: &PartitionReader<'_>,
    finder: &mut ConflictFinder,
) -> Result<()> {
    let mut writes = Vec::from_iter(finder.writes.values_mut());
    writes.sort_unstable_by_key(|write| write.own_offset);
    let find_parent_offset = |shard: &Shard, _: &LogSource, log_id, own_offset| {
        shard.iter_own_runs(log_id, own_offset).next().map_or(0, |run| run.parent_offset)
    };
    for writes in writes.chunks_mut(OFFSETS_PER_QUERY) {
        let offsets = Vec::from_iter(writes.iter().map(|write| write.own_offset));
        let list = move |access: ShardAccess, log: &PartitionAddress| {
            let locate = |end| (end, access.shard.find_boundary(log.source.log_id, 0..end));
            Ok(Vec::from_iter(offsets.into_iter().map(locate)))
        };
        let positions = fork.logs.query_shard(&fork.address, list).await?;
        for (offset, open) in list_open_transactions(fork, &positions, find_parent_offset).await? {
            let write = &mut writes[writes.partition_point(|write| write.own_offset < offset)];
            write.parent_offset = write.parent_offset.min(open.offsets.start);
        }
    }
    Ok(())
}
