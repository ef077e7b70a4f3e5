//! Routes a peer request to a node, which can be this one, or to the leader of a Raft group.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{NodeId, ShardId, encode};
use forklog_kafka::protocol::ResponseError;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::error::{RequestError, Result};
use crate::peers::CALL_TIMEOUT;
use crate::protocol::{
    ControllerRequest, PeerRequest, Request, ShardRequest, decode_response, encode_request,
};
use crate::traffic_class::TrafficClass;
use crate::view::ClusterView;

/// A leader is looked for during about two elections.
const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
const LEADER_SEARCH_DELAY: Duration = Duration::from_millis(20);
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Cluster {
    /// Calls a node, which can be this one.
    pub async fn call<R: PeerRequest<Service: Into<Request>>>(
        &self,
        node_id: NodeId,
        class: TrafficClass,
        request: R,
    ) -> Result<R::Response> {
        decode_response::<R>(&self.call_encoded(node_id, class, encode_request(request)).await?)
    }

    async fn call_encoded(
        &self,
        node_id: NodeId,
        class: TrafficClass,
        request: Bytes,
    ) -> Result<Bytes> {
        if node_id != self.config.node_id {
            let (relay, channel) = (self.peers.get_relay(node_id), class.get_rpc_channel());
            return self.peers.call_encoded_via(node_id, relay, channel, request).await;
        }
        let local_node = self
            .get_local_node()
            .ok_or_else(|| RequestError::not_leader("the node is starting or stopping"))?;
        let response = timeout(CALL_TIMEOUT, local_node.handle_request(node_id, request)).await?;
        Ok(response.expect("the request was just encoded"))
    }

    async fn call_leader<R: PeerRequest>(
        &self,
        class: TrafficClass,
        request: Bytes,
        group_name: &str,
        find_leader: impl Fn(&ClusterView) -> Option<NodeId>,
    ) -> Result<R::Response> {
        let request = &request;
        let call = |leader| async move {
            decode_response::<R>(&self.call_encoded(leader, class, request.clone()).await?)
        };
        self.retry_on_leader(group_name, find_leader, call).await
    }

    /// Runs `call` for the node that `find_leader` names, again while it is refused without effect.
    pub async fn retry_on_leader<T, F: Future<Output = Result<T>>>(
        &self,
        group_name: &str,
        find_leader: impl Fn(&ClusterView) -> Option<NodeId>,
        call: impl Fn(NodeId) -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + LEADER_SEARCH_TIMEOUT;
        loop {
            let leader = find_leader(&self.gossip.get_view());
            let response = match leader {
                Some(leader) => call(leader).await,
                None => Err(RequestError::not_leader(format!("{group_name} has no leader"))),
            };
            match response {
                Err(error)
                    if error.is(ResponseError::NotLeaderOrFollower)
                        && Instant::now() < deadline => {}
                result => return result,
            }
            sleep(LEADER_SEARCH_DELAY).await;
        }
    }

    pub async fn call_controller<R: PeerRequest<Service: Into<ControllerRequest>>>(
        &self,
        class: TrafficClass,
        request: R,
    ) -> Result<R::Response> {
        let request = encode(&Request::Controller(Into::<R::Service>::into(request).into()));
        self.call_leader::<R>(class, request, "the controller", |view| view.controller_leader).await
    }

    /// Reads the catalog as fork work.
    pub async fn query_catalog<R: PeerRequest<Service: Into<ControllerRequest>>>(
        &self,
        request: R,
    ) -> Result<R::Response> {
        self.call_controller(TrafficClass::Fork, request).await
    }

    /// Sends one request to each leader of `shards`, and returns the responses.
    pub async fn call_leaders<T, Response, F: Future<Output = Result<Response>>>(
        &self,
        shards: impl IntoIterator<Item = (ShardId, T)>,
        call: impl Fn(NodeId, BTreeMap<ShardId, T>) -> F,
    ) -> Result<Vec<Response>> {
        let mut shards_by_leader = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (shard_id, item) in shards {
            let leader = self.gossip.get_view().get_shard(shard_id).leader;
            let create_error =
                || RequestError::not_leader(format!("shard {shard_id} has no leader"));
            shards_by_leader
                .entry(leader.ok_or_else(create_error)?)
                .or_default()
                .insert(shard_id, item);
        }
        let calls = shards_by_leader.into_iter().map(|(leader, shards)| {
        let response = call(leader, shards);
        // Its successors can answer long before the call times out.
        let wait_for_loss = async move {
            while self.gossip.get_view().live_nodes.contains_key(&leader) {
                sleep(LIVENESS_CHECK_INTERVAL).await;
            }
            Err(RequestError::not_leader(format!("node {leader} is down")))
        };
        async {
            tokio::select! { biased; result = response => result, error = wait_for_loss => error }
        }
    });
        try_join_all(Vec::from_iter(calls)).await
    }

    pub async fn call_shard_leader<R: PeerRequest<Service = ShardRequest>>(
        &self,
        class: TrafficClass,
        shard_id: ShardId,
        request: R,
    ) -> Result<R::Response> {
        let find_leader = |view: &ClusterView| view.get_shard(shard_id).leader;
        self.call_leader::<R>(class, encode_request(request), "a shard", find_leader).await
    }
}
