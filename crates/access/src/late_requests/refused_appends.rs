//! The appends that this node has finally refused. The cause of a refusal, such as a quota, can end
//! while an earlier attempt is still in a link. Appends work without the controller, so the catalog
//! cannot record these. A shard also records the refusals that pass it, for all nodes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicI64, Ordering};

use forklog_cluster::Result;
use forklog_cluster::protocol::RELEASE_0_3_VERSION;
use forklog_core::catalog::RequestOrigin;
use forklog_core::compute_digest;
use forklog_core::shard::{AppendAttempt, AppendError};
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

    /// What a shard needs to order an append against the refusals of its other attempts. Returns `None`
    /// while the cluster has nodes that cannot apply it.
    pub fn create_append_attempt(
        &self,
        origin: RequestOrigin,
        may_be_refused: bool,
    ) -> Option<AppendAttempt> {
        (self.cluster.map.load().protocol_version >= RELEASE_0_3_VERSION).then(|| AppendAttempt {
            connection_id: origin.connection_id,
            min_send_time_us: origin.min_send_time.time_us,
            receive_time_us: if may_be_refused {
                self.cluster.get_catalog_time().time_us
            } else {
                0
            },
            request_digest: 0,
        })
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
                Err(AppendError::PossiblyOutdated.into())
            }
            _ => Ok(()),
        }
    }
}
