//! Bounds the bulk fetches that a node serves at once, and gives them to the oldest replays. Equal
//! shares of a growing backlog would finish nothing. See `journal/decisions/overload.md`.
//!
//! A turn lasts from the read of one response until the socket has taken it. So turns take longer, and
//! the backlog forms here, whether a pacer, the disk, the cores or the link limit the node.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_env::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// As many turns run at once as end in this time. By Little's law, the limit grows until turns take
/// this long, which they do once the node is saturated.
const TARGET_TURN_DURATION: Duration = Duration::from_millis(50);
const MIN_TURN_LIMIT: usize = 4;
/// The time constant of the rate at which turns end.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// For each MiB of its response. A longer turn, such as one whose client is unreachable, stops counting.
const TURN_TIMEOUT: Duration = Duration::from_millis(250);
/// After turns of this total duration, a principal or a replay moves to the end of its queue.
const QUANTUM: Duration = Duration::from_secs(10);

/// The position in a round robin. It changes only under the queue's lock.
#[derive(Default)]
struct Rank {
    sequence_number: AtomicU64,
    service_time_us: AtomicU64,
    running_turn_count: AtomicU64,
}

/// A client's run of bulk fetches. It keeps its position between them. Dropping it takes no lock.
#[derive(Clone)]
pub struct Replay {
    principal_key: u64,
    /// Of its principal among all, and its own among the principal's replays.
    ranks: [Arc<Rank>; 2],
    /// An estimate of the turns that it needs after the next one.
    pub remaining_turn_count: usize,
}

/// The sequence numbers of the principal, of the replay and of the turn.
type TurnKey = [u64; 3];

struct Waiter {
    replay: Replay,
    turn_timeout: Duration,
    /// Dropped when the turn starts.
    _start_signal: oneshot::Sender<()>,
}

struct RunningTurn {
    replay: Replay,
    start_time: Instant,
    deadline: Instant,
}

struct State {
    sequence_number: u64,
    principals: HashMap<u64, Weak<Rank>>,
    /// The length at which principals without a replay are next removed.
    cleanup_length: usize,
    waiters: BTreeMap<TurnKey, Waiter>,
    running_turns: BTreeMap<TurnKey, RunningTurn>,
    /// Turns a second, as of `rate_time`.
    turn_rate: f64,
    rate_time: Instant,
}

impl State {
    fn allocate_sequence_number(&mut self) -> u64 {
        self.sequence_number += 1;
        self.sequence_number
    }

    fn create_rank(&mut self) -> Arc<Rank> {
        let sequence_number = self.allocate_sequence_number().into();
        Arc::new(Rank { sequence_number, ..Rank::default() })
    }

    fn update_turn_limit(&mut self, now: Instant) -> usize {
        let elapsed = now - std::mem::replace(&mut self.rate_time, now);
        self.turn_rate *= (-elapsed.div_duration_f64(RATE_TIME_CONSTANT)).exp();
        MIN_TURN_LIMIT.max((self.turn_rate * TARGET_TURN_DURATION.as_secs_f64()).ceil() as usize)
    }

    fn end_turn(&mut self, key: &TurnKey, now: Instant) {
        let Some(turn) = self.running_turns.remove(key) else { return };
        if now < turn.deadline {
            self.turn_rate += RATE_TIME_CONSTANT.as_secs_f64().recip();
        }
        let duration_us = (now - turn.start_time).as_micros() as u64;
        for rank in &turn.replay.ranks {
            rank.running_turn_count.fetch_sub(1, Relaxed);
            let service_time_us =
                rank.service_time_us.fetch_add(duration_us, Relaxed) + duration_us;
            if Duration::from_micros(service_time_us) >= QUANTUM {
                rank.service_time_us.store(0, Relaxed);
                rank.sequence_number.store(self.allocate_sequence_number(), Relaxed);
            }
        }
    }

    /// The first waiter among those whose principal has the fewest running turns.
    fn find_next_waiter(&self) -> Option<TurnKey> {
        let mut best = None;
        for (key, waiter) in &self.waiters {
            let count = waiter.replay.ranks[0].running_turn_count.load(Relaxed);
            if count == 0 {
                return Some(*key);
            } else if best.is_none_or(|(best_count, _)| count < best_count) {
                best = Some((count, *key));
            }
        }
        best.map(|(_, key)| key)
    }

