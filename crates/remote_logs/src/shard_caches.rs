//! The caches of all shards, and the wait of a read until its shard cache is fresh enough.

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

use crate::shard_cache::{Round, ShardCache, ShardCacheSize, TailBudget};

/// Reads wait through an election. Once a shard has had no leader for longer they fail at once, so
/// that it does not delay the other partitions of each fetch.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(2);
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct SharedShardCache {
    pub state: Mutex<ShardCache>,
    pub updated: Notify,
}

pub(crate) struct ShardCaches {
    environment: Environment,
    by_shard: Mutex<BTreeMap<ShardId, Arc<SharedShardCache>>>,
    last_ticket: AtomicU64,
    tail_budget: TailBudget,
    pub demand_added: Notify,
}

pub(crate) fn create_unconfirmed_error(shard_id: ShardId) -> RequestError {
    RequestError::not_leader(format!("the replay node reaches no leader of shard {shard_id}"))
}

impl ShardCaches {
    pub fn new(environment: Environment, max_tail_bytes: usize) -> Self {
        // The sync IDs of this process must differ from those of an earlier one.
        let last_ticket = AtomicU64::new(environment.generate_random_u64() >> 24);
        Self {
            environment,
            by_shard: Mutex::default(),
            last_ticket,
            tail_budget: TailBudget::new(max_tail_bytes),
            demand_added: Notify::new(),
        }
    }

    pub fn get_shard_cache(&self, shard_id: ShardId) -> Arc<SharedShardCache> {
        let create_shard_cache = || {
            Arc::new(SharedShardCache {
                state: ShardCache::new(shard_id, self.tail_budget.clone()).into(),
                updated: Notify::new(),
            })
        };
        self.by_shard.lock().entry(shard_id).or_insert_with(create_shard_cache).clone()
    }

    pub fn list_shard_caches(&self) -> Vec<Arc<SharedShardCache>> {
        self.by_shard.lock().values().cloned().collect()
    }

    pub fn measure_shard_caches(&self) -> ShardCacheSize {
        let mut total = ShardCacheSize::default();
        for size in self.list_shard_caches().iter().map(|shard_cache| shard_cache.state.lock().size)
        {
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
    pub fn access_shard_cache<T>(
        &self,
        shard_id: ShardId,
        access: impl FnOnce(&mut ShardCache, Round) -> T,
    ) -> T {
        let shared = self.get_shard_cache(shard_id);
        let shard_cache = &mut *shared.state.lock();
        let had_demand = shard_cache.has_demand();
        let result = access(shard_cache, self.peek_next_round());
        if !had_demand && shard_cache.has_demand() {
            self.demand_added.notify_one();
        }
        result
    }

    /// Runs `try_read` after each update of the shard cache, until it returns a value.
    pub async fn wait_for_shard_cache<T>(
        &self,
        shard_id: ShardId,
        mut try_read: impl FnMut(&mut ShardCache, Round) -> Option<T>,
    ) -> Result<T> {
        let (shared, start_time) = (self.get_shard_cache(shard_id), Instant::now());
        loop {
            let updated = shared.updated.notified();
            let read_or_demand = |shard_cache: &mut ShardCache, next: Round| {
                try_read(shard_cache, next)
                    .ok_or_else(|| *shard_cache.demand_time.get_or_insert(next.start_time))
            };
            let deadline = match self.access_shard_cache(shard_id, read_or_demand) {
                Ok(value) => return Ok(value),
                Err(demand_time) => {
                    (demand_time + UNAVAILABLE_TIMEOUT).min(start_time + WAIT_TIMEOUT)
                }
            };
            timeout_at(deadline, updated).await.map_err(|_| create_unconfirmed_error(shard_id))?;
        }
    }
}
