//! Builds the layers that nodes of both roles have: those below the role's own, and those above.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_access::{LogAccess, SecuritySettings};
use forklog_admission::{
    Admission, ElasticCaches, MIB, MemoryBudget, WorkPacer, enforce_memory_limit,
};
use forklog_api::NodeConfig;
use forklog_broker::{Broker, GroupStorage};
use forklog_cluster::Cluster;
use forklog_env::{Environment, Pool};
use forklog_isolation::ProbeSchedule;
use forklog_logs::{DirectoryTask, LogAppender, LogDirectory, LogReader};
use forklog_operations::{ClusterControl, Operations};
use forklog_storage::SyncMonitor;

use crate::services::{RoleServices, Services};

/// The caches and the WAL of a smaller disk are sized as for this one.
const MIN_DISK_MB: u64 = 64;

pub(super) struct LowerLayers {
    pub cluster: Arc<Cluster>,
    pub sync_monitor: Arc<SyncMonitor>,
    pub admission: Arc<Admission>,
    pub directory: Arc<LogDirectory>,
    directory_task: DirectoryTask,
    security: SecuritySettings,
}

/// Wall clocks can differ by the length of a probe, which would then measure other nodes' fork work.
async fn follow_cluster_time(cluster: Arc<Cluster>, schedule: ProbeSchedule) {
    const ALIGNMENT_INTERVAL: Duration = Duration::from_secs(5);
    loop {
        tokio::time::sleep(ALIGNMENT_INTERVAL).await;
        schedule.align_probes(cluster.gossip.get_view().clock.get_time_ms());
    }
}

impl LowerLayers {
    pub async fn open(
        environment: Environment,
        config: NodeConfig,
        security: SecuritySettings,
    ) -> io::Result<Self> {
        let disk_mb = environment.disk.get_space(&config.data_dir).await?.total_bytes / MIB;
        let budget = MemoryBudget::new(&config, disk_mb.max(MIN_DISK_MB));
        let max_fork_delay = Duration::from_micros(config.max_fork_delay_us);
        let cluster = Cluster::open(environment, config, security.tls.clone()).await?;

        let probe_schedule = ProbeSchedule::new(cluster.environment.get_wall_time_ms());
        let alignment = follow_cluster_time(cluster.clone(), probe_schedule.clone());
        cluster.environment.spawn(Pool::Background, alignment);
        let sync_monitor = Arc::new(SyncMonitor::new(probe_schedule.clone(), max_fork_delay));
        let network = cluster.environment.network.clone();
        let pacer = WorkPacer::new(sync_monitor.clone(), probe_schedule, move |rate| {
            network.pace_bulk_traffic(rate)
        });
        let admission = Arc::new(Admission::new(pacer, budget));
        let (directory, directory_task) = LogDirectory::new(cluster.clone(), &admission.memory);
        Ok(Self { cluster, sync_monitor, admission, directory, directory_task, security })
    }

    /// `adapter` is the content of `role`. The role's own tasks can start afterwards.
    pub fn start_upper_layers(
        self,
        role: RoleServices,
        adapter: Arc<impl ClusterControl + ElasticCaches + GroupStorage + 'static>,
        reader: Arc<dyn LogReader>,
        appender: Arc<dyn LogAppender>,
    ) -> Arc<Services> {
        let Self { cluster, admission, directory, directory_task, security, .. } = self;
        let access = Arc::new(LogAccess::start(
            cluster.clone(),
            admission.clone(),
            directory.clone(),
            reader,
            appender,
            security,
        ));
        let operations = Operations::start(access.clone(), adapter.clone());
        let broker = Broker::new(operations.clone(), adapter.clone());
        let services = Arc::new(Services { cluster, admission, role, access, operations, broker });

        let (cluster, memory) = (&services.cluster, &services.admission.memory);
        cluster.set_local_node(Arc::<Services>::downgrade(&services));
        cluster.spawn_tasks();
        let memory_task = enforce_memory_limit(cluster.clone(), memory.clone(), adapter);
        cluster.environment.spawn(Pool::Background, memory_task);
        cluster.environment.spawn(Pool::Fork, directory_task.serve(directory, memory.clone()));
        cluster
            .environment
            .spawn(Pool::Fork, services.admission.clone().exchange_backlogs(cluster.clone()));
        services
    }
}
