//! The FindCoordinator requests that each node has answered for a transactional ID. kafkajs sends one
//! to any node before each request to its coordinator, so a surplus shows that a request was lost.

use std::collections::VecDeque;
use std::time::Duration;

use forklog_core::compute_digest;
use forklog_encoding::wire_format;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::protocol::CountCoordinatorLookups;
use crate::routes::ClientRoutes;
use crate::traffic_class::TrafficClass;

const MAX_LOOKUPS_PER_CLASS: usize = 65_536;
/// The rates of two nodes' clocks differ by less than one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 1000;

#[wire_format]
#[derive(Clone, Copy)]
pub struct LookupKey {
    is_agent: bool,
    digest: u64,
}

impl LookupKey {
    pub fn new(is_agent: bool, principal_key: u64, transactional_id: &str) -> Self {
        let digest = u64::from_le_bytes(compute_digest(&(principal_key, transactional_id)));
        Self { is_agent, digest }
    }
}

/// The digest and the instant of each lookup, most recent last.
type Lookups = Mutex<VecDeque<(u64, Instant)>>;

/// No agent evicts a lookup of production.
#[derive(Default)]
pub(crate) struct LookupHistory([Lookups; 2]);

impl LookupHistory {
    fn get_class(&self, key: LookupKey) -> &Lookups {
        &self.0[usize::from(key.is_agent)]
    }
}

impl Cluster {
    pub fn record_coordinator_lookup(&self, key: LookupKey) {
        let mut lookups = self.lookup_history.get_class(key).lock();
        if lookups.len() == MAX_LOOKUPS_PER_CLASS {
            lookups.pop_front();
        }
        lookups.push_back((key.digest, Instant::now()));
    }

    pub fn count_local_lookups(&self, key: LookupKey, max_age: Duration) -> u64 {
        let lookups = self.lookup_history.get_class(key).lock();
        let now = Instant::now();
        let recent = lookups.iter().rev().take_while(|(_, time)| now - *time < max_age);
        recent.filter(|(digest, _)| *digest == key.digest).count() as u64
    }

    /// Returns a lower bound of the lookups that the nodes of `routes` have answered since `start_time`.
    /// It needs [`forklog_core::Feature::TransactionGuards`].
    pub async fn count_coordinator_lookups(
        &self,
        (routes, class): (&ClientRoutes, TrafficClass),
        key: LookupKey,
        start_time: Instant,
    ) -> u64 {
        let calls = routes.list_brokers().into_iter().map(|broker| async move {
            let elapsed = start_time.elapsed();
            let max_age = elapsed - elapsed / CLOCK_DRIFT_DIVISOR;
            let request = CountCoordinatorLookups { key, max_age };
            self.call(broker.node_id, class, request).await.unwrap_or(0)
        });
        join_all(Vec::from_iter(calls)).await.into_iter().sum()
    }
}
