//! Builds the layers that only a storage node has, and starts their tasks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_admission::{Admission, MIB};
use forklog_cluster::{Cluster, is_only_node, list_peer_addresses};
use forklog_controller::ControllerService;
use forklog_env::Pool;
use forklog_logs::LogDirectory;
use forklog_membership::{Membership, load_formation_request};
use forklog_replay::AppendReceiver;
use forklog_replication::{Channel, HostOptions};
use forklog_shards::{ShardService, ShardTasks};
use forklog_storage::{BlobOptions, SegmentStore, SegmentStoreOptions, SyncMonitor};

use super::shared::LowerLayers;
use crate::services::{RoleServices, Services, StorageServices};
use crate::tasks::{measure_lag, measure_metadata, report_cut_links, scrub_replicas};

/// From this many production threads, the links thread commits the shards' WAL. That takes 12% off the
/// replication thread at its limit, and costs 7% more CPU time at a third of that load. Fewer production
/// threads saturate first. See `journal/decisions/replication-rounds.md`.
const MIN_PRODUCTION_THREADS_FOR_WAL_ON_LINKS: usize = 3;

fn create_host_options(
    cluster: &Cluster,
    directory: &str,
    channel: Channel,
    pool: Pool,
    memory_bytes: u64,
) -> HostOptions {
    let (config, topology) = (&cluster.config, &cluster.map.load().topology);
    HostOptions {
        dialer: cluster.peers.dialer.clone(),
        channel,
        pool,
        wal_pool: pool,
        peer_addresses: list_peer_addresses(config, topology),
        is_only_node: is_only_node(config, topology),
        directory: config.data_dir.join(directory),
        election_timeout: Duration::from_millis(config.election_timeout_ms),
        erasure_deadline: Duration::from_millis(config.erasure_deadline_ms),
        memory_bytes,
        checkpoint_bytes: None,
        wal_file_size: config
            .wal_file_size_kb
            .map_or((memory_bytes / 16 / MIB).clamp(1, 32) * MIB, |kb| kb << 10),
        blob_store: None,
        sync_monitor: None,
        status_listener: cluster.gossip.report_changed.clone(),
        known_leaders: Arc::default(),
        leader_command_source: None,
    }
}

async fn open_shards(
    cluster: &Arc<Cluster>,
    admission: &Arc<Admission>,
    directory: &Arc<LogDirectory>,
    sync_monitor: &Arc<SyncMonitor>,
) -> io::Result<(Arc<ShardService>, ShardTasks)> {
    let (config, budget) = (&cluster.config, &admission.memory.budget);
    let segment_options = SegmentStoreOptions {
        directory: config.data_dir.join("segments"),
        fork_cache_bytes: budget.replay_cache,
        catch_up_cache_bytes: budget.catch_up_cache,
        blobs: BlobOptions {
            min_length: config.blob_min_batch_bytes,
            min_bytes_per_second: config.blob_min_rate_mb_s * 1_000_000,
            file_size: (budget.write_cache / 2).min(128 * MIB),
        },
        sync_monitor: sync_monitor.clone(),
    };
    let segments = Arc::new(SegmentStore::open(&cluster.environment, segment_options).await?);
    let (channel, pool) = (Channel::ShardRaft, Pool::Replication);
    let is_wal_on_links = config.production_threads >= MIN_PRODUCTION_THREADS_FOR_WAL_ON_LINKS;
    let options = HostOptions {
        wal_pool: if is_wal_on_links { Pool::Links } else { pool },
        known_leaders: cluster.gossip.known_leaders.clone(),
        checkpoint_bytes: config.segment_size_kb.map(|size_kb| size_kb << 10),
        blob_store: Some(segments.get_blob_store()),
        sync_monitor: Some(sync_monitor.clone()),
        ..create_host_options(cluster, "shards", channel, pool, budget.write_cache)
    };
    ShardService::open(cluster.clone(), admission.clone(), directory.clone(), segments, options)
        .await
}

fn create_controller(cluster: &Arc<Cluster>, admission: &Arc<Admission>) -> ControllerService {
    let memory_bytes = admission.memory.budget.controller_log;
    let segment_bytes = cluster.config.segment_size_kb.map_or(MIB, |size_kb| size_kb << 10);
    let (channel, pool) = (Channel::ControllerRaft, Pool::Background);
    let options = HostOptions {
        checkpoint_bytes: Some((memory_bytes / 4).min(segment_bytes)),
        ..create_host_options(cluster, "controller", channel, pool, memory_bytes)
    };
    ControllerService::new(cluster.clone(), admission.clone(), options)
}

pub(super) async fn start_storage_node(layers: LowerLayers) -> io::Result<Arc<Services>> {
    let LowerLayers { cluster, admission, directory, sync_monitor, .. } = &layers;
    let (shards, shard_tasks) = open_shards(cluster, admission, directory, sync_monitor).await?;
    let controller = Arc::new(create_controller(cluster, admission));
    let membership = Arc::new(Membership::new(
        cluster.clone(),
        shards.clone(),
        controller.clone(),
        sync_monitor.clone(),
    ));
    load_formation_request(&membership).await?;
    controller.restore_replica().await?;
    let storage = Arc::new(StorageServices {
        cluster: cluster.clone(),
        sync_monitor: sync_monitor.clone(),
        shards: shards.clone(),
        controller: controller.clone(),
        membership: membership.clone(),
        append_receiver: AppendReceiver::default(),
    });
    let role = RoleServices::Storage(storage.clone());
    let services = layers.start_upper_layers(role, storage.clone(), shards.clone(), shards.clone());

    let environment = &services.cluster.environment;
    membership.spawn_tasks();
    shard_tasks.spawn_tasks(&shards);
    environment.spawn(Pool::Background, report_cut_links(storage.clone()));
    environment
        .spawn(Pool::Background, measure_metadata(storage, services.admission.memory.clone()));
    environment.spawn(Pool::Background, scrub_replicas(shards.clone(), controller));
    environment.spawn(Pool::Fork, measure_lag(shards, services.operations.clone()));
    Ok(services)
}
