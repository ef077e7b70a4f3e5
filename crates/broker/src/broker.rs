//! The state that all Kafka connections of a node share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use forklog_core::LogId;
use forklog_core::replay::ReadLoad;
use forklog_logs::Target;
use forklog_operations::Operations;
use tokio::time::Instant;

use crate::broker_aliases::AliasClients;
use crate::fetch::FetchCoalescer;
use crate::group_backend::Coordinators;
use crate::metrics::BrokerMetrics;
use crate::replicas::{GroupStorage, LocalReplicas};

pub struct Broker {
    pub metrics: BrokerMetrics,
    pub(crate) operations: Arc<Operations>,
    pub(crate) replicas: Arc<dyn LocalReplicas>,
    pub(crate) coordinators: Coordinators,
    /// When ListGroups last closed a connection, by principal key. Production's and the agents'.
    pub(crate) listing_disconnects: [parking_lot::Mutex<BTreeMap<u64, Instant>>; 2],
    /// By traffic class. ListTransactions holds it until it has reserved the memory of its result.
    pub(crate) transaction_listing_locks: [tokio::sync::Mutex<()>; 2],
    /// Rotates the replicas that consumers are sent to.
    pub(crate) redirect_count: AtomicUsize,
    pub(crate) coalescer: FetchCoalescer,
    pub(crate) alias_clients: AliasClients,
    /// Only a replay node records it.
    read_load: parking_lot::Mutex<ReadLoad>,
}

impl Broker {
    pub fn new(operations: Arc<Operations>, storage: Arc<dyn GroupStorage>) -> Arc<Self> {
        Arc::new(Self {
            metrics: BrokerMetrics::default(),
            coordinators: Coordinators::new(&operations.access, &storage),
            listing_disconnects: Default::default(),
            transaction_listing_locks: Default::default(),
            redirect_count: AtomicUsize::new(0),
            coalescer: FetchCoalescer::new(operations.access.cluster.config.production_threads),
            alias_clients: AliasClients::default(),
            read_load: Default::default(),
            operations,
            replicas: storage,
        })
    }

    pub(crate) fn record_read(&self, target: &Target, partition: u32, byte_count: u64) {
        if target.is_fork() && self.operations.access.cluster.config.is_replay_node() {
            let root_log_id = LogId { owner_id: target.get_placement().root_id, partition };
            self.read_load.lock().add_reads(root_log_id, byte_count, [target.get_id()]);
        }
    }

    /// Returns the reads of forks since the last call.
    pub fn take_read_load(&self) -> ReadLoad {
        let mut load = std::mem::take(&mut *self.read_load.lock());
        load.remove_small_partitions();
        load
    }
}
