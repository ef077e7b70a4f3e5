//! Proposals of catalog commands.

use forklog_admission::check_fork_memory;
use forklog_cluster::protocol::{Commit, CommitGuarded, Committed, ResponseTo};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;

use crate::controller::Controller;

pub(super) async fn commit_unguarded(
    controller: &Controller,
    Commit { command, is_fork_work }: Commit,
) -> ResponseTo<Commit> {
    controller.commit_command(command, is_fork_work).await
}

pub(super) async fn commit_guarded(
    controller: &Controller,
    CommitGuarded { command, is_fork_work }: CommitGuarded,
) -> ResponseTo<CommitGuarded> {
    let committed = controller.commit_command(command, is_fork_work).await?;
    if committed.has_superseded_requests {
        let class = if is_fork_work { TrafficClass::Fork } else { TrafficClass::Production };
        controller.replica.cluster.broadcast_catalog_index(class, committed.catalog_index).await;
    }
    Ok((committed.catalog_index, committed.has_proposed_starts, committed))
}

impl Controller {
    async fn commit_command(
        &self,
        command: CatalogCommand,
        is_fork_work: bool,
    ) -> Result<Committed> {
        let (cluster, new_forks) = (&self.replica.cluster, command.list_new_forks());
        // Only a client's command is audited, and a sender that knew the version would guard it.
        if matches!(command, CatalogCommand::Audited { .. }) {
            return Err(RequestError::not_leader("the node's cluster map is outdated; retry"));
        }
        self.admit_retention(&command)?;
        if !new_forks.is_empty() {
            self.pin_budget.admit_forks(cluster, new_forks)?;
            self.quotas.admit_creation(cluster, &self.admission, new_forks)?;
            let view = cluster.gossip.get_view();
            check_fork_memory(
                &view,
                view.live_nodes.keys().copied(),
                ResponseError::PolicyViolation,
            )?;
        }
        self.replica
            .commit_with_permit(&command, is_fork_work.then_some(&self.fork_proposals))
            .await
    }
}
