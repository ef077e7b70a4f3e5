//! Advances the clock on which leases are measured, only over time for which every node that can
//! serve a fork has reported its uses. See `journal/fork-leases.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_cluster::protocol::{ForkUse, RELEASE_0_2_VERSION, UseReport, UsedForks};
use forklog_core::catalog::{Catalog, CatalogCommand, MAX_TICK_MS};
use forklog_core::{NodeId, TopicId};
use forklog_replication::ReplicaError;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::fork_summaries::list_fork_ids;
use crate::machine::CONTROLLER_GROUP_ID;
use crate::replica::CatalogReplica;

/// The clock stops this far past the time that all nodes have reported.
const MAX_UNREPORTED_MS: u64 = 2000;
const MAX_REPORT_AGE: Duration = Duration::from_secs(5);
/// A member counts as dead once no reporting node has heard from it for this long. That exceeds the
/// 60 s for which librdkafka waits for a silent broker before it looks for the new leader.
const DEAD_NODE_TIMEOUT: Duration = Duration::from_secs(75);
/// Bounds one call on the controller's task.
const USES_PER_READ: usize = 1024;
pub(crate) const MAX_QUEUED_REPORT_COUNT: usize = 4096;

fn list_due_renewals(catalog: &Catalog, uses: &[ForkUse]) -> BTreeSet<TopicId> {
    let list_ids = |ForkUse { forks, scope }: &ForkUse| match forks {
        UsedForks::OwnedBy(owner) => list_fork_ids(catalog, owner, scope),
        UsedForks::One(key) => {
            Vec::from_iter(key.find_fork(catalog).map(|fork| fork.descriptor.id))
        }
    };
    let is_due = |(fork_id, fork_use): &(TopicId, &ForkUse)| {
        let fork = catalog.get_fork_by_id(*fork_id);
        catalog.get_covered_ms(*fork_id) == Some(0)
            && fork.is_some_and(|fork| fork_use.scope.contains_fork(&fork.descriptor))
    };
    let uses = uses.iter().flat_map(|item| list_ids(item).into_iter().map(move |id| (id, item)));
    uses.filter(is_due).map(|(fork_id, _)| fork_id).collect()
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
    for uses in std::mem::take(&mut report.uses).chunks(USES_PER_READ) {
        let uses = uses.to_vec();
        let list_ids = move |catalog: &Catalog| Vec::from_iter(list_due_renewals(catalog, &uses));
        let fork_ids = replica.read_confirmed(list_ids).await?;
        if !fork_ids.is_empty() {
            let command = CatalogCommand::RenewForks { fork_ids, lease_ms: None };
            replica.commit(&command).await?;
        }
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
    /// When a reporting node last had each member among its live nodes.
    last_live_times: BTreeMap<NodeId, Instant>,
}

impl ReportTable {
    /// The time of the clock up to which all uses are known. It is 0 while a shard has no known
    /// leader, since that can be a node that is cut off, and its clients can reach no other. It is also
    /// 0 while all replay nodes are down.
    fn find_reported_ms(&mut self, replica: &CatalogReplica) -> u64 {
        let (map, view, now) =
            (replica.cluster.map.load(), replica.cluster.gossip.get_view(), Instant::now());
        self.reports.retain(|_, (_, time)| now - *time < MAX_REPORT_AGE);
        let get_reported_ms = |node_id| {
            let mut reports = self.reports.values();
            let last_live_time = self.last_live_times.entry(node_id).or_insert(now);
            let is_live = match map.replay.nodes.get(&node_id) {
                Some(node) => node.is_available,
                None => {
                    view.live_nodes.contains_key(&node_id)
                        || reports.any(|(report, _)| !report.absent_node_ids.contains(&node_id))
                }
            };
            if is_live {
                *last_live_time = now;
            }
            (now - *last_live_time < DEAD_NODE_TIMEOUT)
                .then(|| self.reports.get(&node_id).map_or(0, |(report, _)| report.clock_ms))
        };
        let storage_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
        let node_ids = storage_ids.chain(map.replay.iter_members().map(|(node_id, _)| node_id));
        let are_agents_served =
            !map.replay.is_in_use() || map.replay.iter_serving_ids().next().is_some();
        let reported_ms = node_ids.filter_map(get_reported_ms).min().filter(|_| are_agents_served);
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
        let (term, has_reports) =
            (get_term(), replica.cluster.map.load().protocol_version >= RELEASE_0_2_VERSION);
        let (mut is_counting, mut reported_ms) = (false, 0);
        if replica.is_leader() {
            reported_ms = table.find_reported_ms(&replica);
            let can_advance = move |catalog: &Catalog| {
                catalog.has_leases()
                    && (!has_reports || catalog.get_clock_ms() < reported_ms + MAX_UNREPORTED_MS)
            };
            is_counting = replica.read_local(can_advance).await;
        } else {
            table = ReportTable::default();
        }
        let elapsed_ms =
            std::mem::replace(&mut last_tick, Instant::now()).elapsed().as_millis() as u64;
        if std::mem::replace(&mut was_counting, is_counting) && is_counting {
            let time_ms = replica.cluster.gossip.get_view().clock.get_time_ms();
            let command = match has_reports {
                true => CatalogCommand::AdvanceClock { elapsed_ms, reported_ms, time_ms },
                false => CatalogCommand::Tick { elapsed_ms, time_ms },
            };
            // Another leader may have counted the time since.
            was_counting = replica.commit(&command).await.is_ok() && get_term() == term;
        }
    }
}
