//! A semaphore for each key that is in use.

use std::hash::Hash;
use std::sync::{Arc, Weak};

use forklog_env::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

struct Table<K> {
    semaphores: HashMap<K, Weak<Semaphore>>,
    /// The length at which unused entries are next removed.
    cleanup_length: usize,
}

pub struct KeyedSemaphore<K> {
    capacity: u32,
    table: Mutex<Table<K>>,
}

impl<K: Eq + Hash> KeyedSemaphore<K> {
    pub fn new(capacity: u32) -> Self {
        Self {
            capacity,
            table: Mutex::new(Table { semaphores: HashMap::default(), cleanup_length: 0 }),
        }
    }

    fn get_semaphore(&self, key: K) -> Arc<Semaphore> {
        let mut table = self.table.lock();
        if let Some(semaphore) = table.semaphores.get(&key).and_then(Weak::upgrade) {
            return semaphore;
        }
        if table.semaphores.len() >= table.cleanup_length {
            table.semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
            table.cleanup_length = 2 * table.semaphores.len() + 64;
        }
        let semaphore = Arc::new(Semaphore::new(self.capacity as usize));
        table.semaphores.insert(key, Arc::downgrade(&semaphore));
        semaphore
    }

    pub fn try_acquire_permit(&self, key: K) -> Option<OwnedSemaphorePermit> {
        self.get_semaphore(key).try_acquire_owned().ok()
    }

    /// Waiters of one key are served in order. A `count` above the capacity takes all of it.
    pub async fn acquire_permits(&self, key: K, count: usize) -> OwnedSemaphorePermit {
        let count = count.min(self.capacity as usize) as u32;
        let acquisition = self.get_semaphore(key).acquire_many_owned(count);
        acquisition.await.expect("the semaphore is never closed")
    }
}
