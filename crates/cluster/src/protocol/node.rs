//! The outermost enum of the peer protocol, and the requests that every node answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::TrafficCounts;
use forklog_core::catalog::{ClusterMap, RequestGuard};
use forklog_core::shard::AppendAttempt;
use forklog_core::{LogId, NodeId, ShardId, TopicId, encode};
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
        /// Carries an encoded request to `receiver`, and its response back. Since protocol version 4.
        Relay { sender: NodeId, receiver: NodeId, channel: Channel, request: Bytes } = 8;
        /// Since protocol version 4.
        ChangeLostPositions { changes: PositionChanges } -> () = 9;
        /// Ends descriptor leases. Since protocol version 4.
        RevokeLeases { holder: super::LeaseHolder, fork_ids: Vec<TopicId> } -> () = 10;
        /// One client connection's appends, from a replay node. It is refused if a later message of
        /// its stream has arrived. Since protocol version 4.
        ForwardAppends {
            stream_id: u64,
            sequence: u64,
            sender: super::AppendSender,
            appends: Vec<super::ForwardedAppend>,
        } -> Vec<crate::Result<Vec<super::ForwardedResult>>> = 12;
        /// Commits new start offsets in shards that the node leads. Since protocol version 4.
        ForwardDeleteRecords {
            guard: Option<RequestGuard>,
            starts: BTreeMap<ShardId, Vec<(LogId, i64)>>,
        } -> () = 13;
        /// A Kafka group request of a replay node's client. It returns the response's body, and the
        /// entries of `connection_logs` that changed. Since protocol version 4.
        ForwardGroupRequest {
            client: super::ForwardedClient,
            api_key: i16,
            version: i16,
            body: Bytes,
        } -> (Bytes, BTreeMap<u64, TopicId>) = 14;
        ShardCache(ShardCacheRequest) = 15;
        /// Like [`GetMap`], but only a storage node answers it, and only to a replay node with its own
        /// `requires_authentication`. Since protocol version 4.
        GetMapForReplayNode { requires_authentication: bool } -> Arc<ClusterMap> = 16;
        /// Since protocol version 5.
        GetMapState -> MapState = 17;
        /// Changes the copies of readers' positions. With `needs_all`, it returns all that the node
        /// has. Since protocol version 5.
        ExchangeOpenPositions {
            changes: Vec<(PositionKey, Option<PositionCopy>)>,
            needs_all: bool,
        } -> Vec<(PositionKey, PositionCopy)> = 18;
        /// The exact positions behind the node's own copies, or `None` for one that has ended. Since
        /// protocol version 5.
        GetReaderStates { keys: Vec<PositionKey> } -> Vec<Option<ReaderState>> = 19;
        /// Only release 0.3 sends it. `attempts` is ignored.
        ForwardAppendsWithAttempts {
            message: ForwardAppends,
            attempts: Vec<Option<AppendAttempt>>,
        } -> Vec<crate::Result<Vec<super::ForwardedResult>>> = 20;
        /// The controller has committed `index`. It needs `Feature::RequestOrder`.
        RecordCatalogIndex { index: u64 } -> () = 60;
        /// It needs `Feature::RequestOrder`.
        GetProcessTime -> crate::ProcessTime = 61;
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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PositionKey {
    /// Of the client's identity, the name, the partition and, for a lost position, the offset.
    pub digest: u64,
    /// Distinguishes clients that share an identity.
    pub announcer_id: u64,
}

/// Where a reader that cannot tell its log can continue in one partition.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenPosition {
    pub log_id: TopicId,
    /// These bounds are inclusive.
    pub min_offset: i64,
    pub max_offset: i64,
    /// The parent of a severed fork, and its fork point.
    pub fork_origin: Option<(TopicId, i64)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PositionCopy {
    pub position: OpenPosition,
    /// The node that has or had the reader's connection.
    pub node_id: NodeId,
    /// The holder's running time since the connection was last known to be open.
    pub age_hours: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReaderState {
    pub copy: PositionCopy,
    pub is_connected: bool,
}

impl OpenPosition {
    pub fn contains_offset(&self, offset: i64) -> bool {
        (self.min_offset..=self.max_offset).contains(&offset)
    }

    /// Whether the reader would skip records if it continued at `offset` in the log `log_id`. It
    /// would not if both logs have inherited all that precedes `offset` from one parent.
    pub fn is_outdated_at(
        &self,
        offset: i64,
        log_id: TopicId,
        fork_origin: Option<(TopicId, i64)>,
    ) -> bool {
        let is_inherited = self
            .fork_origin
            .zip(fork_origin)
            .is_some_and(|(old, new)| old.0 == new.0 && offset <= old.1.min(new.1));
        self.log_id < log_id && self.contains_offset(offset) && !is_inherited
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PositionChanges {
    /// The digest of the client's identity alone.
    pub client_digest: u64,
    /// Each position with the ID of its log, or `None` to end its announcement.
    pub entries: Vec<(PositionKey, Option<TopicId>)>,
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
