//! Keeps a host's memory and WAL within their limits, whatever state its groups are in.

use std::sync::atomic::Ordering;

use tokio::time::Instant;

use super::{HostOptions, Replicas};
use crate::replica::MIN_LARGE_ENTRY_BYTES;
use crate::{DiskCredit, GroupId, Replica, StateMachine};

const MAX_CHEAP_COPY_BYTES: u64 = 32 << 10;

/// It takes effect if others shrink the volume: at the start, `memory_bytes` is a smaller share of that.
const WAL_DISK_PERCENT: u64 = 8;

const MAX_CHECKPOINT_BYTES: u64 = 64 << 20;
/// A few busy groups get no larger shares, which leaves memory for what arrives during a paced flush.
const MIN_SHARE_COUNT: usize = 4;

/// The cache leaves room for this many copies of a large entry, in frames and write buffers. They
/// are too short-lived for the periodic measurement of the process.
const TRANSIENT_COPY_COUNT: u64 = 4;
/// Those copies leave unflushed entries at least this share of the budget. It is above what entries
/// take before a checkpoint is due, and above the share at which appends to forks wait.
const MIN_UNFLUSHED_PERCENT: u64 = 75;

const MIN_CATCH_UP_BYTES: u64 = 4 << 20;
/// One erasure of the WAL covers the deletions of this part of `erasure_deadline`, since it takes
/// checkpoints of slow groups. It has as long again to finish.
const ERASURE_DELAY_PERCENT: u32 = 45;
/// Within this part a busy WAL reuses all of its files, so its erasure takes no additional write.
const REUSE_TIMEOUT_PERCENT: u32 = 15;

/// The flushed entries that one replica has in memory.
#[derive(Clone)]
struct EvictableEntries {
    /// A follower that catches up, or installs a snapshot, needs them next.
    is_awaited: bool,
    oldest_time: Instant,
    group_id: GroupId,
    byte_count: u64,
}

/// Awaited entries count only against `total_limit`, so they evict nothing that readers use.
fn select_eviction(
    usages: impl Iterator<Item = EvictableEntries> + Clone,
    memory_bytes: u64,
    [cache_limit, total_limit]: [u64; 2],
) -> Option<GroupId> {
    let awaited_bytes: u64 = usages.clone().filter(|u| u.is_awaited).map(|u| u.byte_count).sum();
    let is_over_limit = |usage: &EvictableEntries| match usage.is_awaited {
        true => memory_bytes > total_limit,
        false => memory_bytes - awaited_bytes > cache_limit,
    };
    let oldest = usages.filter(is_over_limit).min_by_key(|u| (u.is_awaited, u.oldest_time));
    oldest.map(|usage| usage.group_id)
}

impl HostOptions {
    /// Copying this much forward costs less than keeping a WAL file for it.
    fn get_cheap_copy_bytes(&self) -> u64 {
        (self.wal_file_size / 8).min(MAX_CHEAP_COPY_BYTES)
    }

    /// Above this size of the WAL, a group that needs its oldest file takes a checkpoint.
    fn get_wal_soft_limit(&self, credit: DiskCredit) -> u64 {
        self.memory_bytes.min(credit.limit_bytes / 100 * WAL_DISK_PERCENT) + 2 * self.wal_file_size
    }

    /// The files up to the size at which entries are copied forward, and the spare files.
    pub(super) fn get_retained_wal_file_count(&self, credit: DiskCredit) -> usize {
        (self.get_wal_soft_limit(credit) * 3 / 2 / self.wal_file_size) as usize + 2
    }
}

impl<M: StateMachine> Replicas<M> {
    /// Lowers `max_percent`, a limit for unflushed entries, by the share of the memory budget that the
    /// copies of a new entry of `entry_bytes` take.
    pub fn subtract_transient_copies(&self, max_percent: u64, entry_bytes: usize) -> u64 {
        if entry_bytes < MIN_LARGE_ENTRY_BYTES {
            return max_percent;
        }
        let copy_bytes = TRANSIENT_COPY_COUNT * entry_bytes as u64;
        let copy_percent = copy_bytes * 100 / self.host.0.options.memory_bytes;
        max_percent.saturating_sub(copy_percent).max(MIN_UNFLUSHED_PERCENT.min(max_percent))
    }

    /// Evicts flushed entries, oldest first, until all replicas fit the budget.
    pub(super) fn reclaim_memory(&mut self) {
        let shared = &self.host.0;
        let budget = shared.options.memory_bytes;
        let large_entry_bytes = self.replicas.values().map(Replica::get_large_entry_bytes).max();
        let withheld_bytes = (shared.statistics.withheld_bytes.load(Ordering::Relaxed))
            .max(TRANSIENT_COPY_COUNT * large_entry_bytes.unwrap_or(0));
        let cache_limit = budget.saturating_sub(withheld_bytes);
        let total_limit = budget + (budget / 2).max(MIN_CATCH_UP_BYTES);
        let memory_bytes = loop {
            let memory_bytes: u64 = self.replicas.values().map(Replica::get_memory_bytes).sum();
            if memory_bytes <= cache_limit {
                break memory_bytes;
            }
            let usages = self.replicas.iter().filter_map(|(&group_id, replica)| {
                Some(EvictableEntries {
                    is_awaited: replica.is_follower_behind_checkpoint(),
                    oldest_time: replica.get_oldest_evictable_time()?,
                    group_id,
                    byte_count: replica.get_memory_bytes() - replica.get_unflushed_bytes(),
                })
            });
            match select_eviction(usages, memory_bytes, [cache_limit, total_limit]) {
                Some(group_id) => (self.replicas.get_mut(&group_id).expect("it was just listed"))
                    .evict_oldest_entries(&self.context.environment),
                None => break memory_bytes,
            }
        };
        self.unflushed_bytes = self.replicas.values().map(Replica::get_unflushed_bytes).sum();
        let blocked_replicas = self.replicas.values().filter(|replica| replica.is_flush_blocked());
        self.blocked_bytes = blocked_replicas.map(Replica::get_unflushed_bytes).sum();
        shared.statistics.memory_bytes.store(memory_bytes, Ordering::Relaxed);
        self.context.has_spare_memory = self.unflushed_bytes < shared.options.memory_bytes / 5 * 2;
        shared.statistics.unflushed_bytes.store(self.unflushed_bytes, Ordering::Relaxed);
    }

