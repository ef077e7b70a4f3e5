//! Starts the tasks that keep the view and the map current.

use std::sync::Arc;

use forklog_env::Pool;

use crate::cluster::Cluster;
use crate::map::fetch_newer_maps;
use crate::map_freshness::{confirm_first_map, run_controller_rounds};
use crate::map_lease::renew_storage_map_lease;
use crate::probes::probe_peers;
use crate::reports::send_reports;
use crate::traffic_class::TrafficClass;
use crate::view_updates::publish_views;

impl Cluster {
    pub fn spawn_tasks(self: &Arc<Self>) {
        self.environment.spawn(Pool::Background, probe_peers(self.clone()));
        // No view lists a replay node, so it counts in no majority or clock, and is no relay.
        if !self.config.is_replay_node() {
            self.environment.spawn(Pool::Background, send_reports(self.clone()));
            self.environment.spawn(Pool::Background, confirm_first_map(self.clone()));
            self.environment.spawn(Pool::Background, renew_storage_map_lease(self.clone()));
        }
        for class in [TrafficClass::Production, TrafficClass::Fork] {
            self.environment
                .spawn(class.get_worker_pool(), run_controller_rounds(self.clone(), class));
        }
        self.environment.spawn(Pool::Background, publish_views(self.clone()));
        self.environment.spawn(Pool::Background, fetch_newer_maps(self.clone()));
    }
}
