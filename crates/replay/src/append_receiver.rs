//! The storage node's end of the replay nodes' append streams.
//!
//! Peer calls run concurrently, and a stream outlives its connections and can change to a relay. So
//! the order comes from each message's sequence number: a message that a later one has passed is refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_cluster::protocol::{
    AppendSender, ForwardAppends, ForwardedAppend, ForwardedResult, UNORDERED_STREAM_ID,
};
use forklog_cluster::{Cluster, RequestError, Result};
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
        cluster: &Cluster,
        appender: &Arc<dyn LogAppender>,
        message: ForwardAppends,
    ) -> Result<Vec<Result<Vec<ForwardedResult>>>> {
        let (arrival_time, mut proposals) = (Instant::now(), Vec::new());
        let AppendSender { connection_id, class, principal_key } = message.sender;
        let guard = match message.stream_id {
            UNORDERED_STREAM_ID => None,
            _ => Some(self.lock_sender(&message).await?),
        };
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
            let appended = async { proposal?.wait_for_results(cluster).await }.await;
            results.push(appended.map(|results| results.into_iter().map(Into::into).collect()));
        }
        Ok(results)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use forklog_cluster::TrafficClass;
    use futures::FutureExt;

    use super::*;

    fn create_message(stream_id: u64, sequence: u64, connection_id: u64) -> ForwardAppends {
        let sender = AppendSender { connection_id, class: TrafficClass::Fork, principal_key: 1 };
        ForwardAppends { stream_id, sequence, sender, appends: Vec::new() }
    }

    #[test]
    fn refuses_a_repeated_or_passed_message_but_accepts_a_gap() {
        let receiver = AppendReceiver::default();
        let is_accepted = |stream_id, sequence, connection_id| {
            let message = create_message(stream_id, sequence, connection_id);
            receiver.lock_sender(&message).now_or_never().unwrap().is_ok()
        };
        assert!(is_accepted(1, 1, 0) && is_accepted(1, 3, 0));
        // Another stream's senders cause a sweep.
        assert!((1..3 * MIN_SWEEP_LENGTH as u64).all(|index| is_accepted(2, index, index)));
        assert!(receiver.0.lock().sender_locks.len() <= MIN_SWEEP_LENGTH);
        assert!(!is_accepted(1, 2, 0) && !is_accepted(1, 3, 0));
    }

    #[test]
    fn message_waits_only_for_the_earlier_ones_of_its_sender() {
        let receiver = AppendReceiver::default();
        let messages =
            [(1, 7), (2, 7), (3, 7), (4, 8)].map(|(sequence, id)| create_message(1, sequence, id));
        let first = receiver.lock_sender(&messages[0]).now_or_never();
        let mut second = pin!(receiver.lock_sender(&messages[1]));
        let mut third = pin!(receiver.lock_sender(&messages[2]));
        assert!((&mut second).now_or_never().is_none() && (&mut third).now_or_never().is_none());
        assert!(receiver.lock_sender(&messages[3]).now_or_never().unwrap().is_ok());
        drop(first);
        assert!((&mut third).now_or_never().is_none());
        assert!(second.now_or_never().unwrap().is_ok());
        assert!(third.now_or_never().unwrap().is_ok());
    }
}
