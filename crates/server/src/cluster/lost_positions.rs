//! The readers' positions whose log is gone, which every node is told. The next log of that name can
//! have another leader, which would take such a position for a deliberate seek.

use std::collections::BTreeMap;

use forklog_core::TopicId;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::error::{RequestError, Result};

const MAX_POSITIONS_PER_NODE: usize = 65_536;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PositionKey {
    /// Of the client's identity, the name, the partition and the offset.
    pub digest: u64,
    /// Distinguishes clients that share an identity.
    pub announcer_id: u64,
}

/// Each position with the ID of its log, or `None` to end its announcement.
pub(crate) type PositionChanges = Vec<(PositionKey, Option<TopicId>)>;

/// The announcements of all nodes.
#[derive(Default)]
pub(crate) struct LostPositions(Mutex<BTreeMap<PositionKey, TopicId>>);

impl LostPositions {
    pub async fn apply_changes(&self, changes: PositionChanges) {
        let mut log_ids = self.0.lock().await;
        for (key, log_id) in changes {
            if log_id.is_some() && log_ids.len() >= MAX_POSITIONS_PER_NODE {
                // Digests are uniform, so this evicts a random position.
                let next_key = log_ids.range(key..).chain(log_ids.range(..key)).next();
                let next_key = *next_key.expect("the table is full").0;
                log_ids.remove(&next_key);
            }
            match log_id {
                Some(log_id) => log_ids.insert(key, log_id),
                None => log_ids.remove(&key),
            };
        }
    }

    /// Removes and returns an announcement of a position in a log before `log_id`.
    pub fn claim_position(
        &self,
        compute_digest: impl FnOnce() -> u64,
        log_id: TopicId,
    ) -> Result<Option<PositionKey>> {
        // A production thread must not wait for a fork thread.
        let mut log_ids = self.0.try_lock().map_err(RequestError::not_leader)?;
        if log_ids.is_empty() {
            return Ok(None);
        }
        let digest = compute_digest();
        let keys = PositionKey { digest, announcer_id: 0 }..=PositionKey {
            digest,
            announcer_id: u64::MAX,
        };
        Ok(log_ids.extract_if(keys, |_, id| *id < log_id).next().map(|(key, _)| key))
    }
}
