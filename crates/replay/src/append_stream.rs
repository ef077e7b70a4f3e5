//! The sending end of the appends to one storage node.
//!
//! The appends that are queued together leave in one write, as one message for each client connection.
//! So a throttled client delays no other's response. Nothing is ever sent twice: after a failure the
//! client retries, and its shard recognizes the retry.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_admission::{ByteBudget, BytePermit};
use forklog_cluster::protocol::{AppendSender, ForwardAppends, ForwardedAppend, ForwardedResult};
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::{NodeId, ShardId};
use forklog_env::Pool;
use forklog_logs::{AppendResults, MAX_FORK_ENTRY_SIZE, PendingAppend, ShardAppend};
use forklog_replication::Channel;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::metrics::ForwardingMetrics;

/// The fork appends in flight. They cross the leader's link before it admits them, and production's
/// packets queue behind them there. See `journal/measurements/replay-measurements.md`.
const WINDOW_BYTES: usize = 256 << 10;
const MAX_APPENDS_PER_WRITE: usize = 4096;

/// Takes the results of `batch_count` consecutive batches of an entry.
struct Waiter {
    batch_count: usize,
    reply: oneshot::Sender<Result<AppendResults>>,
    _permit: Option<BytePermit>,
}

type QueuedAppend = (AppendSender, ForwardedAppend, Waiter);

#[derive(Default)]
struct Message {
    entries: Vec<ForwardedAppend>,
    /// For each entry.
    waiters: Vec<Vec<Waiter>>,
    last_entry_indexes: BTreeMap<ShardId, usize>,
}

impl Message {
    /// Merges `append` into the last entry of its shard, if that has room.
    fn add_append(&mut self, append: ForwardedAppend, waiter: Waiter) {
        if let Some(&index) = self.last_entry_indexes.get(&append.shard_id)
            && let entry = &mut self.entries[index]
            && entry.term == append.term
            && entry.condition.or(append.condition).is_none()
            && entry.byte_count + append.byte_count <= MAX_FORK_ENTRY_SIZE
        {
            entry.items.extend(append.items);
            entry.batches.extend(append.batches);
            entry.evidence.extend(append.evidence);
            entry.byte_count += append.byte_count;
            return self.waiters[index].push(waiter);
        }
        self.last_entry_indexes.insert(append.shard_id, self.entries.len());
        self.entries.push(append);
        self.waiters.push(vec![waiter]);
    }
}

fn send_results(waiters: Vec<Waiter>, results: Result<Vec<ForwardedResult>>) {
    let mut results = results.map(Vec::into_iter);
    for Waiter { batch_count, reply, .. } in waiters {
        let _ = reply.send(match &mut results {
            Ok(results) => Ok(results.take(batch_count).map(Into::into).collect()),
            Err(error) => Err(error.clone()),
        });
    }
}

async fn send_messages(
    cluster: &Cluster,
    leader: NodeId,
    metrics: ForwardingMetrics,
    mut queue: mpsc::UnboundedReceiver<QueuedAppend>,
) {
    let (stream_id, mut sequence) = (cluster.environment.generate_random_u64(), 0);
    let (mut queued, mut calls) = (Vec::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            biased;
            Some(()) = calls.next() => continue,
            1.. = queue.recv_many(&mut queued, MAX_APPENDS_PER_WRITE) => {}
            else => return,
        }
        let mut messages = BTreeMap::<AppendSender, Message>::new();
        for (sender, append, waiter) in queued.drain(..) {
            metrics.batches.inc_by(waiter.batch_count as u64);
            messages.entry(sender).or_default().add_append(append, waiter);
        }
        for (sender, Message { entries: appends, waiters, .. }) in messages {
            metrics.entries.inc_by(appends.len() as u64);
            metrics.messages.inc();
            sequence += 1;
            let message = ForwardAppends { stream_id, sequence, sender, appends };
            calls.push(async move {
                match cluster.peers.call(leader, Channel::AppendRpc, message).await {
                    Ok(results) => {
                        let entries = waiters.into_iter().zip(results);
                        entries.for_each(|(waiters, results)| send_results(waiters, results));
                    }
                    Err(error) => send_results(waiters.into_iter().flatten().collect(), Err(error)),
                }
            });
        }
    }
}

pub(crate) struct AppendStream {
    /// Bounded by `window`, and by the memory budget of production's requests.
    queue: mpsc::UnboundedSender<QueuedAppend>,
    pub window: ByteBudget,
}

impl AppendStream {
    pub fn open(cluster: Arc<Cluster>, leader: NodeId, metrics: ForwardingMetrics) -> Self {
        let ((queue, receiver), environment) =
            (mpsc::unbounded_channel(), cluster.environment.clone());
        environment.spawn(Pool::Fork, async move {
            send_messages(&cluster, leader, metrics, receiver).await
        });
        Self { queue, window: ByteBudget::new(WINDOW_BYTES) }
    }

    /// The leader admits `append` by `deadline` or refuses it. `permit` is held until its answer.
    pub fn queue_append(
        &self,
        (class, principal_key): (TrafficClass, u64),
        shard_id: ShardId,
        append: ShardAppend,
        deadline: Instant,
        permit: Option<BytePermit>,
    ) -> PendingAppend {
        let (reply, results) = oneshot::channel();
        let waiter = Waiter { batch_count: append.items.len(), reply, _permit: permit };
        let term = append.term.expect("the append is bound to its leader's term");
        let connection_id = append.connection_id;
        let append = append.into_forwarded(shard_id, term, deadline - Instant::now());
        let _ =
            self.queue.send((AppendSender { connection_id, class, principal_key }, append, waiter));
        PendingAppend::Delegated(results)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use forklog_core::shard::Appended;

    use super::*;

    #[test]
    fn merges_only_into_the_last_entry_of_a_shard_and_divides_its_results() {
        let (mut message, mut receivers) = (Message::default(), Vec::new());
        let appends = [
            (0, 1, 10),
            (1, 1, 10),
            (0, 1, 10),
            (0, 1, MAX_FORK_ENTRY_SIZE),
            (0, 1, 10),
            (0, 2, 10),
        ];
        for (shard_id, term, byte_count) in appends {
            let (items, batches, evidence, condition) = Default::default();
            let admission_timeout = Duration::ZERO;
            let append = ForwardedAppend {
                shard_id,
                term,
                admission_timeout,
                items,
                batches,
                evidence,
                byte_count,
                condition,
            };
            let (reply, receiver) = oneshot::channel();
            message.add_append(append, Waiter { batch_count: 1, reply, _permit: None });
            receivers.push(receiver);
        }
        // An offset's tens are its entry's index, and its ones its index in the entry.
        for (entry_index, waiters) in (0..).zip(message.waiters) {
            let offsets = (10 * entry_index..).take(waiters.len());
            let results = offsets
                .map(|base_offset| Ok(Appended { base_offset, ..Appended::default() }).into());
            send_results(waiters, Ok(results.collect()));
        }
        let results = receivers.iter_mut().map(|receiver| receiver.try_recv().unwrap().unwrap());
        let offsets = Vec::from_iter(results.map(|results| results[0].unwrap().base_offset));
        assert_eq!(offsets, [0, 10, 1, 20, 30, 40]);
    }
}
