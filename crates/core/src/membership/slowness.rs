//! Finds the nodes that answer, but far more slowly than the others.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;

/// A sample is slow if it exceeds both this and a multiple of the median.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(50);
const MEDIAN_MULTIPLE: u32 = 5;
/// A node is slow if this many of its last 8 samples are.
const MIN_SLOW_SAMPLES: u32 = 6;
/// The rounds for which a node still counts as slow once it has recovered. Its leaderships may have
/// been the cause, so the number doubles with each recurrence.
const MIN_PENALTY_ROUNDS: u64 = 30;
const MAX_PENALTY_ROUNDS: u64 = 2000;

#[derive(Default)]
struct History {
    /// One bit for each sample, set for a slow one.
    samples: u8,
    penalty_rounds: u64,
    penalty_end_round: u64,
}

#[derive(Default)]
pub struct SlownessDetector {
    round: u64,
    histories: BTreeMap<NodeId, History>,
}

impl SlownessDetector {
    /// Takes one sample of each node that is up.
    pub fn add_round(&mut self, latencies: &BTreeMap<NodeId, Duration>) {
        self.round += 1;
        let mut sorted: Vec<_> = latencies.values().copied().collect();
        sorted.sort_unstable();
        let Some(median) = sorted.get(sorted.len().saturating_sub(1) / 2) else { return };
        let limit = MIN_SLOW_LATENCY.max(*median * MEDIAN_MULTIPLE);
        for (&node_id, &latency) in latencies {
            let history = self.histories.entry(node_id).or_default();
            history.samples = history.samples << 1 | u8::from(latency > limit);
            if history.samples.count_ones() < MIN_SLOW_SAMPLES {
                continue;
            }
            if self.round >= history.penalty_end_round {
                let is_recurrence = self.round < history.penalty_end_round + MAX_PENALTY_ROUNDS;
                history.penalty_rounds = (history.penalty_rounds
                    * if is_recurrence { 2 } else { 0 })
                .clamp(MIN_PENALTY_ROUNDS, MAX_PENALTY_ROUNDS);
            }
            history.penalty_end_round = self.round + history.penalty_rounds;
        }
    }

    pub fn is_slow(&self, node_id: NodeId) -> bool {
        self.histories.get(&node_id).is_some_and(|history| self.round < history.penalty_end_round)
    }

    /// Whether there are enough samples for a slow node to show.
    pub fn is_conclusive(&self) -> bool {
        self.round >= u8::BITS.into()
    }
}
