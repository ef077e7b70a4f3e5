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

use crate::cluster::Cluster;
use crate::error::Result;
use crate::protocol::GetReport;
use crate::view_updates::handle_report;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The head start of the direct request.
const RELAY_DELAY: Duration = Duration::from_millis(50);
const RELAY_COUNT: usize = 2;
/// Bounds how late a change of leader is known across a cut link.
const ANSWERED_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

fn select_relays(cluster: &Cluster, peer: NodeId) -> Vec<NodeId> {
    if cluster.map.load().version == 0 {
        return Vec::new();
    }
    let mut relays = Vec::from_iter(cluster.gossip.get_view().live_nodes.keys().copied());
    relays.retain(|&relay| relay != peer && cluster.peers.is_link_up(relay));
    // The last relay goes first, since few nodes may reach the peer.
    relays.sort_by_cached_key(|&relay| {
        (cluster.peers.get_relay(peer) != Some(relay), cluster.environment.generate_random_u64())
    });
    relays.truncate(RELAY_COUNT);
    relays
}

/// Returns `peer` when its next probe may start.
async fn probe_peer(cluster: &Cluster, peer: NodeId) -> NodeId {
    let start_time = Instant::now();
    let request_report = |relay: Option<NodeId>| {
        Box::pin(async move {
            if relay.is_some() {
                sleep(RELAY_DELAY).await;
            }
            let call = cluster.peers.call_via(peer, relay, Channel::ControlRpc, GetReport);
            Result::<_>::Ok((relay, call.await?))
        })
    };
    let routes = [None].into_iter().chain(select_relays(cluster, peer).into_iter().map(Some));
    let mut next_time = start_time + PROBE_TIMEOUT;
    let first_answer = select_ok(routes.map(request_report));
    if let Ok(Ok(((relay, (report, wall_time_ms)), _))) = timeout_at(next_time, first_answer).await
    {
        cluster.peers.set_relay(peer, relay);
        // A report that the peer has sent meanwhile can be newer.
        if !cluster.gossip.has_report_since(peer, start_time) {
            handle_report(cluster, peer, report, wall_time_ms);
        }
        next_time = start_time + ANSWERED_PROBE_INTERVAL;
    } else {
        cluster.peers.set_relay(peer, None);
    }
    sleep_until(next_time).await;
    peer
}

/// At startup no peer has reported, so the node learns all leaders without waiting for their reports.
pub(crate) async fn probe_peers(cluster: Arc<Cluster>) {
    let (mut probes, mut probed_peers) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        for peer in cluster.peers.list_ids() {
            let is_suspect =
                !cluster.gossip.has_current_report(peer) || !cluster.peers.is_link_up(peer);
            if is_suspect && probed_peers.insert(peer) {
                probes.push(probe_peer(&cluster, peer));
            }
        }
        tokio::select! {
            biased;
            Some(peer) = probes.next() => drop(probed_peers.remove(&peer)),
            () = cluster.gossip.peer_disconnected.notified() => {}
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
}
