//! Renews the leases of used forks, and advances the clock on which leases are measured. See
//! `journal/decisions/fork-leases.md` and `journal/decisions/expiry-delay.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_cluster::protocol::{ForkUse, UseReport, UsedForks};
use forklog_core::catalog::{Catalog, CatalogCommand, ForkScope, MAX_TICK_MS};
use forklog_core::fork::ForkDescriptor;
use forklog_core::{Feature, TopicId};
use forklog_replication::ReplicaError;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::machine::CONTROLLER_GROUP_ID;
use crate::replica::CatalogReplica;
use crate::use_reports::ReportTable;

/// The clock stops this far past the time that all nodes have reported.
const MAX_UNREPORTED_MS: u64 = 2000;
/// Bounds one call on the controller's task.
const USES_PER_READ: usize = 1024;
const FORKS_PER_READ: usize = 10_000;
pub(crate) const MAX_QUEUED_REPORT_COUNT: usize = 4096;

fn is_renewal_due(catalog: &Catalog, fork: &ForkDescriptor) -> bool {
    catalog.get_covered_ms(fork.id) == Some(0)
}

/// Returns `None` if `fork_use` can have more than [`FORKS_PER_READ`] forks.
fn list_used_forks<'a>(
    catalog: &'a Catalog,
    fork_use: &ForkUse,
) -> Option<Vec<&'a ForkDescriptor>> {
    let forks = match (&fork_use.forks, &fork_use.scope) {
        (UsedForks::One(key), _) => Vec::from_iter(key.find_fork(catalog)),
        (UsedForks::ParentOf(key), _) => {
            let parent_id = key.find_fork(catalog).map(|fork| fork.descriptor.parent_id);
            Vec::from_iter(parent_id.and_then(|id| catalog.get_fork_by_id(id)))
        }
        // They share one lease.
        (UsedForks::OwnedBy(_), ForkScope::Branch(branch_id)) => {
            catalog.iter_branch_forks(*branch_id).take(1).collect()
        }
        (UsedForks::OwnedBy(owner), _) => {
            catalog.iter_forks_of(owner).take(FORKS_PER_READ + 1).collect()
        }
        (UsedForks::All, _) => return None,
    };
    (forks.len() <= FORKS_PER_READ).then(|| forks.iter().map(|fork| &*fork.descriptor).collect())
}

/// Returns the forks of `uses` that are due for a renewal, and the uses that need a scan.
fn list_due_renewals(catalog: &Catalog, uses: Vec<ForkUse>) -> (Vec<TopicId>, Vec<ForkUse>) {
    let (mut fork_ids, mut wide_uses) = (BTreeSet::new(), Vec::new());
    for fork_use in uses {
        match list_used_forks(catalog, &fork_use) {
            Some(mut forks) => {
                forks.retain(|fork| {
                    fork_use.scope.contains_fork(fork) && is_renewal_due(catalog, fork)
                });
                fork_ids.extend(forks.iter().map(|fork| fork.id));
            }
            None => wide_uses.push(fork_use),
        }
    }
    (Vec::from_iter(fork_ids), wide_uses)
}

fn is_used(fork: &ForkDescriptor, wide_uses: &[ForkUse]) -> bool {
    wide_uses.iter().filter(|item| item.scope.contains_fork(fork)).any(|item| match &item.forks {
        UsedForks::OwnedBy(name) => {
            fork.owner == *name || fork.shared_with.iter().any(|user| user.name == *name)
        }
        _ => true,
    })
}

fn create_renewal(fork_ids: Vec<TopicId>) -> CatalogCommand {
    CatalogCommand::RenewForks { fork_ids, lease_ms: None }
}

/// Scans all forks, and commits a command for the selected ones of each [`FORKS_PER_READ`].
async fn change_selected_forks(
    replica: &CatalogReplica,
    is_selected: impl Fn(&Catalog, &ForkDescriptor) -> bool + Clone + Send + 'static,
    create_command: fn(Vec<TopicId>) -> CatalogCommand,
) -> Result<()> {
    let mut next_name = Some(String::new());
    while let Some(after_name) = next_name {
        let is_selected = is_selected.clone();
        let scan_forks = move |catalog: &Catalog| {
            let forks = catalog.iter_forks_after(&after_name).take(FORKS_PER_READ);
            let forks = Vec::from_iter(forks.map(|fork| &*fork.descriptor));
            let selected_forks = forks.iter().filter(|fork| is_selected(catalog, fork));
            let last_name = forks.get(FORKS_PER_READ - 1).map(|fork| fork.name.clone());
            (Vec::from_iter(selected_forks.map(|fork| fork.id)), last_name)
        };
        let (fork_ids, last_name) = replica.read_confirmed(scan_forks).await?;
        if !fork_ids.is_empty() {
            replica.commit(&create_command(fork_ids)).await?;
        }
        next_name = last_name;
    }
    Ok(())
}

