//! The outermost enum of the peer protocol, and the requests that every node answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::TrafficCounts;
use forklog_core::catalog::{ClusterMap, RequestGuard};
use forklog_core::shard::AppendAttempt;
use forklog_core::{LogId, NodeId, ShardId, ShardSplit, TopicId, encode};
use forklog_replication::Channel;
use serde::{Deserialize, Serialize};

use super::controller::ControllerRequest;
use super::membership::MembershipRequest;
use super::shard_caches::ShardCacheRequest;
use super::shards::ShardRequest;
use super::typing::{PeerRequest, define_requests};
use crate::view::NodeReport;

define_requests! {
    pub enum Request {
        Report { report: NodeReport, wall_time_ms: i64 } = 0;
        /// Also returns the node's wall time in milliseconds.
        GetReport -> (NodeReport, i64) = 1;
        /// Waits until the node has `version` of the map, or fails after a timeout.
        AwaitMap { version: u64 } -> () = 2;
        GetMap -> Arc<ClusterMap> = 3;
        Controller(ControllerRequest) = 4;
        Shard(ShardRequest) = 5;
        Membership(MembershipRequest) = 6;
        GetTraffic { after_ms: i64 } -> Vec<Arc<NodeSample>> = 7;
        GetThroughput -> Arc<forklog_api::ThroughputReport> = 190;
        /// Carries an encoded request to `receiver`, and its response back.
        Relay { sender: NodeId, receiver: NodeId, channel: Channel, request: Bytes } = 8;
        /// Release 0.3 replicates its readers' positions with these three, whose fields are ignored.
        ChangeLostPositions -> () = 9;
        ExchangeOpenPositions -> Vec<()> = 18;
        GetReaderStates -> Vec<()> = 19;
        /// Ends descriptor leases.
        RevokeLeases { holder: super::LeaseHolder, fork_ids: Vec<TopicId> } -> () = 10;
        /// One client connection's appends, from a replay node. It is refused if a later message of
        /// its stream has arrived.
        ForwardAppends {
            stream_id: u64,
            sequence: u64,
            sender: super::AppendSender,
            appends: Vec<super::ForwardedAppend>,
        } -> Vec<crate::Result<Vec<super::ForwardedResult>>> = 12;
        /// Commits new start offsets in shards that the node leads.
        ForwardDeleteRecords {
            guard: Option<RequestGuard>,
            starts: BTreeMap<ShardId, Vec<(LogId, i64)>>,
        } -> () = 13;
        /// A Kafka group request of a replay node's client. It returns the response's body, and an
        /// empty map for release 0.3.
        ForwardGroupRequest {
            client: super::ForwardedClient,
            api_key: i16,
            version: i16,
            body: Bytes,
        } -> (Bytes, BTreeMap<u64, TopicId>) = 14;
        ShardCache(ShardCacheRequest) = 15;
        /// Like [`GetMap`], but only a storage node answers it, and only to a replay node with its own
        /// `requires_authentication`.
        GetMapForReplayNode { requires_authentication: bool } -> Arc<ClusterMap> = 16;
        GetMapState -> MapState = 17;
        /// Like [`GetMapState`], but a map counts if it has each enforced change. It needs
        /// `Feature::LeaseConfirmedMaps`.
        GetGrantorState -> MapState = 21;
        /// Only release 0.3 sends it. `attempts` is ignored.
        ForwardAppendsWithAttempts {
            message: ForwardAppends,
            attempts: Vec<Option<AppendAttempt>>,
        } -> Vec<crate::Result<Vec<super::ForwardedResult>>> = 20;
        /// The controller has committed `index`. It needs `Feature::RequestOrder`.
        RecordCatalogIndex { index: u64 } -> () = 60;
        /// It needs `Feature::RequestOrder`.
        GetProcessTime -> crate::ProcessTime = 61;
        /// It needs [`forklog_core::Feature::TransactionGuards`].
        GetMetadataAge { slot: crate::MetadataSlot } -> Duration = 187;
        /// It needs [`forklog_core::Feature::TransactionGuards`].
        GetProducerEventAge { key: crate::ProducerKey, event: crate::ProducerEvent } -> Duration = 188;
        /// It needs [`forklog_core::Feature::TransactionGuards`].
        CountCoordinatorLookups { key: crate::LookupKey, max_age: Duration } -> u64 = 189;
        /// It needs [`forklog_core::Feature::NodeHealth`].
        GetNodeHealth -> super::NodeHealth = 100;
        /// It needs [`forklog_core::Feature::AnnouncedSplits`].
        AnnounceSplit { cluster_uid: u64, parent_id: ShardId, split: ShardSplit } -> () = 120;
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MapState {
    /// 0 if the node can have had a later map on a lost disk.
    pub version: u64,
    /// A storage node starts with at least this version.
    pub stored_version: u64,
    /// Of the process.
    pub uptime: Duration,
    /// Most storage nodes report to it.
    pub has_majority: bool,
}

pub fn encode_request<R: PeerRequest<Service: Into<Request>>>(request: R) -> Bytes {
    let request: R::Service = request.into();
    encode(&Into::<Request>::into(request))
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeSample {
    pub time_ms: i64,
    pub counts: TrafficCounts,
    /// For each bucket, production's appends that were at most that slow.
    pub append_counts: Vec<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{CountSegments, GetCatalogSnapshot, GetQuotaUsage, StartFormation};

    #[test]
    fn requests_have_the_encoding_of_release_0_1() {
        assert_eq!(*encode_request(GetReport), [1]);
        assert_eq!(*encode_request(GetTraffic { after_ms: 1 }), [7, 2]);
        assert_eq!(*encode_request(GetCatalogSnapshot), [4, 10]);
        assert_eq!(*encode_request(CountSegments { shard_id: 3, first_index: 8 }), [5, 9, 3, 8]);
        assert_eq!(*encode_request(StartFormation { boot_id: 9 }), [6, 6, 9]);
        let query = ControllerRequest::Query(GetQuotaUsage { owner: "a".into() }.into());
        assert_eq!(*encode(&Request::from(query)), [4, 6, 7, 1, b'a']);
    }
}
