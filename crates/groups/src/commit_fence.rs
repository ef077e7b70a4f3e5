//! Keeps an offset in a dropped topic or fork from being committed for a later one of that name.
//!
//! The best evidence decides: the offset's [`LogEpoch`], else the log that the sender joined its group
//! for, else the log whose offsets its connection used last.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use kafka_protocol::ResponseError;
use parking_lot::Mutex;

use crate::{CommittedOffset, KafkaResult, LogEpoch, ResolvedLog};

const MAX_LOGS_PER_CONNECTION: usize = 1024;

/// The ID of the log that each name denoted when one connection last used a group's offsets in it.
#[derive(Debug, Default)]
pub struct ConnectionLogs(Mutex<BTreeMap<u64, u64>>);

fn hash_names(group_id: &str, topic_name: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((group_id, topic_name))
}

impl ConnectionLogs {
    pub fn get_log_id(&self, group_id: &str, topic_name: &str) -> Option<u64> {
        self.0.lock().get(&hash_names(group_id, topic_name)).copied()
    }

    /// Whether the connection has sent a request as a member of the group.
    pub(crate) fn has_member(&self, group_id: &str) -> bool {
        self.get_log_id(group_id, "").is_some()
    }

    pub(crate) fn record_member(&self, group_id: &str) {
        self.set_log_id(group_id, "", u64::MAX);
    }

    pub fn set_log_id(&self, group_id: &str, topic_name: &str, log_id: u64) {
        self.insert_entries([(hash_names(group_id, topic_name), log_id)]);
    }

    /// A proxy holds the entries, and passes them to the coordinator with each request.
    pub fn list_entries(&self) -> BTreeMap<u64, u64> {
        self.0.lock().clone()
    }

    pub fn insert_entries(&self, entries: impl IntoIterator<Item = (u64, u64)>) {
        let mut log_ids = self.0.lock();
        log_ids.extend(entries);
        if log_ids.len() > MAX_LOGS_PER_CONNECTION {
            // The oldest logs are the likeliest to have no reader left.
            let mut ids = Vec::from_iter(log_ids.values().copied());
            let median_id = *ids.select_nth_unstable(MAX_LOGS_PER_CONNECTION / 2).1;
            log_ids.retain(|_, id| *id > median_id);
        }
    }
}

/// Returns `offset` as `log` stores it. `is_sender_outdated` is whether the sender last knew the name
/// as an earlier log's.
pub(crate) fn admit_offset(
    log: ResolvedLog,
    is_sender_outdated: bool,
    mut offset: CommittedOffset,
) -> KafkaResult<CommittedOffset> {
    let mut is_outdated = is_sender_outdated;
    if let Some(epoch) = log.epoch.filter(|_| LogEpoch::identifies_log(offset.leader_epoch)) {
        is_outdated &= offset.leader_epoch != epoch.get_value();
        // A client sees no truncation at offset 0, and so keeps its epoch until a record arrives.
        is_outdated |= offset.offset > 0 && epoch.supersedes(offset.leader_epoch);
        // After a higher epoch than the batches have, librdkafka would commit no later position.
        offset.leader_epoch = epoch.get_value();
    }
    // No client retries this error.
    (!is_outdated).then_some(offset).ok_or(ResponseError::OffsetOutOfRange)
}
