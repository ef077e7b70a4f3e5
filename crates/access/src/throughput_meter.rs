//! Counts the appended and fetched bytes of each partition and each principal.

use std::sync::Arc;

use forklog_api::ByteCounts;
use forklog_cluster::TrafficClass;
use forklog_core::TopicId;
use forklog_env::HashMap;
use forklog_logs::Target;
use parking_lot::Mutex;
use thread_local::ThreadLocal;

use crate::Principal;

#[derive(Clone, Copy)]
pub enum Direction {
    Append,
    Fetch,
}

#[derive(Default)]
pub struct ThroughputCounts {
    /// By root topic and partition.
    pub partitions: HashMap<(TopicId, u32), ByteCounts>,
    /// By [`Principal::key`], with the owner's name.
    pub principals: HashMap<u64, (Arc<str>, ByteCounts)>,
}

/// Each thread has its own counts, so production shares no lock with fork work.
#[derive(Default)]
pub struct ThroughputMeter(ThreadLocal<Mutex<ThroughputCounts>>);

impl ThroughputMeter {
    pub fn add_bytes(
        &self,
        direction: Direction,
        principal: &Principal,
        (target, partition): (&Target, u32),
        byte_count: u64,
    ) {
        if byte_count == 0 {
            return;
        }
        let mut added = ByteCounts::default();
        *match (principal.get_class(target), direction) {
            (TrafficClass::Production, Direction::Append) => &mut added.production_appended,
            (TrafficClass::Production, Direction::Fetch) => &mut added.production_fetched,
            (TrafficClass::Fork, Direction::Append) => &mut added.fork_appended,
            (TrafficClass::Fork, Direction::Fetch) => &mut added.fork_fetched,
        } = byte_count;
        let mut counts = self.0.get_or_default().lock();
        *counts.partitions.entry((target.get_placement().root_id, partition)).or_default() += added;
        let create_entry = || (principal.get_owner_name().into(), ByteCounts::default());
        counts.principals.entry(principal.key).or_insert_with(create_entry).1 += added;
    }

    /// Returns the counts since the last call. A thread that was preempted with its lock keeps its
    /// counts for the next one.
    pub fn take_counts(&self) -> Vec<ThroughputCounts> {
        self.0.iter().filter_map(|counts| Some(std::mem::take(&mut *counts.try_lock()?))).collect()
    }
}
