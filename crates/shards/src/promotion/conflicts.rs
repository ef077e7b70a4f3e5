//! Finds the parent's records that conflict with a fork's.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use forklog_api::{Blob, Conflict, MAX_LISTED_CONFLICTS, MAX_LISTED_KEY_BYTES};
use forklog_cluster::protocol::PartitionCounts;
use forklog_cluster::{Result, convert_batch_error};
use forklog_kafka::records::StoredBatch;

/// The fork's last record with a key.
#[derive(Clone, Copy)]
pub(crate) struct KeyWrite {
    pub fork_offset: i64,
    /// The fork had the parent's records below this offset.
    pub parent_offset: i64,
}

/// A tree, since clients choose the keys and the node's hash maps have a fixed seed.
#[derive(Default)]
pub(crate) struct ConflictFinder {
    /// A key leaves once it is in conflict.
    pub writes: BTreeMap<Box<[u8]>, KeyWrite>,
    /// The parent's offsets of the fork's earlier promotions, ascending.
    pub promoted_offsets: Vec<Range<i64>>,
    /// Set if the fork wrote the keys to other partitions than this one. A batch is then ignored
    /// if one of its keys shows that its partition is explicit or custom.
    pub other_partition: Option<(u32, PartitionCounts)>,
    pub conflicts: Vec<Conflict>,
    pub conflict_count: u64,
}

impl ConflictFinder {
    /// The first offset of the parent that can be in conflict.
    pub fn get_first_offset(&self) -> Option<i64> {
        self.writes.values().map(|write| write.parent_offset).min()
    }

    /// Records the conflicts in a committed batch of the parent.
    pub fn examine_batch(&mut self, batch: &StoredBatch) -> Result<()> {
        let index = self.promoted_offsets.partition_point(|range| range.end <= batch.base_offset);
        if self.promoted_offsets.get(index).is_some_and(|range| range.contains(&batch.base_offset))
        {
            return Ok(());
        }
        let decoded = batch.decode().map_err(convert_batch_error)?;
        let mut unverified_partition = self.other_partition;
        for record in decoded.iter() {
            let record = record.map_err(convert_batch_error)?;
            if let Some(key) = record.key
                && let Some(&KeyWrite { fork_offset, parent_offset }) = self.writes.get(key)
                && record.offset >= parent_offset
            {
                if let Some((partition, counts)) = unverified_partition.take() {
                    let mut keys = decoded.iter().map_while(|r| r.ok()).filter_map(|r| r.key);
                    if !keys.all(|key| counts.is_default_partition(key, partition)) {
                        return Ok(());
                    }
                }
                self.writes.remove(key);
                self.conflict_count += 1;
                if self.conflicts.len() < MAX_LISTED_CONFLICTS {
                    let key = Blob::copy_prefix(key, MAX_LISTED_KEY_BYTES);
                    self.conflicts.push(Conflict {
                        key,
                        fork_offset,
                        parent_offset: record.offset,
                    });
                }
            }
        }
        Ok(())
    }

    /// Whether any of the batches, which have no offsets yet, has one of the fork's keys.
    pub fn has_written_key(&self, batches: Vec<Bytes>) -> Result<bool> {
        for bytes in batches {
            let batch = StoredBatch { base_offset: 0, leader_epoch: 0, bytes };
            for record in batch.decode().map_err(convert_batch_error)?.iter() {
                let key = record.map_err(convert_batch_error)?.key;
                if key.is_some_and(|key| self.writes.contains_key(key)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
