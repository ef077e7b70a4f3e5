//! Builds the layers that only a replay node has, and starts their tasks.

use std::io;
use std::sync::Arc;

use forklog_api::ReplayStatistics;
use forklog_replay::{RemoteAppender, ReplayMembership};

use super::missing_reader::MissingReader;
use super::shared::LowerLayers;
use crate::services::{ReplayServices, RoleServices, Services};

pub(super) async fn start_replay_node(layers: LowerLayers) -> io::Result<Arc<Services>> {
    let cluster = &layers.cluster;
    let reader = Arc::new(MissingReader);
    let appender = Arc::new(RemoteAppender::new(cluster.clone()));
    let membership = Arc::new(ReplayMembership::new(cluster.clone()));
    let replay = Arc::new(ReplayServices { membership });
    let role = RoleServices::Replay(replay.clone());
    let services = layers.start_upper_layers(role, replay.clone(), reader, appender);

    let broker = services.broker.clone();
    replay.membership.spawn_tasks(move || (ReplayStatistics::default(), broker.take_read_load()));
    Ok(services)
}
