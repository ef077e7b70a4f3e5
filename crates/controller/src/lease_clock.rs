//! Advances the clock on which leases are measured, only over time for which every node that can
//! serve a fork has reported its uses. See `journal/decisions/fork-leases.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_cluster::protocol::{ForkUse, UseReport, UsedForks};
use forklog_core::catalog::{Catalog, CatalogCommand, ForkScope, MAX_TICK_MS};
use forklog_core::fork::ForkDescriptor;
use forklog_core::{NodeId, TopicId};
use forklog_replication::ReplicaError;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::machine::CONTROLLER_GROUP_ID;
use crate::replica::CatalogReplica;

/// The clock stops this far past the time that all nodes have reported.
const MAX_UNREPORTED_MS: u64 = 2000;
const MAX_REPORT_AGE: Duration = Duration::from_secs(5);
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

/// Scans [`FORKS_PER_READ`] forks after `after_name`. Returns those of `wide_uses` that are due for a
/// renewal, and the name after which the scan continues.
fn scan_due_renewals(
    catalog: &Catalog,
    wide_uses: &[ForkUse],
    after_name: &str,
) -> (Vec<TopicId>, Option<String>) {
    let is_used = |fork: &ForkDescriptor| {
        wide_uses.iter().filter(|item| item.scope.contains_fork(fork)).any(|item| {
            match &item.forks {
                UsedForks::OwnedBy(name) => {
                    fork.owner == *name || fork.shared_with.iter().any(|user| user.name == *name)
                }
                _ => true,
            }
        })
    };
    let forks = catalog.iter_forks_after(after_name).take(FORKS_PER_READ);
    let forks = Vec::from_iter(forks.map(|fork| &*fork.descriptor));
    let due_forks = forks.iter().filter(|fork| is_used(fork) && is_renewal_due(catalog, fork));
    let last_name = forks.get(FORKS_PER_READ - 1).map(|fork| fork.name.clone());
    (due_forks.map(|fork| fork.id).collect(), last_name)
}

async fn renew_forks(replica: &CatalogReplica, fork_ids: Vec<TopicId>) -> Result<()> {
    if !fork_ids.is_empty() {
        replica.commit(&CatalogCommand::RenewForks { fork_ids, lease_ms: None }).await?;
    }
    Ok(())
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
        renew_forks(replica, fork_ids).await?;
        wide_uses.extend(unlisted_uses);
    }
    let mut next_name = (!wide_uses.is_empty()).then(String::new);
    while let Some(after_name) = next_name {
        let uses = wide_uses.clone();
        let scan_forks = move |catalog: &Catalog| scan_due_renewals(catalog, &uses, &after_name);
        let (fork_ids, last_name) = replica.read_confirmed(scan_forks).await?;
        renew_forks(replica, fork_ids).await?;
        next_name = last_name;
    }
    let clock_ms = replica.read_local(Catalog::get_clock_ms).await;
    // A forced recovery can set the clock back.
    report.clock_ms = report.clock_ms.min(clock_ms);
    let _ = queue.try_send(report);
    Ok(clock_ms)
}

/// What the leader knows of each member.
#[derive(Default)]
struct ReportTable {
    reports: BTreeMap<NodeId, (UseReport, Instant)>,
}

impl ReportTable {
    /// The time of the clock up to which all uses are known. It is 0 while a member is silent, since a
    /// dead node cannot be told from one that only its clients reach. It is also 0 while clients
    /// cannot use their forks: a shard has no known leader, or no replay node serves.
    fn find_reported_ms(&mut self, replica: &CatalogReplica) -> u64 {
        let (map, view, now) =
            (replica.cluster.map.load(), replica.cluster.gossip.get_view(), Instant::now());
        self.reports.retain(|_, (_, time)| now - *time < MAX_REPORT_AGE);
        let get_reported_ms =
            |node_id| self.reports.get(&node_id).map_or(0, |(report, _)| report.clock_ms);
        let storage_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
        let node_ids = storage_ids.chain(map.replay.iter_members().map(|(node_id, _)| node_id));
        let are_agents_served =
            !map.replay.is_in_use() || map.replay.iter_serving_ids().next().is_some();
        let reported_ms = node_ids.map(get_reported_ms).min().filter(|_| are_agents_served);
        let has_leader = |shard_id| view.get_shard(shard_id).leader.is_some();
        reported_ms.filter(|_| (0..map.topology.active_shard_count).all(has_leader)).unwrap_or(0)
    }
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
        while let Ok(report) = reports.try_recv() {
            table.reports.insert(report.node_id, (report, Instant::now()));
        }
        let term = get_term();
        let (mut is_counting, mut reported_ms) = (false, 0);
        if replica.is_leader() {
            reported_ms = table.find_reported_ms(&replica);
            let can_advance = move |catalog: &Catalog| {
                catalog.has_leases() && catalog.get_clock_ms() < reported_ms + MAX_UNREPORTED_MS
            };
            is_counting = replica.read_local(can_advance).await;
        } else {
            table = ReportTable::default();
        }
        let elapsed_ms =
            std::mem::replace(&mut last_tick, Instant::now()).elapsed().as_millis() as u64;
        if std::mem::replace(&mut was_counting, is_counting) && is_counting {
            let time_ms = replica.cluster.get_current_time_ms();
            let command = CatalogCommand::AdvanceClock { elapsed_ms, reported_ms, time_ms };
            // Another leader may have counted the time since.
            was_counting = replica.commit(&command).await.is_ok() && get_term() == term;
        }
    }
}
