//! Finds the transactions that are open at a fork point in the past. It reads at most one section of
//! each log. See `docs/internals/committed-reads.md`.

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

/// Updates `open` with the batches at the own `offsets` of the log that `reader` reads.
async fn replay_batches(
    reader: &PartitionReader<'_>,
    mut offsets: Range<i64>,
    open: &mut Vec<TransactionStart>,
) -> Result<()> {
    while !offsets.is_empty() {
        let unread = offsets.clone();
        let plan_read = move |access: ShardAccess, log: &PartitionAddress| {
            let isolation = Isolation::ReadUncommitted;
            Ok(ReadPlan::with_isolation(access.shard, &log.source, unread, READ_BYTES, isolation)?)
        };
        let plan = reader.logs.query_shard(&reader.address, plan_read).await?;
        for batch in read_paced(reader, plan).await? {
            let header = batch.parse_header().map_err(convert_batch_error)?;
            let producer_id = header.producer_id;
            if batch.is_control() {
                open.retain(|start| start.producer_id != producer_id);
            } else if header.is_transactional && open.iter().all(|s| s.producer_id != producer_id) {
                open.push(TransactionStart { producer_id, first_offset: batch.base_offset });
            }
            offsets.start = batch.get_end_offset();
        }
    }
    Ok(())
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
    for LogBoundary { log_id, offsets, open } in
        reader.logs.query_shard(&reader.address, list_boundaries).await?
    {
        let horizon = if log_id.owner_id == source.root_id { inherited.base.horizon } else { 0 };
        // Only the transactions with records from the fork's start matter.
        let mut transactions =
            if open.scan_offset < offsets.start { Vec::new() } else { open.transactions };
        let source = Arc::new(LogSource::from_stored_log(log_id));
        let address = PartitionAddress { source, ..reader.address.clone() };
        let unread = open.scan_offset.max(offsets.start)..offsets.end;
        replay_batches(&PartitionReader { address, ..*reader }, unread, &mut transactions).await?;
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
