//! Gives operations their times and collects them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::progress::Progress;
use crate::history::{Failure, History, Operation, Outcome, Request, RequestContext};

#[derive(Default)]
struct State {
    last_time_ns: u64,
    next_id: u64,
    pending: BTreeMap<u64, Operation>,
    completed: Vec<Operation>,
    /// By client: the last operation, if it failed.
    last_failures: BTreeMap<Arc<str>, Operation>,
    progress: Progress,
    is_closed: bool,
}

pub struct Recorder {
    start: Instant,
    state: Mutex<State>,
}

impl Recorder {
    pub fn new() -> Self {
        Self { start: Instant::now(), state: Mutex::default() }
    }

    /// Times are unique even when a virtual clock stands still.
    fn take_time_ns(&self, state: &mut State) -> u64 {
        state.last_time_ns = (self.start.elapsed().as_nanos() as u64).max(state.last_time_ns + 1);
        state.last_time_ns
    }

    pub fn get_time_ns(&self) -> u64 {
        self.take_time_ns(&mut self.state.lock())
    }

    /// Call this before the request is sent. Returns the operation's ID.
    pub fn invoke(
        &self,
        client: &Arc<str>,
        node_id: i32,
        topic: &Arc<str>,
        request: Request,
        context: RequestContext,
    ) -> u64 {
        let state = &mut *self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        if !state.is_closed {
            let mut others = state.pending.values();
            let is_pipelined = request.is_write()
                && others.any(|other| other.node_id == node_id && other.client == *client);
            let operation = Operation {
                id,
                client: client.clone(),
                node_id,
                invoked_ns: self.take_time_ns(state),
                completed_ns: 0,
                topic: topic.clone(),
                request,
                outcome: Outcome::Unknown(Failure::default()),
                context: RequestContext { is_pipelined, ..context },
            };
            state.pending.insert(id, operation);
        }
        id
    }

    pub fn complete(&self, id: u64, outcome: Outcome) {
        let state = &mut *self.state.lock();
        let Some(operation) = state.pending.remove(&id) else { return };
        let operation = Operation { completed_ns: self.take_time_ns(state), outcome, ..operation };
        state.progress.count_operation(&operation);
        if operation.outcome.is_ok() {
            state.last_failures.remove(&operation.client);
        } else {
            state.last_failures.insert(operation.client.clone(), operation.clone());
        }
        state.completed.push(operation);
    }

    /// For a read whose reply says nothing about its log. It counts as neither success nor failure.
    pub fn complete_omitted_read(&self, id: u64) {
        let state = &mut *self.state.lock();
        let Some(operation) = state.pending.remove(&id) else { return };
        let outcome = Outcome::Unknown(Failure::from_message(
            "the response has only other partitions' records",
        ));
        let operation = Operation { completed_ns: self.take_time_ns(state), outcome, ..operation };
        state.completed.push(operation);
    }

    pub fn count_forwarded_append(&self) {
        self.state.lock().progress.forwarded_append_count += 1;
    }

    pub fn get_progress(&self) -> Progress {
        self.state.lock().progress.clone()
    }

    pub fn get_last_failure(&self, client: &str) -> Option<Operation> {
        self.state.lock().last_failures.get(client).cloned()
    }

    pub fn take_history(&self) -> History {
        History { operations: std::mem::take(&mut self.state.lock().completed) }
    }

    /// Completes the pending operations with an unknown outcome, and ignores later ones.
    pub fn close(&self) {
        let pending_ids: Vec<u64> = {
            let mut state = self.state.lock();
            state.is_closed = true;
            state.pending.keys().copied().collect()
        };
        for id in pending_ids {
            self.complete(id, Outcome::Unknown(Failure::from_message("no reply")));
        }
    }
}
