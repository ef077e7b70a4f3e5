//! The appends that this node has finally refused. The cause of a refusal, such as a quota, can end
//! while an earlier attempt is still in a link. Appends work without the controller, so the catalog
//! cannot record these.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicI64, Ordering};

use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::RequestOrigin;
use forklog_core::compute_digest;
use parking_lot::Mutex;
use serde::Serialize;

use super::guards::RequestGuards;
use crate::principal::Principal;

const MAX_REFUSAL_COUNT: usize = 16_384;

#[derive(Default)]
struct RefusalTable {
    /// The connection ID and the time of the last refusal, by the digest of its source.
    refusals: BTreeMap<u64, (u64, i64)>,
    /// The keys of `refusals`, oldest first.
    eviction_queue: VecDeque<u64>,
}

#[derive(Default)]
pub(crate) struct RefusedAppends {
    /// Spares the lock for every request that is more recent.
    last_refusal_time_us: AtomicI64,
    table: Mutex<RefusalTable>,
}

fn compute_key(principal: &Principal, source: impl Serialize) -> u64 {
    u64::from_le_bytes(compute_digest(&(&principal.name, source)))
}

impl RequestGuards {
    /// Agents have their own, so that they neither evict production's entries nor hold its lock.
    fn get_refused_appends(&self, principal: &Principal) -> &RefusedAppends {
        &self.refused_appends[usize::from(principal.is_agent())]
    }

    /// Call it before the refusal is sent. `source` is the same for all attempts of the append.
    pub fn record_refused_append(&self, principal: &Principal, source: impl Serialize) {
        let Some(RequestOrigin { connection_id, .. }) = principal.attempt.origin else { return };
        let (key, time_us) =
            (compute_key(principal, source), self.cluster.get_catalog_time().time_us);
        let appends = self.get_refused_appends(principal);
        let mut table = appends.table.lock();
        if table.refusals.insert(key, (connection_id, time_us)).is_none() {
            table.eviction_queue.push_back(key);
        }
        if table.eviction_queue.len() > MAX_REFUSAL_COUNT
            && let Some(oldest_key) = table.eviction_queue.pop_front()
        {
            table.refusals.remove(&oldest_key);
        }
        appends.last_refusal_time_us.fetch_max(time_us, Ordering::Relaxed);
    }

    /// Fails if another connection has had a refusal for `source` since this one's last response.
    pub fn check_append_not_refused(
        &self,
        principal: &Principal,
        source: impl Serialize,
    ) -> Result<()> {
        let Some(origin) = principal.attempt.origin else { return Ok(()) };
        let (appends, send_time_us) =
            (self.get_refused_appends(principal), origin.min_send_time.time_us);
        if appends.last_refusal_time_us.load(Ordering::Relaxed) <= send_time_us {
            return Ok(());
        }
        let key = compute_key(principal, source);
        match appends.table.lock().refusals.get(&key) {
            Some(&(id, time_us)) if id != origin.connection_id && time_us > send_time_us => {
                Err(RequestError::not_leader(
                    "the append may be outdated: since this connection's last response, another \
                     attempt of it was refused; send it again to confirm",
                ))
            }
            _ => Ok(()),
        }
    }
}
