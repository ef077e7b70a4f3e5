//! Counters over completed operations.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Serialize;

use crate::history::{History, Operation, Outcome, Request};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OutcomeCounts {
    pub ok: u64,
    pub refused: u64,
    pub unknown: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// By [`Request::get_kind`].
    pub operations: BTreeMap<&'static str, OutcomeCounts>,
    /// The requests that the workload delivered after their senders had given up, by kind.
    pub delayed_requests: BTreeMap<&'static str, u64>,
    /// The successful appends whose response named another leader. A history does not show them.
    #[serde(skip)]
    pub forwarded_append_count: u64,
    /// The longest time from a new batch's first attempt to its acknowledgement, on a topic.
    pub longest_append_gap_ms: u64,
    #[serde(skip)]
    topics: BTreeSet<Arc<str>>,
    /// By producer ID: the first record ID of its newest batch, and when that was first sent.
    #[serde(skip)]
    newest_batches: BTreeMap<i64, (u64, Option<u64>)>,
}

impl Progress {
    /// The operations must be in completion order, as the workload records them.
    pub fn from_history(history: &History) -> Self {
        let mut progress = Self::default();
        history.operations.iter().for_each(|operation| progress.count_operation(operation));
        progress
    }

    pub(super) fn count_operation(&mut self, operation: &Operation) {
        let counts = self.operations.entry(operation.request.get_kind()).or_default();
        match operation.outcome {
            Outcome::Ok(_) => counts.ok += 1,
            Outcome::Refused(_) => counts.refused += 1,
            Outcome::Unknown(_) => counts.unknown += 1,
        }
        if operation.context.is_delayed {
            *self.delayed_requests.entry(operation.request.get_kind()).or_default() += 1;
            return;
        }
        match &operation.request {
            Request::CreateTopic { .. } => _ = self.topics.insert(operation.topic.clone()),
            Request::Append { batch, .. } if self.topics.contains(&operation.topic) => {
                let attempt = (batch.first_record_id, Some(operation.invoked_ns));
                let newest = self.newest_batches.entry(batch.producer_id).or_insert(attempt);
                if newest.0 < batch.first_record_id {
                    *newest = attempt;
                }
                if newest.0 == batch.first_record_id
                    && let Some(sent_ns) = newest.1.take_if(|_| operation.outcome.is_ok())
                {
                    let gap_ms = operation.completed_ns.saturating_sub(sent_ns) / 1_000_000;
                    self.longest_append_gap_ms = self.longest_append_gap_ms.max(gap_ms);
                }
            }
            _ => {}
        }
    }

    pub fn get_ok_count(&self, kind: &str) -> u64 {
        self.operations.get(kind).map_or(0, |counts| counts.ok)
    }
}
