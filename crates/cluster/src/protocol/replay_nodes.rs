//! What replay nodes tell the controller, and the requests that they forward. All of it exists since
//! protocol version 4.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::ReplayStatistics;
use forklog_core::catalog::RequestOrigin;
use forklog_core::replay::{ReadLoad, ReplayAddresses};
use forklog_core::shard::{AppendCondition, AppendItem, AppendResult, Appended, BatchEvidence};
use forklog_core::{NodeId, ShardId, TopicId};
use serde::{Deserialize, Serialize};

use super::typing::define_requests;
use crate::identity::Identity;
use crate::traffic_class::TrafficClass;

define_requests! {
    pub enum ReplayNodeRequest {
        RegisterReplayNode { cluster_uid: u64, node_id: NodeId, addresses: ReplayAddresses } -> () = 0;
        /// Says that the node can serve. After a final refusal, the process must end. Returns the
        /// version of a map that routes clients to it, and that no earlier failure of the node will change.
        ReplayHeartbeat {
            cluster_uid: u64,
            node_id: NodeId,
            requires_authentication: bool,
            /// The highest that the node has seen.
            catalog_index: u64,
            is_stopping: bool,
            report: ReplayReport,
            /// Since the last heartbeat.
            load: ReadLoad,
        } -> Option<u64> = 1;
        /// Reads each node's latest report.
        ListReplayReports -> BTreeMap<NodeId, ReplayReport> = 2;
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReplayReport {
    /// The version of its binary.
    pub release: String,
    pub statistics: ReplayStatistics,
}

/// The state of a client's connection that its group's coordinator needs.
#[forklog_encoding::wire_format]
pub struct ForwardedClient {
    /// The request was not sent before this time of the coordinator. It is absent for a read, and
    /// until `Feature::RequestOrder`.
    #[tag(60)]
    pub min_send_time: Option<crate::ProcessTime>,
    pub identity: Identity,
    pub client_id: String,
    pub remote_address: String,
    pub origin: RequestOrigin,
    /// The entries of its [`forklog_groups::ConnectionFlags`].
    pub connection_flags: BTreeMap<u64, TopicId>,
}

/// The `stream_id` of a storage node's `ForwardAppends`, which sends the next only after the response.
/// Its `sequence` is 0, so release 0.3 refuses it.
pub const UNORDERED_STREAM_ID: u64 = 0;

/// One sender's appends keep their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AppendSender {
    pub connection_id: u64,
    pub class: TrafficClass,
    pub principal_key: u64,
}

/// One Raft entry, whose batches the replay node has validated.
#[derive(Serialize, Deserialize)]
pub struct ForwardedAppend {
    pub shard_id: ShardId,
    /// Only the leader of this term proposes it.
    pub term: u64,
    pub admission_timeout: Duration,
    pub items: Vec<AppendItem>,
    pub batches: Vec<Bytes>,
    pub evidence: Vec<Option<BatchEvidence>>,
    pub byte_count: usize,
    pub condition: Option<AppendCondition>,
}

/// An [`AppendResult`] with the fields that its encoding lacks.
#[derive(Serialize, Deserialize)]
pub struct ForwardedResult {
    result: AppendResult,
    is_retry: bool,
    is_unverified: bool,
}

impl From<AppendResult> for ForwardedResult {
    fn from(result: AppendResult) -> Self {
        let Appended { is_retry, is_unverified, .. } = result.unwrap_or_default();
        Self { result, is_retry, is_unverified }
    }
}

impl From<ForwardedResult> for AppendResult {
    fn from(ForwardedResult { result, is_retry, is_unverified }: ForwardedResult) -> Self {
        result.map(|appended| Appended { is_retry, is_unverified, ..appended })
    }
}
