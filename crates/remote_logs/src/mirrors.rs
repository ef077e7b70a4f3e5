//! The mirrors of all shards, and the wait of a read until its mirror is fresh enough.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use forklog_cluster::{RequestError, Result};
use forklog_core::ShardId;
use forklog_env::Environment;
use forklog_logs::ReadTicket;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::mirror::{Mirror, MirrorSize, Round};

/// Reads wait through an election. Once a shard has had no leader for longer they fail at once, so
/// that it does not delay the other partitions of each fetch.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(2);
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct SharedMirror {
    pub state: Mutex<Mirror>,
    pub updated: Notify,
}

pub(crate) struct Mirrors {
    environment: Environment,
    by_shard: Mutex<BTreeMap<ShardId, Arc<SharedMirror>>>,
    last_ticket: AtomicU64,
    pub demand_added: Notify,
}

pub(crate) fn create_unconfirmed_error(shard_id: ShardId) -> RequestError {
    RequestError::not_leader(format!("the replay node reaches no leader of shard {shard_id}"))
}

impl Mirrors {
    pub fn new(environment: Environment) -> Self {
        // The sync IDs of this process must differ from those of an earlier one.
        let last_ticket = AtomicU64::new(environment.generate_random_u64() >> 24);
        Self { environment, by_shard: Mutex::default(), last_ticket, demand_added: Notify::new() }
    }

    pub fn get_mirror(&self, shard_id: ShardId) -> Arc<SharedMirror> {
        let create_mirror = || {
            Arc::new(SharedMirror { state: Mirror::new(shard_id).into(), updated: Notify::new() })
        };
        self.by_shard.lock().entry(shard_id).or_insert_with(create_mirror).clone()
    }

    pub fn list_mirrors(&self) -> Vec<Arc<SharedMirror>> {
        self.by_shard.lock().values().cloned().collect()
    }

    pub fn measure_mirrors(&self) -> MirrorSize {
        let mut total = MirrorSize::default();
        for size in self.list_mirrors().iter().map(|mirror| mirror.state.lock().size) {
            total.batch_bytes += size.batch_bytes;
            total.metadata_bytes += size.metadata_bytes;
        }
        total
    }

    fn create_round(&self, last_ticket: u64) -> Round {
        let time_since_boot = self.environment.get_time_since_boot();
        Round { ticket: ReadTicket(last_ticket + 1), start_time: Instant::now(), time_since_boot }
    }

    /// Exactly the rounds that start after this call confirm its ticket.
    pub fn peek_next_round(&self) -> Round {
        self.create_round(self.last_ticket.load(SeqCst))
    }

    pub fn start_round(&self) -> Round {
        self.create_round(self.last_ticket.fetch_add(1, SeqCst))
    }

    /// Runs `access` with the next round, and starts a sync if it has demanded one.
    pub fn access_mirror<T>(
        &self,
        shard_id: ShardId,
        access: impl FnOnce(&mut Mirror, Round) -> T,
    ) -> T {
        let shared = self.get_mirror(shard_id);
        let mirror = &mut *shared.state.lock();
        let had_demand = mirror.has_demand();
        let result = access(mirror, self.peek_next_round());
        if !had_demand && mirror.has_demand() {
            self.demand_added.notify_one();
        }
        result
    }

    /// Runs `try_read` after each update of the mirror, until it returns a value.
    pub async fn wait_for_mirror<T>(
        &self,
        shard_id: ShardId,
        mut try_read: impl FnMut(&mut Mirror, Round) -> Option<T>,
    ) -> Result<T> {
        let (shared, start_time) = (self.get_mirror(shard_id), Instant::now());
        loop {
            let updated = shared.updated.notified();
            let read_or_demand = |mirror: &mut Mirror, next: Round| {
                try_read(mirror, next)
                    .ok_or_else(|| *mirror.demand_time.get_or_insert(next.start_time))
            };
            let deadline = match self.access_mirror(shard_id, read_or_demand) {
                Ok(value) => return Ok(value),
                Err(demand_time) => {
                    (demand_time + UNAVAILABLE_TIMEOUT).min(start_time + WAIT_TIMEOUT)
                }
            };
            timeout_at(deadline, updated).await.map_err(|_| create_unconfirmed_error(shard_id))?;
        }
    }
}
