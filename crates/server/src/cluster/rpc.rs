//! The requests that nodes send each other, and their routing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{NodeId, ShardId, decode, encode};
use forklog_env::{Pool, Stream};
use forklog_replication::{Channel, RpcHandler, accept_peer, serve_rpc};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::NodeReport;
use super::gossip::{handle_disconnection, handle_report};
use super::peers::{CALL_TIMEOUT, decode_response, get_pool};
use crate::controller::ControllerRequest;
use crate::error::{RequestError, Result};
use crate::membership::MembershipRequest;
use crate::node::{Node, TrafficClass};
use crate::promotion::{Fencing, PromotionQuery, answer_promotion_query};
use crate::shards::ShardRequest;
use crate::{controller, membership, shards};

/// A leader is looked for during about two elections.
const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
const LEADER_SEARCH_DELAY: Duration = Duration::from_millis(20);

/// The response to each is a `Result<T, RequestError>`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Report {
        report: NodeReport,
        wall_time_ms: i64,
    },
    /// Returns the fields of [`Request::Report`].
    GetReport,
    /// Returns `()` once the node has that version of the map, or after a timeout.
    AwaitMap {
        version: u64,
    },
    /// Returns the `ClusterMap`.
    GetMap,
    Controller(ControllerRequest),
    Shard(ShardRequest),
    Membership(MembershipRequest),
    /// Returns the node's samples of its traffic.
    GetTraffic {
        after_ms: i64,
    },
    /// Carries an encoded request to `receiver`, and returns its response. Since protocol version 4.
    Relay {
        sender: NodeId,
        receiver: NodeId,
        channel: Channel,
        request: Bytes,
    },
    /// Returns `()`. Since protocol version 4.
    ChangeLostPositions(crate::cluster::PositionChanges),
    /// Like [`ShardRequest::Promote`]. Since protocol version 4.
    PromoteWithFencing(PromotionQuery, Fencing),
}

impl Node {
    /// Calls a node, which can be this one.
    pub async fn call<T: DeserializeOwned>(
        self: &Arc<Self>,
        node_id: NodeId,
        class: TrafficClass,
        request: &Request,
    ) -> Result<T> {
        if node_id != self.config.node_id {
            return self.peers.call(node_id, class.get_rpc_channel(), request).await;
        }
        let response =
            timeout(CALL_TIMEOUT, self.clone().handle_request(node_id, encode(request))).await?;
        decode_response(&response.expect("the request was just encoded"))
    }

    /// Calls the node that `find_leader` names, again while the request is refused without effect.
    async fn call_leader<T: DeserializeOwned>(
        self: &Arc<Self>,
        class: TrafficClass,
        request: Request,
        group_name: &str,
        find_leader: impl Fn(&super::ClusterView) -> Option<NodeId>,
    ) -> Result<T> {
        let deadline = Instant::now() + LEADER_SEARCH_TIMEOUT;
        loop {
            let leader = find_leader(&self.gossip.get_view());
            let result = match leader {
                Some(leader) => self.call(leader, class, &request).await,
                None => Err(RequestError::not_leader(format!("{group_name} has no leader"))),
            };
            match result {
                Err(error)
                    if error.is(forklog_kafka::protocol::ResponseError::NotLeaderOrFollower)
                        && Instant::now() < deadline =>
                {
                    sleep(LEADER_SEARCH_DELAY).await;
                }
                result => return result,
            }
        }
    }

    pub async fn call_controller<T: DeserializeOwned>(
        self: &Arc<Self>,
        class: TrafficClass,
        request: ControllerRequest,
    ) -> Result<T> {
        self.call_leader(class, Request::Controller(request), "the controller", |view| {
            view.controller_leader
        })
        .await
    }

    pub async fn call_shard_leader<T: DeserializeOwned>(
        self: &Arc<Self>,
        class: TrafficClass,
        shard_id: ShardId,
        request: ShardRequest,
    ) -> Result<T> {
        self.call_leader(class, Request::Shard(request), "a shard", |view| {
            view.get_shard(shard_id).leader
        })
        .await
    }
}

#[async_trait]
impl RpcHandler for Node {
    async fn handle_request(self: Arc<Self>, peer: NodeId, request: Bytes) -> io::Result<Bytes> {
        let (peer, decoded) = match decode(&request)? {
            Request::Relay { sender, receiver, request, .. } if receiver == self.config.node_id => {
                (sender, decode(&request)?)
            }
            decoded => (peer, decoded),
        };
        Ok(match decoded {
            Request::Report { report, wall_time_ms } => {
                handle_report(&self, peer, report, wall_time_ms);
                Bytes::new()
            }
            Request::GetTraffic { after_ms } => {
                encode(&Result::<_>::Ok(self.metrics.traffic.list_samples(after_ms)))
            }
            Request::GetReport => {
                let report = super::reports::create_report(&self);
                encode(&Result::<_>::Ok((report, self.environment.get_wall_time_ms())))
            }
            Request::AwaitMap { version } => {
                encode(&super::map::wait_for_map(&self, version).await)
            }
            Request::Relay { receiver, channel, .. } => {
                let response = self.peers.call_encoded(receiver, channel, request).await;
                response.unwrap_or_else(|error| encode(&Result::<()>::Err(error)))
            }
            Request::ChangeLostPositions(changes) => {
                self.lost_positions.apply_changes(changes).await;
                encode(&Result::<_>::Ok(()))
            }
            Request::GetMap => encode(&Result::<_>::Ok(self.map.load_full())),
            Request::Controller(request) => controller::handle_request(&self, request).await,
            Request::PromoteWithFencing(mut query, fencing) => {
                query.fencing = Some(fencing);
                encode(&answer_promotion_query(&self, query).await)
            }
            Request::Shard(request) => shards::handle_request(&self, request).await,
            Request::Membership(request) => membership::handle_request(&self, peer, request).await,
        })
    }
}

/// Hands an inbound peer connection to the pool and the component of its channel.
pub(crate) fn serve_peer(node: &Arc<Node>, stream: Box<dyn Stream>) {
    let node = node.clone();
    node.environment.clone().spawn(Pool::Background, async move {
        let connection = match accept_peer(&node.peers.dialer, stream).await {
            Ok(connection) => connection,
            Err(error) => return tracing::warn!(%error, "refused a peer connection"),
        };
        match (connection.channel, node.controller.get()) {
            (Channel::ShardRaft, _) => node.shards.accept_link(connection),
            (Channel::ControllerRaft, Some(controller)) => controller.host.accept_link(connection),
            (Channel::ControllerRaft, None) => {
                tracing::debug!(connection.peer, "this node has no replica of the controller yet")
            }
            (channel, _) => node.environment.clone().spawn(get_pool(channel), async move {
                let peer = connection.peer;
                let result = serve_rpc(connection, node.clone()).await;
                if channel == Channel::ControlRpc {
                    handle_disconnection(&node, peer);
                }
                tracing::debug!(?channel, ?result, "an inbound RPC connection ended");
            }),
        }
    });
}
