//! What each owner uses of this node.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use forklog_admission::RateLimiter;
use forklog_env::HashMap;
use parking_lot::Mutex;

/// What one owner and its branches use of this node.
#[derive(Default)]
pub(crate) struct Account {
    /// Indexed by [`Listener`](crate::Listener).
    pub connection_counts: [AtomicU64; 2],
    pub(crate) replay: RateLimiter,
}

/// By owner. Only a login takes the lock, since a principal keeps its account.
#[derive(Default)]
pub(crate) struct Accounts(Mutex<HashMap<String, Arc<Account>>>);

impl Accounts {
    pub fn open_account(&self, owner: &str) -> Arc<Account> {
        self.0.lock().entry(owner.to_owned()).or_default().clone()
    }

    pub fn remove_unused(&self) {
        self.0
            .lock()
            .retain(|_, account| Arc::strong_count(account) > 1 || !account.replay.is_full());
    }
}
