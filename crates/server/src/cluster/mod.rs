//! How nodes learn about each other, without the controller.

mod clock;
mod gossip;
mod handover;
mod liveness;
mod lost_positions;
mod map;
mod peers;
mod probes;
mod reports;
mod rpc;
mod upgrade;
mod view;

use std::sync::Arc;

use forklog_env::Pool;

pub(crate) use self::gossip::Gossip;
pub(crate) use self::lost_positions::{
    LostLogReceiver, LostPositions, PositionChanges, PositionKey,
};
pub(crate) use self::map::{
    check_directory_owner, load_map, publish_map, store_map, wait_for_map, wait_for_map_everywhere,
};
pub(crate) use self::peers::Peers;
pub(crate) use self::rpc::{Request, serve_peer};
pub(crate) use self::upgrade::{
    ADD_PARTITIONS_VERSION, RELEASE_0_2_VERSION, raise_protocol_version,
};
pub(crate) use self::view::{ClusterView, DiskReport, NodeReport};
use crate::node::Node;

pub(crate) fn spawn_tasks(node: &Arc<Node>) {
    node.environment.spawn(Pool::Background, probes::probe_peers(node.clone()));
    node.environment.spawn(Pool::Background, reports::send_reports(node.clone()));
    node.environment.spawn(Pool::Background, gossip::publish_views(node.clone()));
    node.environment.spawn(Pool::Fork, crate::lag::update_lag_metrics(node.clone()));
    node.environment.spawn(Pool::Background, map::fetch_newer_maps(node.clone()));
}
