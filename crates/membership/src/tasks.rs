//! Starts the tasks that keep this node's registration and replicas current.

use std::sync::Arc;

use forklog_env::Pool;

use crate::join::{contact_absent_members, maintain_registration};
use crate::latency::measure_scheduling_delay;
use crate::load::measure_load;
use crate::membership::Membership;
use crate::replicas::{follow_maps, record_configurations};
use crate::succession::stop_if_superseded;

impl Membership {
    pub fn spawn_tasks(self: &Arc<Self>) {
        let environment = &self.cluster.environment;
        environment.spawn(Pool::Background, stop_if_superseded(self.cluster.clone()));
        environment.spawn(Pool::Background, maintain_registration(self.cluster.clone()));
        environment.spawn(Pool::Background, contact_absent_members(self.cluster.clone()));
        environment.spawn(Pool::Background, follow_maps(self.clone()));
        environment.spawn(Pool::Background, record_configurations(self.clone()));
        environment.spawn(Pool::Background, measure_load(self.clone()));
        environment.spawn(Pool::Production, measure_scheduling_delay(self.clone()));
    }
}
