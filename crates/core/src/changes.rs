//! Builds the key-value changes of a checkpoint.

use std::collections::BTreeMap;

use bytes::{BufMut, Bytes, BytesMut};
use serde::Serialize;

/// `None` deletes the key. A later change of a key overrides an earlier one.
pub type Change = (Bytes, Option<Bytes>);

/// Changes whose encoding is left to the thread that writes them.
pub type LazyChanges = Box<dyn Iterator<Item = Change> + Send + Sync>;

const BUFFER_SIZE: usize = 16 << 10;

/// Keys and values share buffers, since a checkpoint can have tens of thousands.
#[derive(Default)]
pub(crate) struct ChangeList {
    buffer: BytesMut,
    changes: Vec<Change>,
}

impl ChangeList {
    pub fn serialize(&mut self, value: &impl Serialize) -> Bytes {
        if self.buffer.capacity() < 128 {
            self.buffer.reserve(BUFFER_SIZE);
        }
        postcard::to_io(value, (&mut self.buffer).writer()).expect("writing to memory succeeds");
        self.buffer.split().freeze()
    }

    pub fn set(&mut self, key: &impl Serialize, value: &impl Serialize) {
        let change = (self.serialize(key), Some(self.serialize(value)));
        self.changes.push(change);
    }

    pub fn set_all<'a, K, E: Serialize>(
        &mut self,
        entries: &'a BTreeMap<K, impl Serialize>,
        create_key: impl Fn(&'a K) -> E,
    ) {
        entries.iter().for_each(|(key, value)| self.set(&create_key(key), value));
    }

    pub fn set_encoded(&mut self, key: &impl Serialize, value: Option<Bytes>) {
        let key = self.serialize(key);
        self.changes.push((key, value));
    }

    pub fn set_entries(&mut self, entries: impl IntoIterator<Item = (Bytes, Bytes)>) {
        self.changes.extend(entries.into_iter().map(|(key, value)| (key, Some(value))));
    }

    pub fn remove(&mut self, key: &impl Serialize) {
        self.set_encoded(key, None);
    }

    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn reserve(&mut self, change_count: usize) {
        self.changes.reserve(change_count);
    }

    pub fn take(&mut self) -> Vec<Change> {
        std::mem::take(self).changes
    }
}
