//! Starts the tasks that keep the view and the map current.

use std::sync::Arc;

use forklog_env::Pool;

use crate::cluster::Cluster;
use crate::map::fetch_newer_maps;
use crate::pauses::detect_pauses;
use crate::probes::probe_peers;
use crate::reports::send_reports;
use crate::view_updates::publish_views;

impl Cluster {
    pub fn spawn_tasks(self: &Arc<Self>) {
        self.environment.spawn(Pool::Background, probe_peers(self.clone()));
        // No view lists a replay node, so it counts in no majority or clock, and is no relay.
        if !self.config.is_replay_node() {
            self.environment.spawn(Pool::Background, send_reports(self.clone()));
            self.environment.spawn(Pool::Background, detect_pauses(self.clone()));
        }
        self.environment.spawn(Pool::Background, publish_views(self.clone()));
        self.environment.spawn(Pool::Background, fetch_newer_maps(self.clone()));
    }
}
