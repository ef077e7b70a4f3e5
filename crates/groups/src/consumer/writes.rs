//! The replication of a scope's changed members.
//!
//! At most one write is in flight, and it holds every change so far. So the store always has a
//! state that the scope once had, in which no partition has two owners, whichever writes fail.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{HeldReply, KafkaResult};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Batch {
    member_ids: BTreeSet<String>,
    waiters: Vec<oneshot::Sender<KafkaResult<()>>>,
}

#[derive(Default)]
pub(super) struct WriteQueue {
    pending: Batch,
    in_flight: Option<Batch>,
    retry_time: Option<Instant>,
}

impl WriteQueue {
    pub fn mark_changed(&mut self, member_id: &str) {
        self.pending.member_ids.insert(member_id.to_owned());
    }

    /// `None` if the member's current record is already stored.
    pub fn wait_for_member(&mut self, member_id: &str) -> Option<HeldReply<()>> {
        let mut batches = [&mut self.pending].into_iter().chain(&mut self.in_flight);
        let batch = batches.find(|batch| batch.member_ids.contains(member_id))?;
        let (sender, receiver) = oneshot::channel();
        batch.waiters.retain(|waiter| !waiter.is_closed());
        batch.waiters.push(sender);
        Some(receiver)
    }

    pub fn is_idle(&self) -> bool {
        self.pending.member_ids.is_empty() && self.in_flight.is_none()
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retry_time
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.retry_time.take_if(|time| *time <= now);
    }

    /// Returns the members to write, if a write may start.
    pub fn peek_write(&self) -> Option<&BTreeSet<String>> {
        let is_blocked = self.in_flight.is_some() || self.retry_time.is_some();
        Some(&self.pending.member_ids).filter(|member_ids| !is_blocked && !member_ids.is_empty())
    }

    /// Like [`Self::peek_write`], and starts the write.
    pub fn start_write(&mut self) -> Option<&BTreeSet<String>> {
        self.peek_write()?;
        Some(&self.in_flight.insert(std::mem::take(&mut self.pending)).member_ids)
    }

    pub fn finish_write(&mut self, result: KafkaResult<()>, now: Instant) {
        let Some(mut batch) = self.in_flight.take() else { return };
        if result.is_err() {
            self.pending.member_ids.append(&mut batch.member_ids);
            self.retry_time = Some(now + RETRY_DELAY);
        }
        for waiter in batch.waiters {
            // The connection may have closed.
            let _ = waiter.send(result);
        }
    }
}
