//! Applies the entries that a leader of release 0.3 proposed with an [`EntryOrigin`]. That release
//! refused an append after the refusal of another attempt. No later leader writes an origin, but a
//! replica that ignored one would store a batch that the others refused, and shift all later offsets.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::AppendError;
use super::checkpoint::Key;
use crate::changes::ChangeList;

/// For fork work and for production, in each shard.
pub const MAX_REFUSAL_COUNT: usize = 4096;
/// A refusal that is dated further ahead of an append had a wrong clock. It would refuse every attempt.
const MAX_CLOCK_LEAD_MS: i64 = 1000;

/// The connection that sent an entry's batches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppendAttempt {
    pub connection_id: u64,
    /// The batches were not sent before this time.
    pub min_send_time_us: i64,
    /// When a node had received them. It can be 0 in an entry that records no refusal.
    pub receive_time_us: i64,
    /// The same for all attempts of an `AppendAt`. It is 0 for a producer's batches.
    pub request_digest: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EntryOrigin {
    pub attempt: AppendAttempt,
    /// Fork work has a table of its own, so that it cannot evict production's refusals.
    pub is_fork_work: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Refusal {
    /// The connection whose later attempts all follow the refused ones.
    connection_id: Option<u64>,
    time_us: i64,
}

impl Refusal {
    fn may_follow(&self, attempt: &AppendAttempt, append_time_ms: i64) -> bool {
        self.connection_id != Some(attempt.connection_id)
            && self.time_us > attempt.min_send_time_us
            && self.time_us / 1000 <= append_time_ms.saturating_add(MAX_CLOCK_LEAD_MS)
    }
}

#[derive(Default)]
struct RefusalTable {
    /// By the digest of the log and the request.
    refusals: BTreeMap<u64, Refusal>,
    /// (time, digest). Refusals are evicted in this order, which a checkpoint restores exactly.
    eviction_queue: BTreeSet<(i64, u64)>,
}

#[derive(Default)]
pub(super) struct Refusals([RefusalTable; 2]);

impl Refusals {
    pub fn write_all(&self, changes: &mut ChangeList) {
        for (table, is_fork_work) in self.0.iter().zip([false, true]) {
            changes.set_all(&table.refusals, |&digest| Key::Refusal(is_fork_work, digest));
        }
    }

    /// Fails if the attempt can have been sent before another one that was refused.
    pub fn check_attempt(
        &self,
        EntryOrigin { attempt, is_fork_work }: &EntryOrigin,
        compute_digest: impl FnOnce() -> u64,
        append_time_ms: i64,
    ) -> Result<(), AppendError> {
        let table = &self.0[usize::from(*is_fork_work)];
        let is_outdated = (table.eviction_queue.last())
            .filter(|(last_time_us, _)| *last_time_us > attempt.min_send_time_us)
            .and_then(|_| table.refusals.get(&compute_digest()))
            .is_some_and(|refusal| refusal.may_follow(attempt, append_time_ms));
        if is_outdated { Err(AppendError::PossiblyOutdated) } else { Ok(()) }
    }

    pub fn record_refusal(
        &mut self,
        &EntryOrigin { attempt, is_fork_work }: &EntryOrigin,
        digest: u64,
        append_time_ms: i64,
        changes: &mut ChangeList,
    ) {
        let (index, time_us) = (usize::from(is_fork_work), attempt.receive_time_us);
        let refusal = match self.0[index].refusals.get(&digest) {
            // A node runs a request again if an old map refused it. A late one must stay refused.
            Some(other) if other.may_follow(&attempt, append_time_ms) => {
                Refusal { connection_id: None, time_us: time_us.max(other.time_us) }
            }
            _ => Refusal { connection_id: Some(attempt.connection_id), time_us },
        };
        self.insert_refusal(is_fork_work, digest, refusal);
        changes.set(&Key::Refusal(is_fork_work, digest), &refusal);
        let table = &mut self.0[index];
        if table.refusals.len() > MAX_REFUSAL_COUNT
            && let Some((_, digest)) = table.eviction_queue.pop_first()
        {
            table.refusals.remove(&digest);
            changes.remove(&Key::Refusal(is_fork_work, digest));
        }
    }

    pub fn insert_refusal(&mut self, is_fork_work: bool, digest: u64, refusal: Refusal) {
        let table = &mut self.0[usize::from(is_fork_work)];
        if let Some(previous) = table.refusals.insert(digest, refusal) {
            table.eviction_queue.remove(&(previous.time_us, digest));
        }
        table.eviction_queue.insert((refusal.time_us, digest));
    }
}
