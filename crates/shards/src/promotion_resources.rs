//! What all promotions on a node share.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_cluster::protocol::KeyList;
use forklog_core::LogId;
use forklog_env::{HashMap, Pool};
use tokio::sync::Semaphore;

/// Each can hold twice the size limit of a partition in memory.
const CONCURRENT_PARTITION_COUNT: usize = 8;

/// Enough for the checks and the searches of a topic with the most partitions.
const MAX_REMEMBERED_SCAN_COUNT: usize = 200_000;
/// The summaries take at most this fraction of `memory_limit_mb`.
const SUMMARY_MEMORY_DIVISOR: usize = 8;
const SUMMARY_LIFETIME: Duration = Duration::from_secs(120);
/// A summary's entry and its timer.
const SUMMARY_OVERHEAD_BYTES: usize = 512;

/// Identifies the keys of a scan.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum ScanId {
    OwnOffsets(LogId, Range<i64>),
    WriteDigest(LogId, [u8; 16]),
    SearchHash(LogId, u64),
    /// The check `unchanged`, from this offset of the parent.
    AnyRecord(LogId, i64),
}

/// A fork's log, the own offsets of its pending records, the parent's `max.message.bytes`, and
/// whether the check is `keys`.
pub(crate) type SummaryId = (LogId, Range<i64>, usize, bool);

/// What a check needs to know about pending records that are within the limits.
#[derive(Clone)]
pub(crate) struct RecordSummary {
    pub record_count: i64,
    pub byte_count: u64,
    /// The fork had the parent's records below this offset when it wrote the first record.
    pub parent_offset: Option<i64>,
    /// The first offset of the parent that can have a conflicting key.
    pub first_scanned_offset: Option<i64>,
    pub write_digest: [u8; 16],
    pub key_hashes: KeyList,
}

/// The parent's offset at which a scan resumes, and its `ConflictFinder::conflict_offsets`.
type FoundConflicts = (i64, BTreeMap<i64, i64>);

#[derive(Default)]
struct ConflictScans {
    entries: HashMap<ScanId, FoundConflicts>,
    /// Of the scans and their conflicts.
    item_count: usize,
}

#[derive(Default)]
struct Summaries {
    entries: HashMap<SummaryId, RecordSummary>,
    byte_count: usize,
}

pub(crate) struct PromotionResources {
    pub(crate) partition_permits: Semaphore,
    /// A partition that may read the object store takes one of these first.
    pub(crate) store_permits: Semaphore,
    pub(crate) staging_turn: tokio::sync::Mutex<()>,
    /// The parent's offset below which a scan found no conflict. It resumes there.
    /// Only the fork threads take this lock.
    scanned_offsets: Mutex<HashMap<ScanId, i64>>,
    /// By a fork's log and an end offset of its parent: the parent's last stable offset then.
    stable_offsets: Mutex<HashMap<(LogId, i64), i64>>,
    /// Like `scanned_offsets`, for the scans that go on past conflicts.
    conflict_scans: Mutex<ConflictScans>,
    /// A repeated request does not read these records again for its check.
    summaries: Arc<Mutex<Summaries>>,
}

impl Default for PromotionResources {
    fn default() -> Self {
        let partition_permits = Semaphore::new(CONCURRENT_PARTITION_COUNT);
        Self {
            partition_permits,
            store_permits: Semaphore::new(CONCURRENT_PARTITION_COUNT / 2),
            staging_turn: Default::default(),
            scanned_offsets: Mutex::default(),
            stable_offsets: Mutex::default(),
            conflict_scans: Mutex::default(),
            summaries: Arc::default(),
        }
    }
}

impl PromotionResources {
    pub(crate) fn get_summary(&self, id: &SummaryId) -> Option<RecordSummary> {
        self.summaries.lock().expect("no holder panics").entries.get(id).cloned()
    }

    /// Keeps `summary` for [`SUMMARY_LIFETIME`], if there is room.
    pub(crate) fn insert_summary(&self, cluster: &Cluster, id: SummaryId, summary: RecordSummary) {
        let byte_count = SUMMARY_OVERHEAD_BYTES + summary.key_hashes.get_byte_count();
        let max_bytes = ((cluster.config.memory_limit_mb as usize) << 20) / SUMMARY_MEMORY_DIVISOR;
        let mut summaries = self.summaries.lock().expect("no holder panics");
        if summaries.byte_count + byte_count > max_bytes || summaries.entries.contains_key(&id) {
            return;
        }
        summaries.byte_count += byte_count;
        summaries.entries.insert(id.clone(), summary);
        let summaries = self.summaries.clone();
        cluster.environment.spawn(Pool::Fork, async move {
            tokio::time::sleep(SUMMARY_LIFETIME).await;
            let mut summaries = summaries.lock().expect("no holder panics");
            summaries.byte_count -= byte_count;
            summaries.entries.remove(&id);
        });
    }

    pub(crate) fn get_conflicts(&self, scan_id: &ScanId) -> Option<FoundConflicts> {
        self.conflict_scans.lock().expect("no holder panics").entries.get(scan_id).cloned()
    }

    pub(crate) fn set_conflicts(&self, scan_id: ScanId, conflicts: FoundConflicts) {
        let mut scans = self.conflict_scans.lock().expect("no holder panics");
        let earlier = scans.entries.remove(&scan_id);
        scans.item_count -= earlier.map_or(0, |(_, offsets)| 1 + offsets.len());
        if scans.item_count >= MAX_REMEMBERED_SCAN_COUNT {
            *scans = ConflictScans::default();
        }
        scans.item_count += 1 + conflicts.1.len();
        scans.entries.insert(scan_id, conflicts);
    }

    pub(crate) fn get_scanned_offset(&self, scan_id: &ScanId) -> Option<i64> {
        self.scanned_offsets.lock().expect("no holder panics").get(scan_id).copied()
    }

    pub(crate) fn set_scanned_offset(&self, scan_id: ScanId, offset: i64) {
        insert_offset(&self.scanned_offsets, scan_id, offset);
    }

    pub(crate) fn get_stable_offset(&self, fork_log_id: LogId, end_offset: i64) -> Option<i64> {
        let offsets = self.stable_offsets.lock().expect("no holder panics");
        offsets.get(&(fork_log_id, end_offset)).copied()
    }

    pub(crate) fn set_stable_offset(&self, fork_log_id: LogId, end_offset: i64, offset: i64) {
        insert_offset(&self.stable_offsets, (fork_log_id, end_offset), offset);
    }
}

fn insert_offset<K: Eq + Hash>(offsets: &Mutex<HashMap<K, i64>>, key: K, offset: i64) {
    let mut offsets = offsets.lock().expect("no holder panics");
    if offsets.len() >= MAX_REMEMBERED_SCAN_COUNT {
        offsets.clear();
    }
    offsets.insert(key, offset);
}
