//! Gives a fork or branch at the end all of each transaction or none. See
//! `docs/internals/committed-reads.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_access::{LogAccess, Principal};
use forklog_admission::{MemoryPermit, MemoryUse};
use forklog_cluster::{Cluster, ObservedLogs, RequestError, Result, TransactionObserver};
use forklog_core::LogId;
use forklog_core::catalog::NewFork;
use forklog_core::fork::{Prefix, TransactionSelection};
use forklog_logs::Target;
use tokio::time::{Instant, sleep};

use super::creation::build_prefix_table;
use super::linked_transactions::{LinkedEnd, LinkedPoints, prepare_linked_forks};

/// An open transaction's write to one log, on its leader, in a response, and on this node.
const OBSERVED_BYTES_PER_CUT: usize = 512;
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// A fork whose cuts are those of each partition alone.
pub(crate) struct PreparedFork {
    pub fork: NewFork,
    /// The own end offset of each log that has had transactions, and that is forked at its end.
    transactional_ends: Vec<(LogId, i64)>,
    /// The partitions that it inherits.
    partitions: Vec<u32>,
    cut_count: usize,
    /// The partitions of linked topics that it inherits up to their ends.
    pub(super) linked_ends: Vec<LinkedEnd>,
}

impl PreparedFork {
    pub(super) fn new(fork: NewFork, rows: &[(u32, Prefix)], linked_ends: Vec<LinkedEnd>) -> Self {
        let transactional_ends = rows.iter().flat_map(|&(partition, ref prefix)| {
            let end_offsets = prefix.activity.iter().flat_map(|activity| &activity.end_offsets);
            end_offsets.map(move |&(owner_id, end)| (LogId { owner_id, partition }, end))
        });
        Self {
            fork,
            transactional_ends: transactional_ends.collect(),
            partitions: rows.iter().map(|(partition, _)| *partition).collect(),
            cut_count: rows.iter().map(|(_, prefix)| prefix.cuts.len()).sum(),
            linked_ends,
        }
    }

    pub fn has_transactions(&self) -> bool {
        !self.transactional_ends.is_empty()
    }

    /// Replaces the cuts of the logs that are forked at their ends.
    pub fn apply_selection(
        mut self,
        cluster: &Cluster,
        selection: &TransactionSelection,
    ) -> Result<NewFork> {
        let mut ends = self.transactional_ends.iter().peekable();
        replace_cuts(cluster, &mut self.fork, |partition, prefix| {
            while let Some(&(log_id, end)) = ends.next_if(|(id, _)| id.partition == partition) {
                prefix.cuts.retain(|cut| cut.owner_id != log_id.owner_id);
                prefix.add_cuts(selection.iter_cuts(log_id, end));
            }
        })?;
        match find_compacted_cut(&self.fork) {
            Some(partition) => Err(RequestError::timed_out(format!(
                "compaction has passed a transaction of partition {partition} meanwhile; retry"
            ))),
            None => Ok(self.fork),
        }
    }
}

/// Calls `update` with each partition that has a row, in order.
pub(crate) fn replace_cuts(
    cluster: &Cluster,
    fork: &mut NewFork,
    mut update: impl FnMut(u32, &mut Prefix),
) -> Result<()> {
    let mut rows = Vec::new();
    fork.prefixes.visit_rows(|partition, prefix| rows.push((partition, prefix.clone())));
    rows.iter_mut().for_each(|(partition, prefix)| update(*partition, prefix));
    fork.prefixes = build_prefix_table(cluster, &rows)?;
    Ok(())
}

/// Returns a partition whose base has records of a transaction that the fork cuts off.
pub(crate) fn find_compacted_cut(fork: &NewFork) -> Option<u32> {
    let mut found = None;
    fork.prefixes.visit_rows(|partition, prefix| {
        let cuts = prefix.cuts.iter().filter(|cut| cut.owner_id == fork.parent_id);
        let first_offset = cuts.map(|cut| cut.first_offset).min();
        if first_offset.is_some_and(|offset| offset < prefix.base.horizon) {
            found = Some(partition);
        }
    });
    found
}

