//! The kinds of work that reserve memory.

use std::time::Duration;

use forklog_cluster::TrafficClass;

/// Each has its own budget. Work that holds one may wait only for a later one, so waits form no cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryUse {
    ProductionRequest,
    /// Separate, so that a flood of these does not delay requests of the clients' default size.
    LargeProductionRequest,
    /// Records that production reads from segments.
    ProductionResponse,
    ProductionHttpBody,
    AgentRequest,
    /// From a service whose connection has carried only fork traffic. It may be for a topic, so it
    /// does not wait for agents.
    ServiceForkRequest,
    /// An agent's decoded request, and its response until that is encoded.
    AgentCall,
    /// A frame on one of the peers' fork channels. Each channel counts as a principal.
    PeerRequest,
    /// Also the bodies of HTTP requests.
    ForkResponse,
    ForkCreation,
    /// Fork points, offsets or metadata of many partitions.
    PartitionQuery,
}

impl MemoryUse {
    /// In the order of the variants.
    pub(crate) const ALL: [Self; 11] = [
        Self::ProductionRequest,
        Self::LargeProductionRequest,
        Self::ProductionResponse,
        Self::ProductionHttpBody,
        Self::AgentRequest,
        Self::ServiceForkRequest,
        Self::AgentCall,
        Self::PeerRequest,
        Self::ForkResponse,
        Self::ForkCreation,
        Self::PartitionQuery,
    ];

    pub fn get_class(self) -> TrafficClass {
        let is_production = self as usize <= Self::ProductionHttpBody as usize;
        if is_production { TrafficClass::Production } else { TrafficClass::Fork }
    }

    pub fn get_progress_interval(self) -> Duration {
        match self {
            Self::AgentRequest | Self::ForkResponse => Duration::from_secs(1),
            _ => Duration::from_secs(2),
        }
    }
}
