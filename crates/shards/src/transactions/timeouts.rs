//! Ends transactions without their producers. A coordinator aborts one at its timeout, and completes
//! one that is decided. A participant asks about one that stays open, since its `Begin` can have
//! arrived after its `End`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_cluster::protocol::{CoordinateTransaction, GetTransactionStatuses};
use forklog_core::shard::{
    CoordinatorCommand, LatestTransaction, Outcome, Participant, Transaction, TransactionCommand,
    TransactionId, TransactionStatus,
};
use forklog_core::{Feature, ShardId};
use forklog_env::Pool;
use forklog_replication::Priority;
use tokio::time::{Instant, sleep};

use super::coordinator::{complete_transaction, coordinate_transaction, get_class};
use super::delivery::deliver_command;
use crate::machine::ShardMachine;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// A participant asks about an open transaction after this time, and then at this interval.
const INQUIRY_INTERVAL: Duration = Duration::from_secs(5);

/// A transaction that every pass since `start_time` has found in one role.
struct Observation {
    start_time: Instant,
    /// A task that works on the transaction holds a clone.
    task_token: Arc<()>,
}

/// What a shard's leader has found in the last pass.
#[derive(Default)]
struct Observations(BTreeMap<(ShardId, TransactionId), Observation>);

impl Observations {
    /// Moves the transaction's observation here from `previous`, or starts one.
    fn record(&mut self, previous: &mut Self, key: (ShardId, TransactionId)) -> &mut Observation {
        let create = || Observation { start_time: Instant::now(), task_token: Arc::default() };
        self.0.entry(key).or_insert_with(|| previous.0.remove(&key).unwrap_or_else(create))
    }
}

impl Observation {
    /// Returns `None` while an earlier task runs.
    fn acquire_token(&self) -> Option<Arc<()>> {
        (Arc::strong_count(&self.task_token) == 1).then(|| self.task_token.clone())
    }
}

/// The cluster's time covers changes of leader, and the monotonic `age` a clock that was set back.
fn has_timed_out(service: &ShardService, transaction: &Transaction, age: Duration) -> bool {
    let deadline_ms = transaction.start_time_ms + i64::from(transaction.timeout_ms);
    age >= Duration::from_millis(transaction.timeout_ms.into())
        || service.cluster.gossip.get_view().clock.get_expiry_time_ms() >= Some(deadline_ms)
}

async fn finish_transaction(
    service: &ShardService,
    shard_id: ShardId,
    latest: LatestTransaction,
) -> Result<()> {
    if latest.outcome.is_some() {
        return complete_transaction(service, shard_id, &latest).await;
    }
    let Transaction { key, id, timeout_ms, .. } = (*latest.transaction).clone();
    tracing::info!(key.namespace, key.transactional_id, timeout_ms, "a transaction has timed out");
    let command = CoordinatorCommand::Expire { id };
    coordinate_transaction(service, CoordinateTransaction { shard_id, key, command, sender: None })
        .await
        .map(drop)
}

async fn ask_coordinator(
    service: &ShardService,
    transaction: &Transaction,
    participants: Vec<Participant>,
) -> Result<()> {
    let (cluster, id) = (&service.cluster, transaction.id);
    let class = get_class(&transaction.key, &participants);
    let Some(shard_id) = cluster.map.load().find_coordinator_shard(transaction.key.compute_hash())
    else {
        return Ok(());
    };
    let request = GetTransactionStatuses {
        shard_id,
        class,
        transactions: vec![(transaction.key.clone(), id)],
    };
    let outcome = match cluster.call_shard_leader(class, shard_id, request).await?[0] {
        TransactionStatus::Open => return Ok(()),
        TransactionStatus::Decided(outcome) => outcome,
        TransactionStatus::Ended => Outcome::Aborted,
    };
    let create_command = |participants| TransactionCommand::End { id, outcome, participants };
    deliver_command(cluster, class, participants, create_command).await
}

fn spawn_task(
    service: &ShardService,
    token: Arc<()>,
    task: impl Future<Output = Result<()>> + Send + 'static,
) {
    service.cluster.environment.spawn(Pool::Background, async move {
        if let Err(error) = task.await {
            tracing::debug!(error.message, "cannot end a transaction yet");
        }
        drop(token);
    });
}

fn list_unfinished(
    ShardMachine { shard, .. }: &mut ShardMachine,
) -> (Vec<LatestTransaction>, BTreeSet<TransactionId>) {
    let states = shard.iter_coordinator_states();
    let states = states.filter(|(key, _)| shard.check_key_hash(key.compute_hash()).is_ok());
    let coordinated = states.filter_map(|(_, state)| state.get_unfinished_transaction().cloned());
    (coordinated.collect(), shard.iter_open_transaction_ids().collect())
}

pub(crate) async fn finish_overdue_transactions(service: Arc<ShardService>) {
    let [mut coordinated, mut open] = <[Observations; 2]>::default();
    loop {
        sleep(PASS_INTERVAL).await;
        if !service.cluster.supports(Feature::Transactions) {
            continue;
        }
        let [mut previous_coordinated, mut previous_open] =
            [&mut coordinated, &mut open].map(std::mem::take);
        let start_listing = |id| (id, service.access_shard(Priority::Low, id, list_unfinished));
        let mut start_times_ms = Vec::new();
        for (shard_id, listing) in
            Vec::from_iter(service.list_led_shards().into_iter().map(start_listing))
        {
            let (unfinished, mut open_ids) = listing.await.unwrap_or_default();
            for latest in unfinished {
                start_times_ms.push(latest.transaction.start_time_ms);
                let observation = coordinated
                    .record(&mut previous_coordinated, (shard_id, latest.transaction.id));
                let age = observation.start_time.elapsed();
                if (latest.is_ending() || has_timed_out(&service, &latest.transaction, age))
                    && let Some(token) = observation.acquire_token()
                {
                    let owned = service.clone();
                    spawn_task(&service, token, async move {
                        finish_transaction(&owned, shard_id, latest).await
                    });
                }
            }
            open_ids.retain(|&id| {
                open.record(&mut previous_open, (shard_id, id)).start_time.elapsed()
                    >= INQUIRY_INTERVAL
            });
            if !open_ids.is_empty() {
                start_inquiries(&service, (shard_id, open_ids), &mut open).await;
            }
        }
        let now_ms = service.cluster.gossip.get_view().clock.get_append_time_ms();
        service.transaction_metrics.record_open(&start_times_ms, now_ms);
    }
}

async fn start_inquiries(
    service: &Arc<ShardService>,
    (shard_id, ids): (ShardId, BTreeSet<TransactionId>),
    observations: &mut Observations,
) {
    let list =
        move |machine: &mut ShardMachine| machine.shard.list_participations(|id| ids.contains(&id));
    let participations = service.access_shard(Priority::Low, shard_id, list).await;
    for (id, (transaction, participants)) in participations.unwrap_or_default() {
        let observation =
            observations.0.get_mut(&(shard_id, id)).expect("the pass has recorded it");
        if let Some(token) = observation.acquire_token() {
            observation.start_time = Instant::now();
            let owned = service.clone();
            spawn_task(service, token, async move {
                ask_coordinator(&owned, &transaction, participants).await
            });
        }
    }
}
