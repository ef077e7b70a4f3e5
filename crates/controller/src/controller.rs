//! A replica of the catalog, with the state and the tasks that it uses while it leads.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use forklog_admission::Admission;
use forklog_cluster::protocol::UseReport;
use forklog_core::catalog::PinTable;
use forklog_env::Pool;
use tokio::sync::{Semaphore, mpsc};

use crate::backlogs::BacklogTable;
use crate::branch_points::record_branch_points;
use crate::deletions::close_forks;
use crate::lease_clock::{MAX_QUEUED_REPORT_COUNT, advance_lease_clock};
use crate::maintenance::{maintain_catalog, maintain_pin_table};
use crate::node_processes::ProcessTable;
use crate::pin_budget::{PinBudget, stop_continuous_forks};
use crate::planning::plan_placement;
use crate::quotas::{ClusterQuotas, maintain_quotas};
use crate::replay_nodes::ReplayNodeMonitor;
use crate::replica::CatalogReplica;
use crate::slow_nodes::find_slow_nodes;
use crate::usage::UsageCache;

/// Bounds the entries that cluster control can find ahead of its own.
const MAX_FORK_PROPOSALS_IN_FLIGHT: usize = 512;

pub(crate) struct Controller {
    pub replica: Arc<CatalogReplica>,
    pub admission: Arc<Admission>,
    pub pin_table: Arc<ArcSwapOption<PinTable>>,
    pub fork_proposals: Semaphore,
    pub backlogs: BacklogTable,
    pub quotas: Arc<ClusterQuotas>,
    pub usage: Arc<UsageCache>,
    pub pin_budget: Arc<PinBudget>,
    pub replay_nodes: Arc<ReplayNodeMonitor>,
    pub use_reports: mpsc::Sender<UseReport>,
    pub processes: ProcessTable,
}

impl Controller {
    pub fn start(replica: Arc<CatalogReplica>, admission: Arc<Admission>) -> Self {
        let (use_reports, report_receiver) = mpsc::channel(MAX_QUEUED_REPORT_COUNT);
        let controller = Self {
            replay_nodes: Arc::new(ReplayNodeMonitor::new(replica.clone())),
            replica,
            admission,
            pin_table: Arc::default(),
            fork_proposals: Semaphore::new(MAX_FORK_PROPOSALS_IN_FLIGHT),
            backlogs: BacklogTable::default(),
            quotas: Arc::default(),
            usage: Arc::default(),
            pin_budget: Arc::default(),
            use_reports,
            processes: ProcessTable::default(),
        };
        let Self { replica, pin_table, quotas, pin_budget, .. } = &controller;
        let environment = &replica.cluster.environment;
        environment.spawn(Pool::Background, maintain_catalog(replica.clone()));
        environment.spawn(Pool::Background, advance_lease_clock(replica.clone(), report_receiver));
        environment
            .spawn(Pool::Background, stop_continuous_forks(replica.clone(), pin_budget.clone()));
        environment.spawn(Pool::Fork, close_forks(replica.clone()));
        environment.spawn(Pool::Background, maintain_pin_table(replica.clone(), pin_table.clone()));
        environment.spawn(Pool::Background, maintain_quotas(replica.clone(), quotas.clone()));
        let (demotion_sender, demoted_nodes) = tokio::sync::watch::channel(None);
        environment.spawn(Pool::Background, find_slow_nodes(replica.clone(), demotion_sender));
        let planner = plan_placement(replica.clone(), pin_budget.clone(), demoted_nodes);
        environment.spawn(Pool::Background, planner);
        environment.spawn(Pool::Background, controller.replay_nodes.clone().maintain_set());
        let point_budget = controller.admission.memory.budget.branch_points;
        environment.spawn(Pool::Fork, record_branch_points(replica.clone(), point_budget));
        controller
    }

    pub fn estimate_pin_table_bytes(&self) -> u64 {
        self.pin_table.load().as_ref().map_or(0, |table| table.estimate_memory_bytes())
    }
}
