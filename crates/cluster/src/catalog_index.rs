//! The highest catalog index that this node knows to be committed. It orders a client's request against
//! the catalog's changes. An index that lags is safe, but gets a recent request refused as late.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_core::Feature;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::cluster::Cluster;
use crate::map::PROPAGATION_TIMEOUT;
use crate::protocol::RecordCatalogIndex;
use crate::traffic_class::TrafficClass;

/// The indexes that this node learns within this time share one sample. It exceeds a kernel's tick,
/// which is the resolution of a connection's age.
const SAMPLE_DURATION: Duration = Duration::from_millis(50);
const MAX_SAMPLE_COUNT: usize = 1024;

/// When this node learned its latest indexes. No thread waits for the lock, since a lower index is safe.
#[derive(Default)]
pub(crate) struct CatalogIndexHistory(Mutex<VecDeque<(Instant, u64)>>);

impl CatalogIndexHistory {
    fn record_index(&self, index: u64) {
        let Some(mut samples) = self.0.try_lock() else { return };
        match samples.back_mut() {
            Some((start, last)) if start.elapsed() < SAMPLE_DURATION => *last = index.max(*last),
            _ => samples.push_back((Instant::now(), index)),
        }
        if samples.len() > MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
    }

    fn find_index(&self, time: Instant) -> Option<u64> {
        let samples = self.0.try_lock()?;
        samples.iter().rfind(|(start, _)| *start <= time + SAMPLE_DURATION).map(|sample| sample.1)
    }
}

impl Cluster {
    pub fn get_catalog_index(&self) -> u64 {
        let own_index = self.gossip.request_catalog_index.load(Ordering::Relaxed);
        own_index.max(self.gossip.get_view().highest_catalog_index).max(self.map.load().version)
    }

    pub fn record_catalog_index(&self, index: u64) {
        if self.gossip.request_catalog_index.fetch_max(index, Ordering::Relaxed) < index {
            self.gossip.catalog_index_history.record_index(index);
        }
    }

    /// An index that was committed at most two samples after `time`, or 0.
    pub fn find_catalog_index(&self, time: Instant) -> u64 {
        self.gossip.catalog_index_history.find_index(time).unwrap_or(0)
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
