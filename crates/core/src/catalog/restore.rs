//! The identity of a cluster that `forklog restore` has made from another one's backup.

use std::sync::Arc;

use forklog_api::{AuditEvent, Secret};

use super::{Catalog, ClusterMap};
use crate::Feature;

/// A restore skips up to twice this many IDs, at random, since a backup can be restored again.
pub(super) const ABANDONED_ID_COUNT: u64 = 1 << 27;

impl ClusterMap {
    pub fn is_restored(&self) -> bool {
        !self.predecessor_uids.is_empty()
    }

    /// The UID from before all restores. The keys of objects contain it.
    pub fn get_origin_uid(&self) -> u64 {
        self.predecessor_uids.first().copied().unwrap_or(self.cluster_uid)
    }

    /// `revokes_credentials` needs [`Feature::RestoreIsolation`].
    pub fn set_restored_identity(
        &mut self,
        cluster_uid: u64,
        predecessor_uids: Vec<u64>,
        revokes_credentials: bool,
    ) {
        (self.cluster_uid, self.predecessor_uids) = (cluster_uid, predecessor_uids);
        self.has_revoking_restore = revokes_credentials;
        if revokes_credentials {
            for user in Arc::make_mut(&mut self.users).values_mut() {
                // No password matches an empty hash.
                Arc::make_mut(user).password_hash = Secret::default();
            }
        }
        // The new cluster can be given any copy of the prefix.
        if let Some(binding) = &mut self.object_store {
            binding.last_move = None;
        }
        if self.supports(Feature::RestoreIsolation) {
            self.replay.clear_addresses();
        }
        if self.supports(Feature::TruncationEpochs) {
            self.record_truncation(|_| true);
        }
    }
}

impl Catalog {
    /// Clients can hold the IDs of logs that were created after the backup.
    pub(super) fn skip_abandoned_ids(&mut self, random_value: u64) {
        self.counters.last_id += ABANDONED_ID_COUNT + random_value % ABANDONED_ID_COUNT;
    }

    pub(super) fn record_restore(
        &mut self,
        cluster_uid: u64,
        predecessor_uids: Vec<u64>,
        revokes_credentials: bool,
        time_ms: i64,
    ) {
        let previous_uid = self.map.cluster_uid;
        if previous_uid == cluster_uid {
            return;
        }
        self.get_map_mut().set_restored_identity(
            cluster_uid,
            predecessor_uids,
            revokes_credentials,
        );
        if self.map.supports(Feature::TruncationEpochs) {
            self.record_fork_truncation(|_| true);
        }
        self.skip_abandoned_ids(cluster_uid);
        self.get_map_mut().last_skipped_id = self.counters.last_id;
        self.append_audit_event(AuditEvent {
            time_ms,
            action: "cluster.restore".into(),
            resource: format!("{cluster_uid:016x}"),
            detail: format!("from a backup of the cluster {previous_uid:016x}"),
            ..AuditEvent::default()
        });
        if revokes_credentials {
            self.revoke_shares_and_branches("the restore", time_ms);
        }
    }
}
