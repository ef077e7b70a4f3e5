//! Starts the tasks that use the object store.

use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_env::Pool;
use forklog_objects::MISSING_URL_MESSAGE;
use tokio::time::sleep;

use super::eviction::evict_local_copies;
use super::handover::report_store_failures;
use super::leader::lead_shards;
use super::move_checks::run_move_checks;
use super::status::measure_uploads;
use crate::service::ShardService;

const MAP_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// As a leader, a node without `object_store_url` could not serve what its shards have uploaded.
async fn stop_once_store_is_required(cluster: Arc<Cluster>) {
    while cluster.map.load().object_store.is_none() {
        sleep(MAP_POLL_INTERVAL).await;
    }
    cluster.environment.stop_node(MISSING_URL_MESSAGE).await
}

pub(crate) fn spawn_tiering_tasks(service: &Arc<ShardService>) {
    let environment = &service.cluster.environment;
    let Some(tiering) = service.tiering.clone() else {
        return environment
            .spawn(Pool::Background, stop_once_store_is_required(service.cluster.clone()));
    };
    environment.spawn(Pool::Background, lead_shards(service.clone(), tiering.clone()));
    environment.spawn(Pool::Background, evict_local_copies(service.clone(), tiering.clone()));
    environment.spawn(Pool::Background, run_move_checks(service.clone(), tiering.clone()));
    environment.spawn(Pool::Background, measure_uploads(service.clone(), tiering.clone()));
    environment.spawn(Pool::Background, report_store_failures(tiering.clone()));
    let watched = tiering.clone();
    environment.spawn(Pool::Production, async move {
        watched.objects.ownership.watch_for_successor().await
    });
    environment.spawn(Pool::Background, async move {
        tiering.objects.ownership.maintain_ownership(|| tiering.get_incarnation()).await
    });
}
