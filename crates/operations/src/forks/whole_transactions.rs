//! Gives a fork or branch at the end all of each transaction or none. See
//! `docs/internals/committed-reads.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_cluster::{Cluster, RequestError, Result, TransactionObserver};
use forklog_core::catalog::NewFork;
use forklog_core::fork::{Prefix, PrefixTable, TransactionSelection};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_logs::Target;
use tokio::time::{Instant, sleep};

const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// A fork whose cuts are those of each partition alone.
pub(crate) struct PreparedFork {
    pub fork: NewFork,
    /// The own end offset of each log that has had transactions, and that is forked at its end.
    transactional_ends: Vec<(LogId, i64)>,
}

impl PreparedFork {
    pub(super) fn new(fork: NewFork, rows: &[(u32, Prefix)]) -> Self {
        let transactional_ends = rows.iter().flat_map(|&(partition, ref prefix)| {
            let end_offsets = prefix.activity.iter().flat_map(|activity| &activity.end_offsets);
            end_offsets.map(move |&(owner_id, end)| (LogId { owner_id, partition }, end))
        });
        Self { fork, transactional_ends: transactional_ends.collect() }
    }

    pub fn has_transactions(&self) -> bool {
        !self.transactional_ends.is_empty()
    }

    /// Replaces the cuts of the logs that are forked at their ends.
    pub fn apply_selection(mut self, selection: &TransactionSelection) -> Result<NewFork> {
        let mut ends = self.transactional_ends.iter().peekable();
        replace_cuts(&mut self.fork, |partition, prefix| {
            while let Some(&(log_id, end)) = ends.next_if(|(id, _)| id.partition == partition) {
                prefix.cuts.retain(|cut| cut.owner_id != log_id.owner_id);
                prefix.add_cuts(selection.iter_cuts(log_id, end));
            }
        });
        match find_compacted_cut(&self.fork) {
            Some(partition) => Err(RequestError::timed_out(format!(
                "compaction has passed a transaction of partition {partition} meanwhile; retry"
            ))),
            None => Ok(self.fork),
        }
    }
}

/// Calls `update` with each partition that has a row, in order.
pub(crate) fn replace_cuts(fork: &mut NewFork, mut update: impl FnMut(u32, &mut Prefix)) {
    let mut rows = Vec::new();
    fork.prefixes.visit_rows(|partition, prefix| rows.push((partition, prefix.clone())));
    rows.iter_mut().for_each(|(partition, prefix)| update(*partition, prefix));
    fork.prefixes = PrefixTable::new(&rows);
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

/// Observes the logs that append to `parents`, and with `includes_groups` their groups' offsets.
pub(crate) async fn observe_transactions<'a>(
    cluster: &'a Cluster,
    parents: &[&Target],
    includes_groups: bool,
) -> Result<TransactionObserver<'a>> {
    let (mut owner_ids, mut shard_ids) = (BTreeSet::<TopicId>::new(), BTreeSet::<ShardId>::new());
    for parent in parents {
        for partition in 0..parent.get_placement().partition_count {
            let log_ids = parent.get_source(partition).list_growing_logs();
            owner_ids.extend(log_ids.iter().map(|log_id| log_id.owner_id));
            shard_ids.insert(parent.get_shard_id(cluster, partition));
        }
    }
    TransactionObserver::start(cluster, owner_ids, (!includes_groups).then_some(shard_ids)).await
}

/// Repeats `attempt`, which starts with [`observe_transactions`], after a retriable error.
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
    cluster: &Cluster,
    parent: &Target,
    prepare: impl Fn() -> F,
) -> Result<NewFork> {
    let prepared = prepare().await?;
    if !prepared.has_transactions() || parent.get_placement().partition_count == 1 {
        return Ok(prepared.fork);
    }
    let attempt = || async {
        let observer = observe_transactions(cluster, &[parent], false).await?;
        let prepared = prepare().await?;
        prepared.apply_selection(&observer.finish().await?)
    };
    Box::pin(retry_observation(attempt)).await
}
