//! Tells a bulk replay from other fetches, and makes it wait for its turn.

use std::time::Duration;

use tokio::time::timeout;

use super::pass::Pass;
use crate::connection::Connection;

/// A read that reaches the end of its partitions within this size needs no turn.
const MAX_UNQUEUED_BYTES: usize = 4 << 20;
/// Well below every client's request timeout, and the session timeout of a group.
const TURN_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

impl Connection {
    /// Returns false if the replay's turn has not come in time. Call it on the fork pool.
    pub(crate) async fn wait_for_replay_turn(&mut self, pass: &Pass) -> bool {
        // It is 0 at first, so a first record needs no turn either.
        let unread_bytes = std::mem::take(&mut self.unread_bytes);
        if !pass.has_failure_or_surplus {
            (self.replay, self.replayed_bytes) = (None, 0);
            return true;
        }
        let replay_bytes = self.replayed_bytes.saturating_add(unread_bytes);
        self.replayed_bytes += pass.byte_count;
        if replay_bytes < MAX_UNQUEUED_BYTES || pass.byte_count == 0 {
            return true;
        }
        let (queue, principal) = (&self.client.access.admission.replays, &self.client.principal);
        let replay = self.replay.get_or_insert_with(|| queue.start_replay(principal.key));
        let turn = async {
            // A wait for the quota must not use a turn. The timeout precedes its refusal.
            let _ = self
                .client
                .access
                .security
                .admit_replay(principal, self.client.get_fork_deadline())
                .await;
            queue.wait_for_turn(replay, pass.byte_count).await
        };
        self.replay_turn = timeout(TURN_WAIT_TIMEOUT, turn).await.ok();
        self.replay_turn.is_some()
    }
}