    fn start_turns(&mut self, now: Instant) {
        let limit = self.update_turn_limit(now);
        while let Some((&key, _)) = self.running_turns.iter().find(|(_, turn)| turn.deadline <= now)
        {
            self.end_turn(&key, now);
        }
        while self.running_turns.len() < limit
            && let Some(key) = self.find_next_waiter()
            && let Some(Waiter { replay, turn_timeout, .. }) = self.waiters.remove(&key)
        {
            for rank in &replay.ranks {
                rank.running_turn_count.fetch_add(1, Relaxed);
            }
            let turn = RunningTurn { replay, start_time: now, deadline: now + turn_timeout };
            self.running_turns.insert(key, turn);
        }
    }
}

/// What a [`ReplayQueue`] holds at one time.
pub struct QueueSample {
    pub turn_limit: usize,
    /// The time in which the waiting replays would finish at the recent rate of turns.
    pub drain_time: Duration,
    /// The number of waiting replays by principal key.
    pub waiter_counts: BTreeMap<u64, usize>,
}

/// Threads of idle priority hold its lock, so use it on the fork pool.
#[derive(Clone)]
pub struct ReplayQueue(Arc<Mutex<State>>);

/// A position in the queue, and then the turn, until it is dropped.
pub struct ReplayTurn {
    queue: ReplayQueue,
    key: TurnKey,
}

impl Default for ReplayQueue {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            sequence_number: 0,
            principals: HashMap::default(),
            cleanup_length: 0,
            waiters: BTreeMap::new(),
            running_turns: BTreeMap::new(),
            turn_rate: 0.0,
            rate_time: Instant::now(),
        })))
    }
}

impl ReplayQueue {
    /// Returns a replay that is younger than all others.
    pub fn start_replay(&self, principal_key: u64) -> Replay {
        let state = &mut *self.0.lock();
        if state.principals.len() >= state.cleanup_length {
            state.principals.retain(|_, rank| rank.strong_count() > 0);
            state.cleanup_length = 2 * state.principals.len() + 64;
        }
        let known_rank = state.principals.get(&principal_key).and_then(Weak::upgrade);
        let principal_rank = known_rank.unwrap_or_else(|| state.create_rank());
        state.principals.insert(principal_key, Arc::downgrade(&principal_rank));
        Replay {
            principal_key,
            ranks: [principal_rank, state.create_rank()],
            remaining_turn_count: 0,
        }
    }

    /// Waits until `replay` may read and send a response of `byte_count` bytes. Cancel-safe.
    pub async fn wait_for_turn(&self, replay: &Replay, byte_count: usize) -> ReplayTurn {
        let (_start_signal, mut start) = oneshot::channel();
        let turn = {
            let state = &mut *self.0.lock();
            let get_number = |index: usize| replay.ranks[index].sequence_number.load(Relaxed);
            let key = [get_number(0), get_number(1), state.allocate_sequence_number()];
            let turn_timeout = TURN_TIMEOUT * (byte_count >> 20).max(1) as u32;
            state
                .waiters
                .insert(key, Waiter { replay: replay.clone(), turn_timeout, _start_signal });
            state.start_turns(Instant::now());
            ReplayTurn { queue: self.clone(), key }
        };
        // The waiters enforce the timeouts of turns, so the queue needs no task of its own.
        while timeout(TURN_TIMEOUT, &mut start).await.is_err() {
            self.0.lock().start_turns(Instant::now());
        }
        // A turn must include the wait for a thread, even if its records are in memory.
        tokio::task::yield_now().await;
        turn
    }

    pub fn take_sample(&self) -> QueueSample {
        let (mut state, mut waiter_counts) = (self.0.lock(), BTreeMap::new());
        for waiter in state.waiters.values() {
            *waiter_counts.entry(waiter.replay.principal_key).or_default() += 1;
        }
        let turn_limit = state.update_turn_limit(Instant::now());
        let turn_count: f64 = state
            .waiters
            .values()
            .map(|waiter| waiter.replay.remaining_turn_count as f64 + 1.0)
            .sum();
        let drain_time = Duration::try_from_secs_f64(turn_count / state.turn_rate.max(1.0))
            .unwrap_or(Duration::MAX);
        QueueSample { turn_limit, drain_time, waiter_counts }
    }
}

impl Drop for ReplayTurn {
    fn drop(&mut self) {
        let (mut state, now) = (self.queue.0.lock(), Instant::now());
        state.waiters.remove(&self.key);
        state.end_turn(&self.key, now);
        state.start_turns(now);
    }
}
