//! How `memory_limit_mb` is divided, and what gives way when metadata and connections grow.

use forklog_api::NodeConfig;
use forklog_env::MemoryUsage;

use super::uses::MemoryUse;

pub const MIB: u64 = 1 << 20;
/// Code, threads and a few thousand connections can exceed a lower limit by themselves, so such a
/// limit only sizes the caches.
const MIN_ENFORCED_LIMIT: u64 = 256 * MIB;
/// The caches shrink to keep the process at this share of the limit. The rest is for freed pages, and
/// for growth between two measurements.
const TARGET_PERCENT: u64 = 85;
/// Forks are refused above this share, until the process can meet its target again.
const REFUSAL_PERCENT: u64 = 90;

/// The most that each part takes. The rest is for state machines, connections and buffers.
#[derive(Clone, Copy)]
pub struct MemoryBudget {
    pub write_cache: u64,
    pub replay_cache: u64,
    pub catch_up_cache: u64,
    pub descriptor_cache: u64,
    /// Applies only while the memory is exhausted.
    pub fork_connections: u64,
    /// Applies to wide fetch sessions at all times, since they can grow faster than it is measured.
    pub max_fork_connections: u64,
    fork_responses: u64,
    /// The offsets and the members of the groups of agents and forks.
    pub fork_offsets: u64,
    pub fork_members: u64,
    /// The idempotency keys of one traffic class.
    pub(crate) overflow_keys: u64,
    pub controller_log: u64,
    pub branch_points: u64,
    /// For the whole process.
    limit: u64,
}

/// The current limits of the two caches that can shrink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Allotment {
    pub write_cache: u64,
    pub replay_cache: u64,
    /// Both caches are at their minimum, and the process is still too large.
    pub is_exhausted: bool,
}

impl MemoryBudget {
    /// `disk_mb` is the size of the file system of `data_dir`.
    pub fn new(config: &NodeConfig, disk_mb: u64) -> Self {
        let total = config.memory_limit_mb * MIB;
        // The WAL grows to about twice the write cache.
        let disk_share = config.disk_limit_mb.unwrap_or(disk_mb).min(disk_mb) * MIB / 16;
        // With a chosen segment size, more than a few segments for each replica are of no use.
        let replica_count = u64::from(config.get_initial_shard_count()) * 3
            / config.get_initial_nodes().len().max(1) as u64;
        let segment_share = match config.segment_size_kb {
            _ if config.is_replay_node() => 0,
            Some(size_kb) => (size_kb << 10) * 4 * replica_count.max(1),
            None => u64::MAX,
        };
        Self {
            write_cache: (total * 35 / 100).min(disk_share).min(segment_share),
            replay_cache: total * 20 / 100,
            catch_up_cache: total * 5 / 100,
            descriptor_cache: total.max(MIN_ENFORCED_LIMIT) * 5 / 100,
            fork_connections: total.max(MIN_ENFORCED_LIMIT) * 5 / 100,
            max_fork_connections: total.max(MIN_ENFORCED_LIMIT) * 40 / 100,
            fork_responses: total.max(MIN_ENFORCED_LIMIT) * 10 / 100,
            fork_offsets: total.max(MIN_ENFORCED_LIMIT) * 10 / 100,
            fork_members: total.max(MIN_ENFORCED_LIMIT) * 5 / 100,
            overflow_keys: total.max(MIN_ENFORCED_LIMIT) * 10 / 100,
            controller_log: (total / 64).min(disk_share / 4).min(segment_share).min(32 * MIB),
            // The checkpoint has them too, and takes up to three times its size while it is rewritten.
            branch_points: (total / 16).min(disk_share / 4).min(320 * MIB),
            limit: total.max(MIN_ENFORCED_LIMIT),
        }
    }