/// The logs that append to the inherited partitions of some forks.
pub(crate) struct Observation<'a> {
    access: &'a LogAccess,
    principal: &'a Principal,
    parents: Vec<(&'a Target, Vec<u32>)>,
    byte_count: usize,
}

impl<'a> Observation<'a> {
    /// `forks` has an earlier preparation for each of `parents`.
    pub fn new(
        (access, principal): (&'a LogAccess, &'a Principal),
        parents: &[&'a Target],
        forks: &[PreparedFork],
    ) -> Self {
        let partitions = forks.iter().map(|fork| fork.partitions.clone());
        let byte_count = forks.iter().map(|fork| fork.cut_count * OBSERVED_BYTES_PER_CUT).sum();
        let parents = parents.iter().copied().zip(partitions).collect();
        Self { access, principal, parents, byte_count }
    }

    /// Hold the result for one round. The query of the fork points takes the same budget.
    async fn reserve_memory(&self) -> Option<MemoryPermit> {
        let Self { access, principal, byte_count, .. } = *self;
        access.reserve_memory_if_large(principal, MemoryUse::PartitionQuery, byte_count).await
    }

    /// Returns the results of `read_groups` and then of `read_ends`, and how they differ from whole
    /// transactions. Only with `includes_groups` does that cover the groups' offsets.
    pub async fn select_transactions<Groups, Ends>(
        &self,
        includes_groups: bool,
        read_groups: impl Future<Output = Result<Groups>>,
        read_ends: impl Future<Output = Result<Ends>>,
    ) -> Result<(Groups, Ends, TransactionSelection)> {
        let (cluster, mut logs) = (&*self.access.cluster, ObservedLogs::default());
        let (map, mut shard_ids) = (cluster.map.load_full(), BTreeSet::new());
        for (parent, partitions) in &self.parents {
            for &partition in partitions {
                let log_ids = parent.get_source(partition).list_growing_logs();
                logs.owner_ids.extend(log_ids.iter().map(|log_id| log_id.owner_id));
                shard_ids.insert(map.shard_table.get_shard_id(&parent.get_placement(), partition));
            }
        }
        logs.shard_ids = (!includes_groups).then_some(shard_ids);
        if let [(parent, partitions)] = &self.parents[..]
            && partitions.len() < parent.get_placement().partition_count as usize
        {
            logs.partitions = Some(partitions.iter().copied().collect());
        }
        let observer = TransactionObserver::start(cluster, &map, logs).await?;
        let groups = read_groups.await?;
        let permit = self.reserve_memory().await;
        let decided = observer.find_decided_transactions().await?;
        drop(permit);
        let ends = read_ends.await?;
        let _permit = self.reserve_memory().await;
        Ok((groups, ends, observer.finish(&decided).await?))
    }
}

/// Repeats `attempt`, which calls [`Observation::select_transactions`], after a retriable error.
pub(crate) async fn retry_observation<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match attempt().await {
            Err(error)
                if error.is_retriable() && !error.is_not_found() && Instant::now() < deadline =>
            {
                sleep(RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

/// Returns the fork that `prepare` gives for `parent`. If it has transactions, that runs again.
pub(super) async fn prepare_whole_fork<F: Future<Output = Result<PreparedFork>>>(
    access: &LogAccess,
    principal: &Principal,
    parent: &Target,
    prepare: impl Fn(LinkedPoints) -> F,
) -> Result<NewFork> {
    let prepare = || async {
        let prepare_list = |points| async { Ok(vec![prepare(points).await?]) };
        Ok(prepare_linked_forks(&access.cluster, prepare_list).await?.remove(0))
    };
    let prepared: PreparedFork = prepare().await?;
    if !prepared.has_transactions() || prepared.partitions.len() == 1 {
        return Ok(prepared.fork);
    }
    let observation = Observation::new((access, principal), &[parent], &[prepared]);
    let attempt = || async {
        let ((), prepared, selection) =
            observation.select_transactions(false, async { Ok(()) }, prepare()).await?;
        prepared.apply_selection(&access.cluster, &selection)
    };
    Box::pin(retry_observation(attempt)).await
}
