//! The state that all Kafka connections of a node share.

use std::sync::{Arc, Mutex};

use forklog_operations::Operations;

use crate::group_backend::Coordinators;
use crate::group_history::GroupRequestHistory;
use crate::lost_positions::LostPositions;
use crate::metrics::BrokerMetrics;
use crate::replicas::{GroupStorage, LocalReplicas};

pub struct Broker {
    pub lost_positions: Arc<LostPositions>,
    pub metrics: BrokerMetrics,
    pub(crate) operations: Arc<Operations>,
    pub(crate) replicas: Arc<dyn LocalReplicas>,
    pub(crate) coordinators: Coordinators,
    /// Production's and the agents'.
    pub(crate) group_histories: [Mutex<GroupRequestHistory>; 2],
}

impl Broker {
    pub fn new(operations: Arc<Operations>, storage: Arc<dyn GroupStorage>) -> Arc<Self> {
        Arc::new(Self {
            lost_positions: Arc::default(),
            metrics: BrokerMetrics::default(),
            coordinators: Coordinators::new(&operations.access, &storage),
            group_histories: Default::default(),
            operations,
            replicas: storage,
        })
    }
}
