//! The kinds of work that reserve memory.

use std::time::Duration;

use forklog_cluster::TrafficClass;

/// Each has its own budget. Work that holds one may wait only for a later one, so waits form no cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryUse {
    /// The received part of a request that has not reserved its whole size yet. Nothing waits for it.
    ProductionRequestStart,
    ProductionRequest,
    /// Separate, so that a flood of these does not delay requests of the clients' default size.
    LargeProductionRequest,
    /// An OffsetFetch or ListOffsets request, with its decoded form and its response.
    OffsetRequest,
    /// Separate, because a fetch holds it while it waits for [`Self::FetchSession`].
    FetchRequest,
    /// The state of a production connection that fetches many partitions.
    FetchSession,
    /// Such a state that is small or returns records, and so takes no turns. Nothing waits for it.
    ResidentFetchSession,
    /// Records that production reads from segments.
    ProductionResponse,
    /// Separate, so that a backfill that stops reading does not delay a consumer that is slightly behind.
    LargeProductionResponse,
    ProductionHttpBody,
    /// The values of a JSON body.
    ProductionParsedBody,
    /// The same as [`Self::ProductionRequestStart`].
    ForkRequestStart,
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
    /// The values of a JSON body.
    ForkParsedBody,
    ForkCreation,
    /// The state of a content diff or a query.
    Analysis,
    /// The records, the work and the output of one fragment of a query.
    QueryFragment,
    /// Fork points, offsets or metadata of many partitions.
    PartitionQuery,
    /// Records that exceed the size of their page, until their response is written.
    LargeRecord,
    /// A scanned batch that is large once it is decompressed.
    LargeBatch,
}

impl MemoryUse {
    /// In the order of the variants.
    pub(crate) const ALL: [Self; 24] = [
        Self::ProductionRequestStart,
        Self::ProductionRequest,
        Self::LargeProductionRequest,
        Self::OffsetRequest,
        Self::FetchRequest,
        Self::FetchSession,
        Self::ResidentFetchSession,
        Self::ProductionResponse,
        Self::LargeProductionResponse,
        Self::ProductionHttpBody,
        Self::ProductionParsedBody,
        Self::ForkRequestStart,
        Self::AgentRequest,
        Self::ServiceForkRequest,
        Self::AgentCall,
        Self::PeerRequest,
        Self::ForkResponse,
        Self::ForkParsedBody,
        Self::ForkCreation,
        Self::Analysis,
        Self::QueryFragment,
        Self::PartitionQuery,
        Self::LargeRecord,
        Self::LargeBatch,
    ];

    pub fn get_class(self) -> TrafficClass {
        let is_production = self as usize <= Self::ProductionParsedBody as usize;
        if is_production { TrafficClass::Production } else { TrafficClass::Fork }
    }

    pub fn get_progress_interval(self) -> Duration {
        match self {
            Self::AgentRequest | Self::ForkResponse => Duration::from_secs(1),
            _ => Duration::from_secs(2),
        }
    }
}
