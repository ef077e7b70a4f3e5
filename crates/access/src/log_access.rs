//! The components through which an operation or a front end reaches logs.

use std::sync::Arc;

use forklog_admission::Admission;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{Cluster, TrafficClass};
use forklog_logs::{LogAppender, LogDirectory, LogReader, PartitionReader};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::late_requests::RequestGuards;
use crate::map_confirmation::MapConfirmer;
use crate::metrics::TrafficMetrics;
use crate::names::NameResolver;
use crate::refused_producers::RefusedProducers;
use crate::security::{Security, SecuritySettings, register_tls_metrics};

/// A function that needs only one of these components takes that one.
pub struct LogAccess {
    pub cluster: Arc<Cluster>,
    pub admission: Arc<Admission>,
    /// It authorizes nothing. A client's name or ID goes through `names`.
    pub directory: Arc<LogDirectory>,
    pub names: NameResolver,
    pub security: Arc<Security>,
    pub confirmer: MapConfirmer,
    pub guards: RequestGuards,
    pub reader: Arc<dyn LogReader>,
    pub appender: Arc<dyn LogAppender>,
    pub refused_producers: RefusedProducers,
    pub metrics: TrafficMetrics,
}

impl LogAccess {
    /// Feeds the latency metric, and the control of fork work.
    pub fn record_append_latency(&self, class: TrafficClass, start_time: Instant, is_ok: bool) {
        let latency = start_time.elapsed();
        self.metrics.get_class(class).append_seconds.observe(latency.as_secs_f64());
        // On a replay node, one production client must not throttle all agents.
        if class == TrafficClass::Production && is_ok && !self.cluster.config.is_replay_node() {
            self.admission.pacer.record_production_append(start_time, latency);
        }
    }

    /// Starts the tasks that confirm the map, and that close connections.
    pub fn start(
        cluster: Arc<Cluster>,
        admission: Arc<Admission>,
        directory: Arc<LogDirectory>,
        reader: Arc<dyn LogReader>,
        appender: Arc<dyn LogAppender>,
        settings: SecuritySettings,
    ) -> Self {
        let (security, watcher) = Security::new(cluster.clone(), admission.clone(), settings);
        watcher.spawn_tasks(&security);
        Self {
            names: NameResolver { cluster: cluster.clone(), directory: directory.clone() },
            confirmer: MapConfirmer { cluster: cluster.clone() },
            guards: RequestGuards::new(cluster.clone()),
            refused_producers: RefusedProducers::default(),
            metrics: TrafficMetrics::default(),
            cluster,
            admission,
            directory,
            security,
            reader,
            appender,
        }
    }

    pub fn open_partition(&self, address: PartitionAddress) -> PartitionReader<'_> {
        PartitionReader {
            logs: &*self.reader,
            admission: &self.admission,
            address,
            needs_original_batches: false,
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.security.metrics.register_metrics(registry);
        register_tls_metrics(registry, self.security.tls.as_ref());
        self.metrics.register_metrics(registry);
    }
}
