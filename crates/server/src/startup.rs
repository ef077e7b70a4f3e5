//! Recovers a node from its data directory, and starts its tasks and listeners.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow};
use arc_swap::ArcSwap;
use forklog_api::NodeConfig;
use forklog_env::{Environment, Listener, Pool, Stream};
use forklog_isolation::ProbeSchedule;
use forklog_replication::{Channel, Dialer, Host, HostOptions};
use forklog_storage::{
    BlobOptions, SegmentStore, SegmentStoreOptions, SyncMonitor, check_format_versions,
};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};

use crate::cluster::{self, Gossip, Peers};
use crate::controller;
use crate::forks::{ForkAdmission, Resolver, WorkPacer};
use crate::handle::NodeHandle;
use crate::kafka;
use crate::late_requests::BacklogMonitor;
use crate::map_confirmation::MapConfirmations;
use crate::membership::{self, Membership};
use crate::memory::{self, MIB, Memory, MemoryBudget};
use crate::metrics::Metrics;
use crate::node::Node;
use crate::security::Security;
use crate::shards::{self, ShardFiles};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The caches and the WAL of a smaller disk are sized as for this one.
const MIN_DISK_MB: u64 = 64;

/// Recovers the node from its data directory and starts all of its tasks. Call it on
/// [`Pool::Background`].
pub async fn start_node(
    environment: Environment,
    config: NodeConfig,
) -> anyhow::Result<NodeHandle> {
    config.validate().map_err(|message| anyhow!(message))?;
    let (security, security_tasks) = Security::open(&config)?;
    let data_directory = config.data_dir.display();
    environment.disk.create_directory(&config.data_dir).await.context("cannot create data_dir")?;
    let directory_lock =
        environment.disk.lock_directory(&config.data_dir).await.map_err(|error| {
            match error.kind() {
                io::ErrorKind::WouldBlock => {
                    anyhow!("the data directory {data_directory} is in use by another process")
                }
                _ => anyhow!("cannot lock the data directory {data_directory}: {error}"),
            }
        })?;
    let listen = async |key: &str, address: &str| {
        environment
            .network
            .listen(address)
            .await
            .with_context(|| format!("cannot listen on {key} {address}"))
    };
    let bind_time = Instant::now();
    let mut kafka_listener = listen("kafka_address", &config.kafka_address).await?;
    let mut peer_listener = listen("peer_address", &config.peer_address).await?;
    let format_context = || format!("cannot open the data directory {data_directory}");
    check_format_versions(&environment, &config.data_dir).await.with_context(format_context)?;
    cluster::check_directory_owner(&environment, &config).await?;
    let node = open_node(environment.clone(), config.clone(), security)
        .await
        .with_context(format_context)?;
    security_tasks.spawn_tasks(&node);

    let peer_node = node.clone();
    environment.spawn(Pool::Background, async move {
        loop {
            cluster::serve_peer(&peer_node, accept_connection(&mut peer_listener).await.0);
        }
    });
    let (broker, clock_node) = (kafka::Broker::new(node.clone()), node.clone());
    let mut backlog = BacklogMonitor::new(bind_time, move || clock_node.get_catalog_time());
    environment.spawn(Pool::Background, async move {
        let _directory_lock = directory_lock;
        loop {
            let ((stream, address), min_connect_time) =
                backlog.observe_accept(accept_connection(&mut kafka_listener)).await;
            broker.serve_client(stream, address, min_connect_time);
        }
    });
    Ok(NodeHandle(node))
}

