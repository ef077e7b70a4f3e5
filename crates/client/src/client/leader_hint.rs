//! The leader that a refusal names (KIP-951).

/// What the refusals of one partition have said.
#[derive(Default)]
pub(crate) struct LeaderHint {
    /// The leader of `epoch`, until the partition has been sent to it.
    node_id: Option<i32>,
    epoch: i32,
}

impl LeaderHint {
    /// Each epoch counts once, so nodes that name each other cause no retries without a backoff.
    pub fn record_leader(&mut self, node_id: i32, epoch: i32) {
        if node_id >= 0 && epoch > self.epoch {
            (self.node_id, self.epoch) = (Some(node_id), epoch);
        }
    }

    pub fn take_leader(&mut self) -> Option<i32> {
        self.node_id.take()
    }

    pub fn is_newer_than(&self, epoch: i32) -> bool {
        self.epoch > epoch.max(0)
    }
}
