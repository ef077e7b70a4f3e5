//! The times and catalog indexes that order a request against changes of the catalog.

use std::sync::atomic::Ordering;

use forklog_core::catalog::CatalogTime;

use crate::clock::{MAX_REPORT_LAG_MS, is_within_report_lag};
use crate::cluster::Cluster;
use crate::view::ClusterView;

impl Cluster {
    /// Returns `None` if this node's clock is behind the others, far ahead, or has just jumped.
    fn read_own_clock_us(&self, view: &ClusterView) -> Option<i64> {
        let time_us = self.environment.get_wall_time_us();
        is_within_report_lag(time_us / 1000 - view.clock.get_append_time_ms()).then_some(time_us)
    }

    /// A time that is not too early.
    pub fn get_change_time_us(&self) -> i64 {
        let view = self.gossip.get_view();
        self.read_own_clock_us(&view)
            .unwrap_or_else(|| (view.clock.get_append_time_ms() + MAX_REPORT_LAG_MS) * 1000)
    }

    /// A time that is not too late.
    pub fn get_catalog_time(&self) -> CatalogTime {
        let view = self.gossip.get_view();
        let cluster_time_ms = view.clock.get_time_ms();
        // The cluster's time lags for seconds after a pause, but the peers' last reports do not.
        let own_time_us = self.read_own_clock_us(&view).filter(|time_us| {
            let offsets = view.clock_offsets_ms.values();
            is_within_report_lag(time_us / 1000 - cluster_time_ms)
                || offsets.len().max(1)
                    <= 2 * offsets.filter(|&&offset_ms| is_within_report_lag(offset_ms)).count()
        });
        // Until a peer has reported, the cluster's time is only this node's clock at its start.
        let time_us =
            if view.clock.is_known() { own_time_us.unwrap_or(cluster_time_ms * 1000) } else { 0 };
        let own_index = self.gossip.request_catalog_index.load(Ordering::Relaxed);
        CatalogTime {
            index: own_index.max(view.highest_catalog_index).max(self.map.load().version),
            time_us,
        }
    }

    pub fn record_catalog_index(&self, index: u64) {
        self.gossip.request_catalog_index.fetch_max(index, Ordering::Relaxed);
    }
}