    pub(crate) fn get_capacity(&self, memory_use: MemoryUse) -> u64 {
        let percent = match memory_use {
            MemoryUse::ForkResponse => return self.fork_responses,
            MemoryUse::ProductionHttpBody => return (self.limit / 32).max(16 * MIB),
            MemoryUse::FetchSession => 25,
            MemoryUse::Analysis => 20,
            MemoryUse::QueryFragment => 10,
            MemoryUse::LargeProductionResponse | MemoryUse::PeerRequest => 8,
            MemoryUse::ProductionResponse => 4,
            MemoryUse::ProductionRequest
            | MemoryUse::OffsetRequest
            | MemoryUse::ResidentFetchSession
            | MemoryUse::LargeProductionRequest
            | MemoryUse::ServiceForkRequest
            | MemoryUse::AgentCall
            | MemoryUse::ProductionParsedBody
            | MemoryUse::ForkParsedBody
            | MemoryUse::LargeRecord
            | MemoryUse::LargeBatch
            | MemoryUse::PartitionQuery => 5,
            MemoryUse::ProductionRequestStart
            | MemoryUse::FetchRequest
            | MemoryUse::ForkRequestStart
            | MemoryUse::AgentRequest
            | MemoryUse::ForkCreation => 3,
        };
        self.limit * percent / 100
    }

    /// For production responses that have no reservation. Without pressure, it is the write cache's share.
    pub(crate) fn get_unsent_capacity(&self, is_under_pressure: bool) -> usize {
        (self.limit * if is_under_pressure { 10 } else { 35 } / 100) as usize
    }

    pub(crate) fn is_near_target(&self, resident_bytes: u64) -> bool {
        resident_bytes > self.limit * (TARGET_PERCENT - 5) / 100
    }

    /// Whether freed pages take so much of the rest that they cannot wait for the allocator's timer.
    pub(crate) fn is_release_due(&self, usage: &MemoryUsage) -> bool {
        usage.resident_bytes > self.limit * REFUSAL_PERCENT / 100
            && usage.freed_bytes > self.limit / 50
    }

    /// Divides what `other_bytes` leave of the target. The replay cache shrinks first, to an eighth,
    /// and then the write cache, to a third or to its `unflushed_bytes`. Forks are not refused for
    /// `reclaimable_bytes`, which are a part of `other_bytes`.
    pub(crate) fn allot_caches(
        &self,
        other_bytes: u64,
        reclaimable_bytes: u64,
        unflushed_bytes: u64,
        was_exhausted: bool,
    ) -> Allotment {
        let available = (self.limit * TARGET_PERCENT / 100).saturating_sub(other_bytes);
        let min_replay = self.replay_cache / 8;
        let min_write = (self.write_cache / 3).max(unflushed_bytes);
        let write_cache = available.saturating_sub(min_replay).min(self.write_cache).max(min_write);
        let max_percent = if was_exhausted { TARGET_PERCENT } else { REFUSAL_PERCENT };
        Allotment {
            write_cache,
            replay_cache: available
                .saturating_sub(write_cache)
                .clamp(min_replay, self.replay_cache),
            is_exhausted: other_bytes.saturating_sub(reclaimable_bytes) + min_write + min_replay
                > self.limit * max_percent / 100,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrinks_the_replay_cache_then_the_write_cache_and_then_refuses_forks() {
        let budget =
            MemoryBudget::new(&NodeConfig { memory_limit_mb: 1000, ..Default::default() }, 1 << 20);
        // (other MiB, unflushed MiB, was exhausted), (write cache MiB, replay cache MiB, is exhausted)
        let cases = [
            ((100, 50, false), (350, 200, false)),
            ((400, 50, false), (350, 100, false)),
            ((575, 50, false), (250, 25, false)),
            ((700, 50, true), (125, 25, false)),
            ((720, 120, false), (120, 25, false)),
            ((720, 120, true), (120, 25, true)),
            ((760, 120, false), (120, 25, true)),
            ((2000, 120, false), (120, 25, true)),
            ((370, 420, false), (420, 60, false)),
        ];
        for ((other, unflushed, was_exhausted), (write, replay, is_exhausted)) in cases {
            assert_eq!(
                budget.allot_caches(other * MIB, 0, unflushed * MIB, was_exhausted),
                Allotment { write_cache: write * MIB, replay_cache: replay * MIB, is_exhausted },
                "{other} MiB of other memory"
            );
        }
        assert!(!budget.allot_caches(760 * MIB, 40 * MIB, 120 * MIB, false).is_exhausted);
    }
}
