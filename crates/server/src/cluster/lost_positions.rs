//! The readers' positions whose log is gone, which every node is told. The next log of that name can
//! have another leader, which would take such a position for a deliberate seek.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::TopicId;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};

use crate::error::{RequestError, Result};

const MAX_POSITIONS_PER_NODE: usize = 65_536;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PositionKey {
    /// Of the client's identity, the name, the partition and the offset.
    pub digest: u64,
    /// Distinguishes clients that share an identity.
    pub announcer_id: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PositionChanges {
    /// The digest of the client's identity alone.
    pub client_digest: u64,
    /// Each position with the ID of its log, or `None` to end its announcement.
    pub entries: Vec<(PositionKey, Option<TopicId>)>,
}

#[derive(Default)]
pub(crate) struct LostPositions {
    /// The announcements of all nodes.
    log_ids: Mutex<BTreeMap<PositionKey, TopicId>>,
    /// This node's fetching connections, by client digest and announcer ID. Each is sent the logs
    /// that another connection of its client has lost.
    listeners: Mutex<BTreeMap<(u64, u64), mpsc::Sender<TopicId>>>,
}

impl LostPositions {
    /// Keeps `listener` registered until its receiver is dropped.
    pub async fn serve_listener(&self, key: (u64, u64), listener: mpsc::Sender<TopicId>) {
        self.listeners.lock().await.insert(key, listener.clone());
        listener.closed().await;
        self.listeners.lock().await.remove(&key);
    }

    pub async fn apply_changes(&self, PositionChanges { client_digest, entries }: PositionChanges) {
        let lost_ids = BTreeSet::from_iter(entries.iter().filter_map(|(_, log_id)| *log_id));
        let keys = (client_digest, 0)..=(client_digest, u64::MAX);
        for (_, listener) in self.listeners.lock().await.range(keys) {
            lost_ids.iter().for_each(|&log_id| _ = listener.try_send(log_id));
        }
        let mut log_ids = self.log_ids.lock().await;
        for (key, log_id) in entries {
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
    pub fn claim_position(&self, digest: u64, log_id: TopicId) -> Result<Option<PositionKey>> {
        // A production thread must not wait for a fork thread.
        let mut log_ids = self.log_ids.try_lock().map_err(RequestError::not_leader)?;
        let keys = PositionKey { digest, announcer_id: 0 }..=PositionKey {
            digest,
            announcer_id: u64::MAX,
        };
        Ok(log_ids.extract_if(keys, |_, id| *id < log_id).next().map(|(key, _)| key))
    }
}
