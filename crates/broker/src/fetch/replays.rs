//! Tells a bulk replay from other fetches, and makes it wait for its turn.

use std::time::Duration;

use forklog_admission::{Replay, ReplayTurn};
use tokio::time::timeout;

use super::pass::Pass;
use crate::client::Client;

/// A read that reaches the end of its partitions within this size needs no turn.
const MAX_UNQUEUED_BYTES: usize = 4 << 20;
/// Well below every client's request timeout, and the session timeout of a group.
const TURN_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ReplayProgress {
    /// What the fetches have asked for since one last reached the end of all its partitions.
    replayed_bytes: usize,
    /// An estimate of what follows the records of the last fetch, in their partitions.
    unread_bytes: usize,
    replay: Option<Replay>,
}

impl ReplayProgress {
    pub fn add_unread_bytes(&mut self, byte_count: usize) {
        self.unread_bytes = self.unread_bytes.saturating_add(byte_count);
    }

    /// Returns false if the replay's turn has not come in time. Call it on the fork pool.
    pub async fn wait_for_turn(
        &mut self,
        client: &Client,
        pass: &Pass,
        replay_turn: &mut Option<ReplayTurn>,
    ) -> bool {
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
        let (queue, principal) = (&client.access.admission.replays, &client.principal);
        let replay = self.replay.get_or_insert_with(|| queue.start_replay(principal.key));
        replay.remaining_turn_count = unread_bytes / pass.byte_count;
        let turn = async {
            // A wait for the quota must not use a turn. The timeout precedes its refusal.
            let _ =
                client.access.security.admit_replay(principal, client.get_fork_deadline()).await;
            queue.wait_for_turn(replay, pass.byte_count).await
        };
        *replay_turn = timeout(TURN_WAIT_TIMEOUT, turn).await.ok();
        replay_turn.is_some()
    }
}