async fn open_node(
    environment: Environment,
    config: NodeConfig,
    security: Security,
) -> io::Result<Arc<Node>> {
    let disk_mb = environment.disk.get_space(&config.data_dir).await?.total_bytes / MIB;
    let disk_mb = disk_mb.max(MIN_DISK_MB);
    let disk_limit_mb = Some(config.disk_limit_mb.unwrap_or(disk_mb).min(disk_mb));
    let budget = MemoryBudget::new(&NodeConfig { disk_limit_mb, ..config.clone() });
    let dialer = Dialer {
        tls: security.tls.clone(),
        environment: environment.clone(),
        cluster_id: config.cluster_id.clone(),
        node_id: config.node_id,
        versions: forklog_replication::VersionRange {
            min: *forklog_api::PROTOCOL_VERSION_RANGE.start(),
            max: config.get_max_protocol_version(),
        },
    };
    let map = Arc::new(ArcSwap::from_pointee(cluster::load_map(&environment, &config).await?));
    let topology = map.load().topology.clone();
    let peer_addresses = membership::list_peer_addresses(&config, &topology);
    let peers = Arc::new(Peers::new(dialer.clone(), &peer_addresses));
    let probe_schedule = ProbeSchedule::new(environment.get_wall_time_ms());
    let sync_monitor =
        Arc::new(SyncMonitor::new(probe_schedule, Duration::from_micros(config.max_fork_delay_us)));
    let work_pacer = WorkPacer::new(sync_monitor.clone(), probe_schedule);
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
    let segments = Arc::new(SegmentStore::open(&environment, segment_options).await?);

    let status_listener = Arc::new(Notify::new());
    let create_host_options = |directory: &str, channel, pool, memory_bytes: u64| HostOptions {
        dialer: dialer.clone(),
        channel,
        pool,
        peer_addresses: peer_addresses.clone(),
        is_only_node: membership::is_only_node(&config, &topology),
        directory: config.data_dir.join(directory),
        election_timeout: Duration::from_millis(config.election_timeout_ms),
        memory_bytes,
        checkpoint_bytes: None,
        wal_file_size: config
            .wal_file_size_kb
            .map_or((memory_bytes / 16 / MIB).clamp(1, 32) * MIB, |kb| kb << 10),
        blob_store: None,
        sync_monitor: None,
        status_listener: status_listener.clone(),
    };
    let shard_options = HostOptions {
        checkpoint_bytes: config.segment_size_kb.map(|size_kb| size_kb << 10),
        blob_store: Some(segments.get_blob_store()),
        sync_monitor: Some(sync_monitor.clone()),
        ..create_host_options("shards", Channel::ShardRaft, Pool::Replication, budget.write_cache)
    };
    let metrics = Metrics::new(sync_monitor.clone());
    let (suspect_segments, suspect_receiver) = mpsc::unbounded_channel();
    let (new_segments, new_segment_receiver) = mpsc::channel(shards::SUMMARY_QUEUE_LENGTH);
    let damaged_segments = metrics.damaged_segments.clone();
    let files = ShardFiles {
        peers: peers.clone(),
        segments: segments.clone(),
        suspect_segments,
        new_segments,
        damaged_segments,
        moves: Arc::new(shards::MoveTransfers::new(&config, map.clone())),
    };
    let shards = Host::open(shard_options, Arc::new(files.clone())).await?;
    let controller_options = HostOptions {
        checkpoint_bytes: Some(
            (budget.controller_log / 4).min(config.segment_size_kb.map_or(MIB, |kb| kb << 10)),
        ),
        ..create_host_options(
            "controller",
            Channel::ControllerRaft,
            Pool::Background,
            budget.controller_log,
        )
    };

    let (resolver, resolver_requests) = Resolver::new(map.clone());
    let (map_confirmations, confirmation_tasks) = MapConfirmations::new();
    let node = Arc::new(Node {
        map,
        map_confirmations,
        gossip: Gossip::new(&environment, status_listener),
        promotions: Default::default(),
        follower_relay: shards::FollowerRelay::spawn(&environment),
        admission: ForkAdmission::new(work_pacer),
        scan_permits: Default::default(),
        lost_positions: Default::default(),
        memory: Memory::new(budget),
        metrics,
        environment,
        config,
        peers,
        shards,
        segments,
        files,
        controller: OnceLock::new(),
        membership: Membership::new(controller_options, sync_monitor),
        resolver,
        security,
    });
    membership::load_formation_request(&node).await?;
    controller::restore_controller(&node).await?;
    cluster::spawn_tasks(&node);
    confirmation_tasks.spawn_tasks(&node);
    membership::spawn_tasks(&node);
    memory::spawn_tasks(&node);
    node.environment.spawn(Pool::Background, crate::metrics::sample_traffic(node.clone()));
    shards::spawn_tasks(&node, suspect_receiver);
    node.environment
        .spawn(Pool::Fork, shards::summarize_segments(node.clone(), new_segment_receiver));
    node.environment.spawn(Pool::Fork, resolver_requests.serve(node.clone()));
    Ok(node)
}

async fn accept_connection(listener: &mut Box<dyn Listener>) -> (Box<dyn Stream>, String) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
