//! Asks for the report of a peer that has not sent one, directly and through other nodes. That tells
//! a cut link from a failed node, and finds a relay for calls across the link.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::NodeId;
use forklog_replication::Channel;
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::gossip::handle_report;
use super::{RELEASE_0_2_VERSION, Request};
use crate::error::Result;
use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The head start of the direct request.
const RELAY_DELAY: Duration = Duration::from_millis(50);
const RELAY_COUNT: usize = 2;
/// Bounds how late a change of leader is known across a cut link.
const ANSWERED_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

fn select_relays(node: &Node, peer: NodeId) -> Vec<NodeId> {
    if node.map.load().protocol_version < RELEASE_0_2_VERSION {
        return Vec::new();
    }
    let mut relays = Vec::from_iter(node.gossip.get_view().live_nodes.keys().copied());
    relays.retain(|&relay| relay != peer && node.peers.is_link_up(relay));
    // The last relay goes first, since few nodes may reach the peer.
    relays.sort_by_cached_key(|&relay| {
        (node.peers.get_relay(peer) != Some(relay), node.environment.generate_random_u64())
    });
    relays.truncate(RELAY_COUNT);
    relays
}

/// Returns `peer` when its next probe may start.
async fn probe_peer(node: &Node, peer: NodeId) -> NodeId {
    let start_time = Instant::now();
    let request_report = |relay: Option<NodeId>| {
        Box::pin(async move {
            if relay.is_some() {
                sleep(RELAY_DELAY).await;
            }
            let call = node.peers.call_via(peer, relay, Channel::ControlRpc, &Request::GetReport);
            Result::<_>::Ok((relay, call.await?))
        })
    };
    let routes = [None].into_iter().chain(select_relays(node, peer).into_iter().map(Some));
    let mut next_time = start_time + PROBE_TIMEOUT;
    let first_answer = select_ok(routes.map(request_report));
    if let Ok(Ok(((relay, (report, wall_time_ms)), _))) = timeout_at(next_time, first_answer).await
    {
        node.peers.set_relay(peer, relay);
        // A report that the peer has sent meanwhile can be newer.
        if !node.gossip.has_report_since(peer, start_time) {
            handle_report(node, peer, report, wall_time_ms);
        }
        next_time = start_time + ANSWERED_PROBE_INTERVAL;
    } else {
        node.peers.set_relay(peer, None);
    }
    sleep_until(next_time).await;
    peer
}

/// At startup no peer has reported, so the node learns all leaders without waiting for their reports.
pub(super) async fn probe_peers(node: Arc<Node>) {
    let (mut probes, mut probed_peers) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        for peer in node.peers.list_ids() {
            let is_suspect = !node.gossip.has_current_report(peer) || !node.peers.is_link_up(peer);
            if is_suspect && probed_peers.insert(peer) {
                probes.push(probe_peer(&node, peer));
            }
        }
        tokio::select! {
            biased;
            Some(peer) = probes.next() => drop(probed_peers.remove(&peer)),
            () = node.gossip.peer_disconnected.notified() => {}
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
}
