//! What all promotions on a node share.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Mutex;

use forklog_core::LogId;
use forklog_env::HashMap;
use tokio::sync::Semaphore;

/// Each can hold twice the size limit of a partition in memory.
const CONCURRENT_PARTITION_COUNT: usize = 8;

const MAX_REMEMBERED_SCAN_COUNT: usize = 32_768;

/// Identifies the keys of a scan.
#[derive(PartialEq, Eq, Hash)]
pub(crate) enum ScanId {
    OwnOffsets(LogId, Range<i64>),
    SearchHash(LogId, u64),
}

pub(crate) struct PromotionResources {
    pub(crate) partition_permits: Semaphore,
    pub(crate) staging_turn: tokio::sync::Mutex<()>,
    /// The parent's offset below which a scan found no conflict. It resumes there.
    /// Only the fork threads take this lock.
    scanned_offsets: Mutex<HashMap<ScanId, i64>>,
}

impl Default for PromotionResources {
    fn default() -> Self {
        let partition_permits = Semaphore::new(CONCURRENT_PARTITION_COUNT);
        Self {
            partition_permits,
            staging_turn: Default::default(),
            scanned_offsets: Mutex::default(),
        }
    }
}

impl PromotionResources {
    pub(crate) fn get_scanned_offset(&self, scan_id: &ScanId) -> Option<i64> {
        self.scanned_offsets.lock().expect("no holder panics").get(scan_id).copied()
    }

    pub(crate) fn set_scanned_offset(&self, scan_id: ScanId, offset: i64) {
        let mut scanned_offsets = self.scanned_offsets.lock().expect("no holder panics");
        if scanned_offsets.len() >= MAX_REMEMBERED_SCAN_COUNT {
            scanned_offsets.clear();
        }
        scanned_offsets.insert(scan_id, offset);
    }
}
