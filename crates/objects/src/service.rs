//! A node's clients of the object store.

use std::io;
use std::sync::Arc;

use forklog_cluster::Cluster;
use forklog_env::Pool;
use forklog_storage::ReadClass;
use prometheus_client::registry::Registry;

use crate::client::StoreClient;
use crate::metrics::StoreMetrics;
use crate::ownership::Ownership;
use crate::reader::ObjectReader;

pub const MISSING_URL_MESSAGE: &str =
    "the cluster keeps its history in an object store, so this node needs object_store_url";
/// The shares of `memory_limit_mb` that production and fork work can use for read-ahead.
const READ_AHEAD_PERCENTS: [u64; 2] = [5, 10];

pub struct ObjectService {
    /// For uploads, eviction and deletion.
    pub client: Arc<StoreClient>,
    pub ownership: Ownership,
    production_reader: Arc<ObjectReader>,
    fork_reader: Arc<ObjectReader>,
}

impl ObjectService {
    /// Returns `None` without `object_store_url`. It sends no request.
    pub fn open(cluster: &Arc<Cluster>) -> io::Result<Option<Arc<Self>>> {
        let Some(url) = &cluster.config.object_store_url else { return Ok(None) };
        let metrics = StoreMetrics::default();
        let open_client = || {
            StoreClient::open(cluster.clone(), url, metrics.clone())
                .map(Arc::new)
                .map_err(|error| io::Error::other(format!("object_store_url {url}: {error}")))
        };
        let [production_bytes, fork_bytes] = READ_AHEAD_PERCENTS
            .map(|percent| (cluster.config.memory_limit_mb << 20) / 100 * percent);
        let client = open_client()?;
        Ok(Some(Arc::new(Self {
            ownership: Ownership::new(client.clone()),
            production_reader: ObjectReader::new(
                open_client()?,
                Pool::Background,
                production_bytes,
            ),
            fork_reader: ObjectReader::new(open_client()?, Pool::Fork, fork_bytes),
            client,
        })))
    }

    pub fn get_reader(&self, class: ReadClass) -> &Arc<ObjectReader> {
        match class {
            ReadClass::CatchUp => &self.production_reader,
            ReadClass::Fork { .. } => &self.fork_reader,
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.client.metrics.register_metrics(registry);
    }
}
