//! The tasks of one process, which can be delayed, paused and killed.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, Waker, ready};

use forklog_env::Pool;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;
use tokio::task::AbortHandle;
use tokio::time::Sleep;
use tracing::{Instrument, Span};

use crate::context::{Context, Latency};

/// How much more often a task on the low-priority pool is delayed.
const FORK_POOL_DELAY_FACTOR: f64 = 4.0;

/// What happens to a task between its wake-up and its poll.
#[derive(Clone, Copy, Debug)]
pub struct SchedulingProfile {
    /// The probability that the task moves to the end of the run queue. Less than 1.
    pub requeue_probability: f64,
    pub latency: Latency,
}

impl Default for SchedulingProfile {
    fn default() -> Self {
        let latency = Latency { delay_probability: 0.02, max_delay_ms: 2, ..Latency::default() };
        Self { requeue_probability: 0.2, latency }
    }
}

#[derive(Default)]
struct ProcessState {
    is_killed: bool,
    is_paused: bool,
    next_task_id: u64,
    tasks: BTreeMap<u64, AbortHandle>,
    paused_tasks: BTreeMap<u64, Waker>,
}

pub(crate) struct Process {
    context: Arc<Context>,
    profile: SchedulingProfile,
    span: Span,
    state: Mutex<ProcessState>,
}

impl Process {
    pub fn new(host_name: &str, context: Arc<Context>, profile: SchedulingProfile) -> Self {
        let span = tracing::error_span!(parent: None, "host", message = host_name);
        Self { context, profile, span, state: Mutex::default() }
    }

    pub fn check_alive(&self) -> io::Result<()> {
        if self.state.lock().is_killed {
            return Err(io::Error::other("the process that owns this handle was killed"));
        }
        Ok(())
    }

    /// No task is polled again. Tokio drops each one when it is next scheduled.
    pub fn kill(&self) {
        let killed_state = ProcessState { is_killed: true, ..ProcessState::default() };
        let state = std::mem::replace(&mut *self.state.lock(), killed_state);
        state.tasks.values().for_each(AbortHandle::abort);
    }

    pub fn set_paused(&self, is_paused: bool) {
        let mut state = self.state.lock();
        state.is_paused = is_paused;
        std::mem::take(&mut state.paused_tasks).into_values().for_each(Waker::wake);
    }

    pub fn spawn_task(self: &Arc<Self>, pool: Pool, task: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if state.is_killed {
            return;
        }
        let task_id = state.next_task_id;
        state.next_task_id += 1;
        let task = self.clone().run_task(task_id, pool, task).instrument(self.span.clone());
        state.tasks.insert(task_id, tokio::spawn(task).abort_handle());
    }

    async fn run_task(self: Arc<Self>, task_id: u64, pool: Pool, mut task: BoxFuture<'static, ()>) {
        let mut latency = self.profile.latency;
        if pool == Pool::Fork {
            latency.delay_probability *= FORK_POOL_DELAY_FACTOR;
        }
        let mut delay_timer: Option<Pin<Box<Sleep>>> = None;
        poll_fn(|task_context| {
            if delay_timer.is_none() {
                let mut random = self.context.lock_random();
                if random.random_bool(self.profile.requeue_probability) {
                    task_context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                let delay = latency.sample_delay(&mut *random);
                delay_timer = (!delay.is_zero()).then(|| Box::pin(tokio::time::sleep(delay)));
            }
            if let Some(timer) = &mut delay_timer {
                ready!(timer.as_mut().poll(task_context));
                delay_timer = None;
            }
            let mut state = self.state.lock();
            if state.is_paused {
                state.paused_tasks.insert(task_id, task_context.waker().clone());
                return Poll::Pending;
            }
            drop(state);
            self.context.record_event(task_id);
            task.as_mut().poll(task_context)
        })
        .await;
        self.state.lock().tasks.remove(&task_id);
    }
}
