//! Turns a `read_committed` fetch of one partition into contiguous batches without producers.

use std::collections::BTreeSet;

use forklog_kafka::protocol::messages::fetch_response::PartitionData;
use forklog_kafka::records::{
    BatchError, GAP_PRODUCER_ID, StoredBatch, create_gap_batches, split_batches,
};

/// Its gap batches take 3 MB.
const MAX_GAP_LENGTH: i64 = 1 << 46;

pub(crate) struct SourceBatch {
    pub batch: StoredBatch,
    /// It is no marker, and neither empty nor aborted.
    pub has_committed_records: bool,
    /// Compaction can have removed records at its offsets.
    pub is_sparse: bool,
}

/// Returns the batches before the first invalid one, or its error if there are none.
pub(crate) fn classify_batches(data: &PartitionData) -> Result<Vec<SourceBatch>, BatchError> {
    let aborted = data.aborted_transactions.iter().flatten();
    let mut later_aborts = BTreeSet::from_iter(aborted.map(|t| (t.first_offset, t.producer_id.0)));
    let mut aborted_producer_ids = BTreeSet::new();
    let mut classify_batch = |batch: StoredBatch| {
        batch.check_crc()?;
        let (header, end_offset) = (batch.parse_header()?, batch.get_end_offset());
        let started_aborts = later_aborts.extract_if(..(end_offset, i64::MIN), |_| true);
        aborted_producer_ids.extend(started_aborts.map(|(_, producer_id)| producer_id));
        if batch.is_abort_marker()? {
            aborted_producer_ids.remove(&header.producer_id);
        }
        let is_aborted =
            batch.is_transactional() && aborted_producer_ids.contains(&header.producer_id);
        Ok(SourceBatch {
            has_committed_records: !batch.is_control() && !is_aborted && header.record_count > 0,
            is_sparse: header.producer_id == GAP_PRODUCER_ID
                || end_offset.saturating_sub(batch.base_offset) != i64::from(header.record_count),
            batch,
        })
    };
    let mut batches = Vec::new();
    for batch in split_batches(data.records.clone().unwrap_or_default()) {
        match batch.and_then(&mut classify_batch) {
            Ok(batch) => batches.push(batch),
            Err(error) if batches.is_empty() => return Err(error),
            Err(_) => break,
        }
    }
    Ok(batches)
}

#[derive(Debug, Default)]
pub(crate) struct CopiedBatches {
    pub bytes: Vec<u8>,
    pub end_offset: i64,
    /// The base offset of the first batch that has records.
    pub first_batch_offset: Option<i64>,
    /// Compaction can have removed records from the fetched range.
    pub has_holes: bool,
    pub has_transactions: bool,
}

impl CopiedBatches {
    fn append_gap(&mut self, end_offset: i64) -> Result<(), BatchError> {
        if end_offset.saturating_sub(self.end_offset) > MAX_GAP_LENGTH {
            return Err(BatchError::InvalidHeaderField { field: "base_offset", value: end_offset });
        }
        let gaps = create_gap_batches(self.end_offset..end_offset, 0);
        gaps.for_each(|gap| gap.encode(&mut self.bytes));
        self.end_offset = self.end_offset.max(end_offset);
        Ok(())
    }

    fn append_records(&mut self, batch: &StoredBatch) -> Result<(), BatchError> {
        self.append_gap(batch.base_offset)?;
        batch.encode_copy(&mut self.bytes);
        self.first_batch_offset.get_or_insert(batch.base_offset);
        self.end_offset = batch.get_end_offset();
        Ok(())
    }
}

/// Covers the offsets from `copy_end` to the end of `batches`, which were fetched from
/// `fetch_offset`. That is higher if the source's start is skipped to.
pub(crate) fn copy_batches(
    batches: &[SourceBatch],
    copy_end: i64,
    fetch_offset: i64,
) -> Result<CopiedBatches, BatchError> {
    let bytes = Vec::with_capacity(batches.iter().map(|source| source.batch.bytes.len()).sum());
    let mut copy = CopiedBatches { bytes, end_offset: copy_end, ..CopiedBatches::default() };
    let mut offset = fetch_offset;
    for SourceBatch { batch, has_committed_records, is_sparse } in batches {
        if batch.get_end_offset() <= offset {
            continue;
        }
        copy.has_holes |= *is_sparse || batch.base_offset > offset;
        copy.has_transactions |= *has_committed_records && batch.is_transactional();
        if *has_committed_records && (*is_sparse || batch.base_offset < offset) {
            let slices = batch.slice_offsets(offset..i64::MAX)?;
            slices.iter().filter(|s| !s.is_control()).try_for_each(|s| copy.append_records(s))?;
        } else if *has_committed_records {
            copy.append_records(batch)?;
        }
        offset = batch.get_end_offset();
    }
    copy.append_gap(offset)?;
    Ok(copy)
}

#[cfg(test)]
pub(crate) mod tests;
