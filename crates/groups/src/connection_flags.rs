//! Facts about a client's connection. A proxy passes them to the coordinator with each request.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub enum ConnectionFlag {
    /// See [`crate::RequestContext::retries_refusals`].
    RetriesRefusals,
    /// See [`crate::SendOrigin::is_abandoned`].
    Closed,
}

impl ConnectionFlag {
    fn compute_key(self) -> u64 {
        let name = match self {
            Self::RetriesRefusals => "/retries-refusals",
            Self::Closed => "/closed",
        };
        BuildHasherDefault::<DefaultHasher>::new().hash_one(("", name))
    }
}

/// The flags that are set, as the peer protocol has them: the keys of a map whose values are unused.
#[derive(Debug, Default)]
pub struct ConnectionFlags(Mutex<BTreeMap<u64, u64>>);

impl ConnectionFlags {
    pub fn from_entries(entries: BTreeMap<u64, u64>) -> Self {
        Self(Mutex::new(entries))
    }

    pub fn list_entries(&self) -> BTreeMap<u64, u64> {
        self.0.lock().clone()
    }

    pub fn set_flag(&self, flag: ConnectionFlag) {
        self.0.lock().insert(flag.compute_key(), u64::MAX);
    }

    pub fn has_flag(&self, flag: ConnectionFlag) -> bool {
        self.0.lock().contains_key(&flag.compute_key())
    }
}
