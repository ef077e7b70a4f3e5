//! Assembles the Prometheus metrics of all layers.

use std::sync::atomic::Ordering::Relaxed;

use forklog_access::Principal;
use forklog_admission::register_memory_metrics;
use forklog_cluster::register_cluster_metrics;
use forklog_shards::register_shard_metrics;
use prometheus_client::registry::Registry;

use crate::services::{RoleServices, Services, StorageServices};

fn list_cache_sizes(storage: &StorageServices) -> Vec<(&'static str, u64)> {
    let [catch_up_bytes, replay_bytes] = storage.shards.segments.get_cache_bytes();
    let controller_statistics =
        storage.controller.get_replica().map(|replica| replica.host.get_statistics());
    vec![
        ("write_cache", storage.shards.router.sum_statistic(|host| &host.memory_bytes)),
        ("catch_up_cache", catch_up_bytes),
        ("replay_cache", replay_bytes),
        (
            "controller_log",
            controller_statistics.map_or(0, |statistics| statistics.memory_bytes.load(Relaxed)),
        ),
    ]
}

pub(crate) fn encode_metrics(services: &Services, principal: &Principal) -> String {
    let (registry, mut text) = (&mut Registry::with_prefix("forklog"), String::new());
    let Services { cluster, admission, .. } = services;
    register_cluster_metrics(registry, cluster);
    admission.register_metrics(registry);
    let caches = match &services.role {
        RoleServices::Storage(storage) => {
            register_shard_metrics(registry, &storage.shards, &storage.sync_monitor);
            list_cache_sizes(storage)
        }
        RoleServices::Replay(replay) => {
            replay.appender.metrics.register_metrics(registry);
            replay.reader.register_metrics(registry);
            replay.reader.list_memory_components()
        }
    };
    register_memory_metrics(registry, &admission.memory, &cluster.environment, caches);
    services.access.register_metrics(registry);
    services.operations.register_metrics(registry, principal);
    services.broker.metrics.register_metrics(registry);
    prometheus_client::encoding::text::encode(&mut text, registry)
        .expect("writing to memory succeeds");
    text
}