/// Call it when a process can have lost uses, of any fork.
pub(crate) async fn extend_leases(replica: &CatalogReplica) -> Result<()> {
    let create_command = match replica.cluster.supports(Feature::BoundedExpiryDelay) {
        true => |fork_ids| CatalogCommand::ExtendLeases { fork_ids },
        false => create_renewal,
    };
    let can_extend = |catalog: &Catalog, fork: &ForkDescriptor| catalog.can_extend_lease(fork.id);
    change_selected_forks(replica, can_extend, create_command).await
}

/// Renews the leases of the report's forks, and returns the clock's time.
pub(crate) async fn accept_uses(
    replica: &CatalogReplica,
    queue: &mpsc::Sender<UseReport>,
    mut report: UseReport,
) -> Result<u64> {
    if !replica.is_leader() {
        return Err(ReplicaError::NotLeader.into());
    }
    let mut wide_uses = Vec::new();
    for uses in std::mem::take(&mut report.uses).chunks(USES_PER_READ) {
        let uses = uses.to_vec();
        let list_ids = move |catalog: &Catalog| list_due_renewals(catalog, uses);
        let (fork_ids, unlisted_uses) = replica.read_confirmed(list_ids).await?;
        if !fork_ids.is_empty() {
            replica.commit(&create_renewal(fork_ids)).await?;
        }
        wide_uses.extend(unlisted_uses);
    }
    if !wide_uses.is_empty() {
        let is_due = move |catalog: &Catalog, fork: &ForkDescriptor| {
            is_used(fork, &wide_uses) && is_renewal_due(catalog, fork)
        };
        change_selected_forks(replica, is_due, create_renewal).await?;
    }
    let clock_ms = replica.read_local(Catalog::get_clock_ms).await;
    // A forced recovery can set the clock back.
    report.clock_ms = report.clock_ms.min(clock_ms);
    let _ = queue.try_send(report);
    Ok(clock_ms)
}

/// Returns the entry that accounts for `elapsed_ms`, or `None` if that time does not count.
async fn plan_tick(
    replica: &CatalogReplica,
    table: &ReportTable,
    elapsed_ms: u64,
) -> Option<CatalogCommand> {
    let cluster = &replica.cluster;
    let read_clock = |catalog: &Catalog| catalog.has_leases().then(|| catalog.get_clock_ms());
    let clock_ms = replica.read_local(read_clock).await?;
    let max_delay_ms =
        cluster.supports(Feature::BoundedExpiryDelay).then_some(cluster.config.rebuild_timeout_ms);
    let reported_ms = table.find_reported_ms(max_delay_ms.unwrap_or(u64::MAX));
    let (elapsed_ms, stalled_ms) = match clock_ms < reported_ms + MAX_UNREPORTED_MS {
        true => (elapsed_ms, 0),
        false if max_delay_ms.is_some() => (0, elapsed_ms),
        false => return None,
    };
    let time_ms = cluster.get_current_time_ms();
    let command =
        CatalogCommand::AdvanceClock { elapsed_ms, reported_ms, time_ms, stalled_ms, max_delay_ms };
    table.are_forks_served(cluster).then_some(command)
}

/// The clock advances by this leader's monotonic time, so neither a wall clock nor downtime can end
/// a lease early.
pub(crate) async fn advance_lease_clock(
    replica: Arc<CatalogReplica>,
    mut reports: mpsc::Receiver<UseReport>,
) {
    let mut table = ReportTable::default();
    let get_term = || replica.host.get_status().get(&CONTROLLER_GROUP_ID).map(|status| status.term);
    let (mut last_tick, mut was_counting) = (Instant::now(), false);
    loop {
        sleep_until(last_tick + Duration::from_millis(MAX_TICK_MS / 2)).await;
        let elapsed = std::mem::replace(&mut last_tick, Instant::now()).elapsed();
        let (term, elapsed_ms) = (get_term(), MAX_TICK_MS.min(elapsed.as_millis() as u64));
        table.advance_time(&replica.cluster, elapsed_ms);
        while let Ok(report) = reports.try_recv() {
            table.add_report(&report);
        }
        if !replica.is_leader() {
            (table, was_counting) = (ReportTable::default(), false);
            continue;
        }
        let command = plan_tick(&replica, &table, elapsed_ms).await;
        if std::mem::replace(&mut was_counting, command.is_some())
            && let Some(command) = command
        {
            // Another leader may have counted the time since.
            was_counting = replica.commit(&command).await.is_ok() && get_term() == term;
        }
    }
}
