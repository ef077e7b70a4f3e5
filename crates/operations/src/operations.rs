//! The state that operations share.

use std::sync::Arc;

use arc_swap::ArcSwap;
use async_trait::async_trait;
use forklog_access::{LogAccess, Principal};
use forklog_api::{ClusterFormation, RecoveredGroup, RecoveryRequest};
use forklog_cluster::Result;
use forklog_core::NodeId;
use forklog_env::Pool;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

use crate::lag_metrics::{TopicLag, register_lag_metrics};
use crate::links::{LinkMetrics, LinkProcesses};
use crate::throughput::{register_throughput_metrics, sample_throughput};
use crate::traffic::{RecentTraffic, sample_traffic};

/// The administration requests that act on a node's replicas. They work without the controller.
#[async_trait]
pub trait ClusterControl: Send + Sync {
    /// Returns what a node without a cluster map waits for.
    fn explain_missing_map(&self) -> &'static str;

    /// Forms a cluster of the initial nodes unless one exists.
    async fn initialize_cluster(&self) -> Result<ClusterFormation>;

    /// Returns the nodes whose disks it has confirmed to be current.
    async fn confirm_disks(&self) -> Result<Vec<NodeId>>;

    /// Returns the groups that cannot continue without the lost nodes. With `accepts_data_loss`, it
    /// forces them to.
    async fn recover_groups(&self, request: &RecoveryRequest) -> Result<Vec<RecoveredGroup>>;
}

pub struct Operations {
    pub access: Arc<LogAccess>,
    pub control: Arc<dyn ClusterControl>,
    pub traffic: RecentTraffic,
    pub throughput: ArcSwap<forklog_api::ThroughputReport>,
    pub(crate) created_forks: Counter,
    pub(crate) link_metrics: LinkMetrics,
    pub(crate) link_processes: LinkProcesses,
    /// Largest first.
    pub(crate) consumer_lags: ArcSwap<Vec<TopicLag>>,
}

impl Operations {
    /// Starts the tasks that sample the node's traffic.
    pub fn start(access: Arc<LogAccess>, control: Arc<dyn ClusterControl>) -> Arc<Self> {
        let (traffic, throughput, created_forks, consumer_lags) = Default::default();
        let operations = Arc::new(Self {
            access,
            control,
            traffic,
            throughput,
            created_forks,
            consumer_lags,
            link_metrics: LinkMetrics::default(),
            link_processes: LinkProcesses::default(),
        });
        let sampled = operations.clone();
        operations.access.cluster.environment.spawn(Pool::Background, async move {
            tokio::join!(
                sample_traffic(&sampled.access, &sampled.created_forks, &sampled.traffic),
                sample_throughput(&sampled.access, &sampled.throughput)
            );
        });
        operations
    }

    /// The metrics name only the groups that `principal` may use, and throughputs only for an administrator.
    pub fn register_metrics(&self, registry: &mut Registry, principal: &Principal) {
        registry.register(
            "created_forks",
            "Forks created through this node",
            self.created_forks.clone(),
        );
        if principal.require_admin().is_ok() {
            register_throughput_metrics(registry, &self.throughput.load());
        }
        self.link_metrics.register_metrics(registry, principal);
        register_lag_metrics(registry, &self.consumer_lags.load(), |group_id| {
            principal.can_use_group(group_id)
        });
    }
}
