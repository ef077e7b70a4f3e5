//! Start-time fair queueing among principals, with priority for one that has just become active.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use forklog_env::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A principal that has had no turn for this long has all its credit back.
const IDLE_TIME: Duration = Duration::from_secs(1);

/// The start tag plus 1, or 0 for a turn on credit, and the arrival number.
type Position = (u64, u64);

struct Flow {
    /// The virtual time at which its queued turns end.
    finish_tag: u64,
    credit: u64,
    turn_count: usize,
    last_turn_time: Instant,
}

impl Flow {
    fn is_idle(&self, now: Instant) -> bool {
        self.turn_count == 0 && now - self.last_turn_time >= IDLE_TIME
    }
}

#[derive(Default)]
struct State {
    virtual_time: u64,
    arrival_count: u64,
    flows: HashMap<u64, Flow>,
    /// The length at which idle flows are next removed.
    cleanup_length: usize,
    holder: Option<Position>,
    waiters: BTreeMap<Position, Option<Waker>>,
}

impl State {
    fn get_flow(&mut self, principal: u64, credit: u64) -> &mut Flow {
        let (now, finish_tag) = (Instant::now(), self.virtual_time);
        if self.flows.len() >= self.cleanup_length {
            self.flows.retain(|_, flow| !flow.is_idle(now));
            self.cleanup_length = 2 * self.flows.len() + 64;
        }
        let create_flow = || Flow { finish_tag, credit, turn_count: 0, last_turn_time: now };
        let flow = self.flows.entry(principal).or_insert_with(create_flow);
        if flow.is_idle(now) {
            *flow = create_flow();
        } else if flow.turn_count == 0 {
            let idle_time = now - flow.last_turn_time;
            let refill = (credit as f64 * idle_time.div_duration_f64(IDLE_TIME)) as u64;
            if refill > 0 {
                (flow.credit, flow.last_turn_time) = (credit.min(flow.credit + refill), now);
            }
        }
        flow
    }

    /// Gives the turn to the first waiter.
    fn pass_turn(&mut self) -> Option<Waker> {
        let next = self.waiters.pop_first();
        self.holder = next.as_ref().map(|(position, _)| *position);
        let ((rank, _), waker) = next?;
        self.virtual_time = self.virtual_time.max(rank.saturating_sub(1));
        waker
    }
}

/// One turn at a time. Its holder waits for the resource, so the queue needs no task of its own.
/// Backlogged principals get equal sums of cost, however many turns each has queued.
pub struct FairQueue {
    credit: u64,
    state: Mutex<State>,
}

/// A position in the queue, and then the turn. Dropping it passes the turn on.
pub struct Turn<'a> {
    queue: &'a FairQueue,
    principal: u64,
    position: Position,
    cost: u64,
}

impl FairQueue {
    /// A principal's `credit` goes before all backlog, and refills while it has no turn. So a short
    /// request, or the first response of a replay, does not wait for a round.
    pub fn new(credit: u64) -> Self {
        Self { credit, state: Mutex::default() }
    }

    pub fn has_waiters(&self) -> bool {
        self.state.lock().holder.is_some()
    }

    /// Passes even the holder of the turn, if `principal` has the credit and `try_start` succeeds.
    pub fn try_bypass(&self, principal: u64, cost: u64, try_start: impl FnOnce() -> bool) -> bool {
        let state = &mut *self.state.lock();
        let flow = state.get_flow(principal, self.credit);
        let is_started = flow.credit >= cost && try_start();
        if is_started {
            (flow.credit, flow.last_turn_time) = (flow.credit - cost, Instant::now());
        }
        is_started
    }

    /// Cancel-safe: a turn that is not reached costs nothing.
    pub async fn wait_for_turn(&self, principal: u64, cost: u64) -> Turn<'_> {
        let turn = self.enqueue_turn(principal, cost);
        poll_fn(|context| match self.state.lock().waiters.get_mut(&turn.position) {
            Some(waker) => {
                *waker = Some(context.waker().clone());
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
        .await;
        turn
    }

    fn enqueue_turn(&self, principal: u64, cost: u64) -> Turn<'_> {
        let state = &mut *self.state.lock();
        let virtual_time = state.virtual_time;
        let flow = state.get_flow(principal, self.credit);
        // Others can take turns between two of a principal's requests, and it may catch up with them.
        let start_tag = flow.finish_tag.max(virtual_time.saturating_sub(self.credit));
        let is_on_credit = flow.credit >= cost;
        flow.credit = flow.credit.saturating_sub(cost);
        flow.finish_tag = start_tag + cost;
        flow.turn_count += 1;
        state.arrival_count += 1;
        let position = (if is_on_credit { 0 } else { start_tag + 1 }, state.arrival_count);
        state.waiters.insert(position, None);
        if state.holder.is_none() {
            state.pass_turn();
        }
        Turn { queue: self, principal, position, cost }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        let was_waiting = state.waiters.remove(&self.position).is_some();
        let flow = state.flows.get_mut(&self.principal).expect("a flow with a turn is not idle");
        (flow.turn_count, flow.last_turn_time) = (flow.turn_count - 1, Instant::now());
        if was_waiting {
            flow.finish_tag -= self.cost;
        } else if let Some(waker) = state.pass_turn() {
            drop(state);
            waker.wake();
        }
    }
}
