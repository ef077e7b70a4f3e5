//! Finds the transactions that are open at a fork point in the past. It reads at most one section of
//! each log. See `docs/internals/committed-reads.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use forklog_api::MIN_COMPACTION_LAG_MS;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result, convert_batch_error};
use forklog_core::fork::{Prefix, TransactionCut};
use forklog_core::shard::{LogBoundary, LogSource, TransactionStart};
use forklog_logs::{Isolation, PartitionReader, ReadPlan, ShardAccess};

use crate::promotion::read_paced;

const READ_BYTES: usize = 512 << 10;

/// The own offsets of a transaction in one log, with its marker.
pub(crate) struct TransactionSpan {
    /// `None` stands for the unknown transactions of deleted batches.
    pub producer_id: Option<i64>,
    /// It ends at `i64::MAX` if no marker was read.
    pub offsets: Range<i64>,
}

impl TransactionSpan {
    pub fn is_open_at(&self, offset: i64) -> bool {
        self.offsets.start < offset && offset < self.offsets.end
    }
}

/// Returns the transactions of the boundary's section that start below its end, oldest first. It
/// reads no batch below the boundary's start. If the section has any, the first span stands for
/// their transactions, and a further one without a producer ends at each marker that can be theirs.
pub(crate) async fn list_transaction_spans(
    reader: &PartitionReader<'_>,
    LogBoundary { log_id, offsets, open }: &LogBoundary,
) -> Result<Vec<TransactionSpan>> {
    let mut spans = Vec::from_iter(open.transactions.iter().map(|start| TransactionSpan {
        producer_id: Some(start.producer_id),
        offsets: start.first_offset..i64::MAX,
    }));
    let first_offset = spans.first().map_or(open.scan_offset, |span| span.offsets.start);
    let is_partial = open.scan_offset < offsets.start;
    // The producers whose next marker ends no transaction with unread batches.
    let mut known_ids = BTreeSet::new();
    if is_partial {
        spans = vec![TransactionSpan { producer_id: None, offsets: first_offset..i64::MAX }];
    }
    let mut open_indexes = BTreeMap::from_iter(spans.iter().map(|s| s.producer_id).zip(0..));
    let source = Arc::new(LogSource::from_stored_log(*log_id));
    let address = PartitionAddress { source, ..reader.address.clone() };
    let reader = &PartitionReader { address, ..*reader };
    let mut offsets = open.scan_offset.max(offsets.start)..offsets.end;
    while !offsets.is_empty() {
        let unread = offsets.clone();
        let plan_read = move |access: ShardAccess, log: &PartitionAddress| {
            let isolation = Isolation::ReadUncommitted;
            Ok(ReadPlan::with_isolation(access.shard, &log.source, unread, READ_BYTES, isolation)?)
        };
        let plan = reader.logs.query_shard(&reader.address, plan_read).await?;
        for batch in read_paced(reader, plan).await? {
            let header = batch.parse_header().map_err(convert_batch_error)?;
            let producer_id = Some(header.producer_id);
            if batch.is_control() {
                if let Some(index) = open_indexes.remove(&producer_id) {
                    spans[index].offsets.end = batch.get_end_offset();
                }
                if is_partial && known_ids.insert(producer_id) {
                    let offsets = first_offset..batch.get_end_offset();
                    spans.push(TransactionSpan { producer_id: None, offsets });
                }
            } else if header.is_transactional {
                known_ids.extend((header.base_sequence == 0).then_some(producer_id));
                open_indexes.entry(producer_id).or_insert_with(|| {
                    let offsets = batch.base_offset..i64::MAX;
                    spans.push(TransactionSpan { producer_id, offsets });
                    spans.len() - 1
                });
            }
            offsets.start = batch.get_end_offset();
        }
    }
    Ok(spans)
}

/// The cuts of a fork that inherits `offsets` of `contents`, beside those that `contents` have.
pub(crate) async fn find_cuts(
    reader: &PartitionReader<'_>,
    contents: &Prefix,
    offsets: Range<i64>,
) -> Result<Vec<TransactionCut>> {
    if offsets.is_empty() || offsets.end == contents.end {
        return Ok(Vec::new());
    }
    let (mut inherited, source) = (contents.clone(), &reader.address.source);
    inherited.restrict(offsets.clone());
    let (all_records, fork_offset) = (contents.clone(), offsets.end);
    let list_boundaries = move |access: ShardAccess, log: &PartitionAddress| {
        Ok(access.shard.list_new_boundaries(&log.source, &all_records, offsets))
    };
    let mut cuts = Vec::new();
    for boundary in reader.logs.query_shard(&reader.address, list_boundaries).await? {
        let LogBoundary { log_id, offsets, open } = &boundary;
        let horizon = if log_id.owner_id == source.root_id { inherited.base.horizon } else { 0 };
        let spans = list_transaction_spans(reader, &boundary).await?;
        // Only the transactions with records from the fork's start matter.
        let find_start = |span: &TransactionSpan| {
            let producer_id = span.producer_id.filter(|_| span.is_open_at(offsets.end))?;
            Some(TransactionStart { producer_id, first_offset: span.offsets.start })
        };
        let transactions = Vec::from_iter(spans.iter().filter_map(find_start));
        if open.scan_offset < horizon || transactions.iter().any(|t| t.first_offset < horizon) {
            return Err(RequestError::invalid_config(format!(
                "the fork point {fork_offset} of partition {} can lie within a transaction of which the parent has compacted a part; choose a later point, or raise {MIN_COMPACTION_LAG_MS} for later forks",
                log_id.partition
            )));
        }
        cuts.extend(transactions.into_iter().map(|start| start.create_cut(log_id.owner_id)));
    }
    Ok(cuts)
}
