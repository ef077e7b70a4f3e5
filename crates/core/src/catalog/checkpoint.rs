//! The catalog's checkpoint.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::changes::ChangeList;
use crate::{Change, TopicId, decode, encode};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Key {
    Counters,
    Map,
    StartOffsets(TopicId),
    EpochFloor(u32),
    /// Apart from the descriptor, so that a renewal does not write that again.
    Lease(TopicId),
    Fork(TopicId),
}

impl Catalog {
    pub fn take_checkpoint(&mut self) -> Vec<Change> {
        self.dirty_keys.insert(Key::Counters);
        let mut changes = ChangeList::default();
        for key in std::mem::take(&mut self.dirty_keys) {
            let value = match &key {
                Key::Counters => Some(encode(&self.counters)),
                Key::Map => Some(encode(&self.map)),
                Key::StartOffsets(topic_id) => self.start_offsets.get(topic_id).map(encode),
                Key::EpochFloor(bucket) => self.epoch_floors.get(bucket).map(encode),
                Key::Lease(fork_id) => self.forks.get(fork_id).map(|fork| encode(&fork.lease)),
                Key::Fork(fork_id) => self.forks.get(fork_id).map(|fork| encode(&fork.descriptor)),
            };
            changes.set_encoded(&key, value);
        }
        changes.take()
    }

    pub fn restore(entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        let decode_key = |(key, value): (Bytes, Bytes)| Ok((decode(&key)?, value));
        // In order of ID, neighbouring forks share their start offsets again.
        let entries =
            entries.into_iter().map(decode_key).collect::<io::Result<BTreeMap<Key, _>>>()?;
        let (mut catalog, mut leases) = (Self::default(), BTreeMap::new());
        for (key, value) in entries {
            match key {
                Key::Counters => catalog.counters = decode(&value)?,
                Key::Map => catalog.map = decode(&value)?,
                Key::StartOffsets(topic_id) => {
                    drop(catalog.start_offsets.insert(topic_id, decode(&value)?))
                }
                Key::EpochFloor(bucket) => catalog.epoch_floors.extend([(bucket, decode(&value)?)]),
                Key::Lease(fork_id) => leases.extend([(fork_id, decode(&value)?)]),
                Key::Fork(fork_id) => {
                    let missing_lease = || {
                        io::Error::other(format!(
                            "the checkpoint lacks the lease of fork {fork_id}"
                        ))
                    };
                    catalog.insert_fork(
                        decode(&value)?,
                        leases.remove(&fork_id).ok_or_else(missing_lease)?,
                    );
                }
            }
        }
        catalog.invalidation_floor_index = catalog.counters.index;
        catalog.release_index = catalog.counters.index;
        Ok(catalog)
    }
}
