//! The highest catalog index that this node knows to be committed. It orders a client's request against
//! the catalog's changes. An index that lags is safe, but gets a recent request refused as late.

use std::sync::atomic::Ordering;

use forklog_core::Feature;
use futures::future::join_all;
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::map::PROPAGATION_TIMEOUT;
use crate::protocol::RecordCatalogIndex;
use crate::traffic_class::TrafficClass;

impl Cluster {
    pub fn get_catalog_index(&self) -> u64 {
        let own_index = self.gossip.request_catalog_index.load(Ordering::Relaxed);
        own_index.max(self.gossip.get_view().highest_catalog_index).max(self.map.load().version)
    }

    pub fn record_catalog_index(&self, index: u64) {
        self.gossip.request_catalog_index.fetch_max(index, Ordering::Relaxed);
    }

    /// Waits briefly until all nodes that serve clients know `index`. The others get it from reports.
    pub async fn broadcast_catalog_index(&self, class: TrafficClass, index: u64) {
        let map = self.map.load_full();
        if !map.supports(Feature::RequestOrder) {
            return;
        }
        let mut node_ids = Vec::from_iter(self.gossip.get_view().live_nodes.keys().copied());
        node_ids.extend(map.replay.iter_serving_ids());
        let call_node = |node_id| self.call(node_id, class, RecordCatalogIndex { index });
        let _ = timeout(PROPAGATION_TIMEOUT, join_all(node_ids.into_iter().map(call_node))).await;
    }
}