    /// Divides half of the memory budget among the replicas that use it. On average half of each
    /// interval is unflushed. The rest keeps flushed entries for readers and followers that lag.
    pub(super) fn update_checkpoint_bytes(&mut self) {
        let options = &self.host.0.options;
        let replica_count = self.replicas.len().max(1);
        let min_active_bytes = options.memory_bytes / replica_count as u64 / 16;
        let is_active = |replica: &&Replica<M>| replica.get_memory_bytes() >= min_active_bytes;
        let active_count = self.replicas.values().filter(is_active).count();
        let share =
            options.memory_bytes / 2 / active_count.max(MIN_SHARE_COUNT.min(replica_count)) as u64;
        // Replicas that are all below a fixed interval could otherwise fill the budget for good.
        let max_bytes = options.memory_bytes / 2 / active_count.max(1) as u64;
        self.context.checkpoint_bytes =
            options.checkpoint_bytes.unwrap_or(share.min(MAX_CHECKPOINT_BYTES)).min(max_bytes);
    }

    pub(super) fn schedule_erasure(&mut self) {
        let delay = self.host.0.options.erasure_deadline * ERASURE_DELAY_PERCENT / 100;
        self.erasure_time.get_or_insert(self.context.now + delay);
    }

    pub(super) fn start_due_erasure(&mut self) {
        if self.replicas.values().any(Replica::needs_erasure) {
            self.schedule_erasure();
        }
        if self.erasure_time.take_if(|time| *time <= self.context.now).is_some() {
            self.replicas.values_mut().for_each(Replica::start_erasure);
            let reuse_timeout = self.host.0.options.erasure_deadline * REUSE_TIMEOUT_PERCENT / 100;
            self.context.wal.start_erasure(reuse_timeout);
        }
    }

    /// Frees the oldest WAL files. A group that still needs one takes a checkpoint if it can, and
    /// otherwise has its live entries copied forward.
    pub(super) fn reclaim_wal(&mut self) {
        let (options, context) = (&self.host.0.options, &mut self.context);
        let wal_bytes = context.wal.get_size() + context.wal.get_spare_size();
        self.host.0.statistics.wal_bytes.store(wal_bytes, Ordering::Relaxed);
        context
            .wal
            .set_retained_file_count(options.get_retained_wal_file_count(context.disk_credit));
        if let Some((required_sequence, release_sequence)) = self.pending_release {
            if self.durable_sequence < required_sequence {
                return;
            }
            context.wal.release_before(release_sequence);
            self.pending_release = None;
        }
        let Some(end_sequence) = context.wal.get_oldest_file_end_sequence() else { return };
        let soft_limit = options.get_wal_soft_limit(context.disk_credit);
        let wal_size = context.wal.get_size();
        let is_old =
            |sequence: Option<u64>| sequence.is_some_and(|sequence| sequence < end_sequence);
        let (is_erasing, mut has_new_request) = (context.wal.is_erasure_blocked(), false);
        for replica in self.replicas.values_mut().filter(|r| is_old(r.get_oldest_needed_sequence()))
        {
            let mut is_cheap =
                replica.are_live_entries_smaller_than(options.get_cheap_copy_bytes());
            if is_erasing && (!is_cheap || replica.has_unflushed_deleted_data()) {
                // One group a tick, so that their flushes do not coincide.
                has_new_request = has_new_request || replica.request_checkpoint(context.now);
                // A copy of deleted data needs another erasure.
                is_cheap &= replica.has_checkpoint_request_timed_out(context.now)
                    || context.wal.get_spare_size() == 0;
            }
            if is_cheap || wal_size > (soft_limit * 3 / 2).max(2 * self.unflushed_bytes) {
                replica.copy_records_forward(context);
            } else if wal_size > soft_limit {
                replica.propose_checkpoint();
            }
        }
        if is_old(self.peer_positions.sequence) {
            self.peer_positions.append_record(context);
        }
        let needed = self.replicas.values().filter_map(Replica::get_oldest_needed_sequence);
        if let Some(oldest) =
            needed.chain(self.peer_positions.sequence).min().filter(|&s| s >= end_sequence)
        {
            // The records that replace the released ones may not be durable yet.
            self.pending_release = Some((context.last_appended_sequence, oldest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_that_a_follower_awaits_evict_no_other_group() {
        let select = |cached_bytes, awaited_bytes| {
            let usages = [(1, false, cached_bytes), (2, true, awaited_bytes)].map(
                |(group_id, is_awaited, byte_count)| EvictableEntries {
                    is_awaited,
                    oldest_time: Instant::now(),
                    group_id,
                    byte_count,
                },
            );
            select_eviction(usages.into_iter(), cached_bytes + awaited_bytes, [100, 150])
        };
        assert_eq!(select(100, 50), None);
        assert_eq!(select(100, 51), Some(2));
        assert_eq!(select(101, 49), Some(1));
        assert_eq!(select(10, 140), None);
    }
}
