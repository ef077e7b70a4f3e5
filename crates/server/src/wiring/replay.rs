//! Builds the layers that only a replay node has, and starts their tasks.

use std::io;
use std::sync::Arc;

use forklog_api::ReplayStatistics;
use forklog_objects::ObjectService;
use forklog_remote_logs::RemoteReader;
use forklog_replay::{RemoteAppender, ReplayMembership};

use super::shared::LowerLayers;
use crate::services::{ReplayServices, RoleServices, Services};

pub(super) async fn start_replay_node(layers: LowerLayers) -> io::Result<Arc<Services>> {
    let cluster = &layers.cluster;
    let objects = ObjectService::open(cluster)?;
    let reader =
        RemoteReader::start(cluster.clone(), objects, layers.admission.memory.budget.replay_cache)
            .await;
    let appender = Arc::new(RemoteAppender::new(cluster.clone(), layers.admission.clone()));
    let membership = Arc::new(ReplayMembership::new(cluster.clone()));
    let replay =
        Arc::new(ReplayServices { membership, reader: reader.clone(), appender: appender.clone() });
    let role = RoleServices::Replay(replay.clone());
    let services = layers.start_upper_layers(role, replay.clone(), reader.clone(), appender);

    let (broker, admission) = (services.broker.clone(), services.admission.clone());
    replay.membership.spawn_tasks(move || {
        let (served, cache) = reader.get_cache_statistics();
        let statistics = ReplayStatistics {
            hit_bytes: served.hit_bytes,
            miss_bytes: served.miss_bytes,
            cache_bytes: cache.disk_bytes,
            waiting_replay_count: admission.backlogs.get_local_count(),
        };
        (statistics, broker.take_read_load())
    });
    Ok(services)
}
