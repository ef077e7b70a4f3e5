//! The storage node's end of the replay nodes' append streams.
//!
//! Peer calls run concurrently, and a stream outlives its connections and can change to a relay. So
//! the order comes from each message's sequence number: a message that a later one has passed is refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_cluster::protocol::{AppendSender, ForwardAppends, ForwardedAppend, ForwardedResult};
use forklog_cluster::{RequestError, Result};
use forklog_logs::{LogAppender, ShardAppend};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use tokio::task::unconstrained;
use tokio::time::Instant;

const MIN_SWEEP_LENGTH: usize = 1024;

#[derive(Default)]
struct Streams {
    /// By stream ID. A replay node opens one stream each time that it starts.
    last_sequences: BTreeMap<u64, u64>,
    /// A message holds its sender's lock, which is fair, while its appends are admitted. The value is
    /// the sequence of the last holder.
    sender_locks: BTreeMap<(u64, AppendSender), Arc<AsyncMutex<u64>>>,
    /// The length of `sender_locks` at which the unused ones are removed.
    sweep_length: usize,
}

#[derive(Default)]
pub struct AppendReceiver(Mutex<Streams>);

fn advance_sequence(last_sequence: &mut u64, sequence: u64) -> Result<()> {
    if sequence <= *last_sequence {
        return Err(RequestError::not_leader("a later append has passed this one; retry"));
    }
    *last_sequence = sequence;
    Ok(())
}

impl AppendReceiver {
    fn register_message(&self, message: &ForwardAppends) -> Result<Arc<AsyncMutex<u64>>> {
        let Streams { last_sequences, sender_locks, sweep_length } = &mut *self.0.lock();
        advance_sequence(last_sequences.entry(message.stream_id).or_default(), message.sequence)?;
        if sender_locks.len() >= *sweep_length {
            sender_locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            *sweep_length = MIN_SWEEP_LENGTH.max(2 * sender_locks.len());
        }
        Ok(sender_locks.entry((message.stream_id, message.sender)).or_default().clone())
    }

    async fn lock_sender(&self, message: &ForwardAppends) -> Result<OwnedMutexGuard<u64>> {
        // A forced yield would let the next message enter the lock's queue first.
        let mut last_sequence = unconstrained(self.register_message(message)?.lock_owned()).await;
        advance_sequence(&mut last_sequence, message.sequence)?;
        Ok(last_sequence)
    }

    /// Call it in the order of arrival, before any wait.
    pub async fn append_message(
        &self,
        appender: &Arc<dyn LogAppender>,
        message: ForwardAppends,
    ) -> Result<Vec<Result<Vec<ForwardedResult>>>> {
        let (arrival_time, mut proposals) = (Instant::now(), Vec::new());
        let AppendSender { connection_id, class, principal_key } = message.sender;
        let guard = self.lock_sender(&message).await?;
        for entry in message.appends {
            let ForwardedAppend { shard_id, term, byte_count, condition, .. } = entry;
            let append = ShardAppend {
                items: entry.items.into(),
                batches: entry.batches.into(),
                evidence: entry.evidence.into(),
                byte_count,
                condition,
                connection_id,
                term: Some(term),
            };
            let deadline = arrival_time + entry.admission_timeout;
            proposals.push(
                appender.start_append(class, principal_key, shard_id, append, deadline).await,
            );
        }
        drop(guard);
        let mut results = Vec::with_capacity(proposals.len());
        for proposal in proposals {
            let appended = async { proposal?.wait_for_results().await }.await;
            results.push(appended.map(|results| results.into_iter().map(Into::into).collect()));
        }
        Ok(results)
    }
}
