//! Recovers the shard replicas, and starts their tasks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arc_swap::ArcSwap;
use forklog_admission::Admission;
use forklog_cluster::Cluster;
use forklog_env::Pool;
use forklog_logs::{LogDirectory, WatchNotifier};
use forklog_objects::ObjectService;
use forklog_replication::HostOptions;
use forklog_storage::{SegmentId, SegmentStore};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::mpsc;

use crate::activity::watch_production_activity;
use crate::collector::collect_garbage;
use crate::compaction::{CompactionStatus, compact_logs};
use crate::disk_account::DiskAccount;
use crate::disk_budget::measure_disk;
use crate::end_leases::EndLeases;
use crate::files::{NewSegment, ShardFiles};
use crate::largest_forks::track_largest_forks;
use crate::moves::MoveTransfers;
use crate::producer_archival::archive_producers;
use crate::promotion_resources::PromotionResources;
use crate::reclamation::free_dead_chunks;
use crate::repair::repair_segments;
use crate::retention::enforce_retention;
use crate::router::ShardRouter;
use crate::service::ShardService;
use crate::space_recovery::free_space_of_lagging_replicas;
use crate::split::drive_splits;
use crate::subscriptions::ShardCacheClients;
use crate::summaries::{SUMMARY_QUEUE_LENGTH, summarize_segments};
use crate::tail_meter::{TailMeter, TailReporter};
use crate::tiering::{Tiering, spawn_tiering_tasks};
use crate::transactions::finish_overdue_transactions;
use crate::truncations::create_leader_command_source;

/// The receiving ends of the queues of a [`ShardService`].
pub struct ShardTasks {
    suspect_segments: mpsc::UnboundedReceiver<SegmentId>,
    new_segments: mpsc::Receiver<NewSegment>,
    tail_reporter: TailReporter,
}

impl ShardService {
    pub async fn open(
        cluster: Arc<Cluster>,
        admission: Arc<Admission>,
        directory: Arc<LogDirectory>,
        segments: Arc<SegmentStore>,
        options: HostOptions,
    ) -> io::Result<(Arc<Self>, ShardTasks)> {
        let (suspect_sender, suspect_segments) = mpsc::unbounded_channel();
        let (new_sender, new_segments) = mpsc::channel(SUMMARY_QUEUE_LENGTH);
        let (tail_meter, tail_reporter) = TailMeter::new();
        let files = ShardFiles {
            cluster: cluster.clone(),
            segments: segments.clone(),
            suspect_segments: suspect_sender,
            new_segments: new_sender,
            damaged_segments: Gauge::default(),
            submitted_bytes: Arc::default(),
            disk_account: Arc::new(DiskAccount::new()),
            moves: Arc::new(MoveTransfers::new(cluster.clone())),
        };
        let objects = ObjectService::open(&cluster)?;
        let leader_command_source = Some(create_leader_command_source(cluster.clone()));
        let options = HostOptions { leader_command_source, ..options };
        let router = ShardRouter::open(options, files.clone()).await?;
        let service = Self {
            tiering: objects.map(|objects| Tiering::new(cluster.clone(), objects, router.clone())),
            router,
            transaction_history: Default::default(),
            notifier: WatchNotifier::spawn(&cluster.environment),
            end_leases: Arc::new(EndLeases::new()),
            follower_confirmations: Default::default(),
            shard_caches: ShardCacheClients::new(&cluster.environment),
            disk_report: ArcSwap::default(),
            parent_copies: Default::default(),
            promotions: PromotionResources::default(),
            background_writes: Default::default(),
            compaction: CompactionStatus::default(),
            transaction_metrics: Default::default(),
            catalog_index: AtomicU64::new(0),
            repaired_segments: Counter::default(),
            segments,
            cluster,
            admission,
            directory,
            files,
            tail_meter,
        };
        Ok((Arc::new(service), ShardTasks { suspect_segments, new_segments, tail_reporter }))
    }
}

impl ShardTasks {
    pub fn spawn_tasks(self, service: &Arc<ShardService>) {
        let (environment, segments) = (&service.cluster.environment, service.segments.clone());
        environment.spawn(Pool::Background, watch_production_activity(service.clone()));
        environment.spawn(Pool::Background, archive_producers(service.clone()));
        environment.spawn(Pool::Background, finish_overdue_transactions(service.clone()));
        environment.spawn(Pool::Background, enforce_retention(service.clone()));
        environment.spawn(Pool::Background, collect_garbage(service.clone()));
        environment.spawn(Pool::Background, measure_disk(service.clone()));
        environment.spawn(Pool::Fork, track_largest_forks(service.cluster.clone()));
        environment.spawn(Pool::Background, free_dead_chunks(service.clone()));
        environment.spawn(Pool::Background, free_space_of_lagging_replicas(service.clone()));
        environment.spawn(Pool::Background, async move { segments.collect_blobs().await });
        environment
            .spawn(Pool::Background, repair_segments(service.clone(), self.suspect_segments));
        environment.spawn(Pool::Fork, summarize_segments(service.clone(), self.new_segments));
        environment.spawn(Pool::Fork, self.tail_reporter.report_usage(service.cluster.clone()));
        environment.spawn(Pool::Background, drive_splits(service.clone()));
        environment.spawn(Pool::Fork, compact_logs(service.clone()));
        spawn_tiering_tasks(service);
    }
}
