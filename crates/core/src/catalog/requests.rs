//! The latest requests that have changed the catalog. An attempt that its client has abandoned can
//! commit long after the retry, and would then undo a drop or a revocation in between.

use std::collections::BTreeMap;

use forklog_api::AuditEvent;
use forklog_env::HashMap;

use super::checkpoint::Key;
use super::{Catalog, CatalogCommand, CatalogResult};
use crate::TopicId;

const MAX_APPLIED_REQUEST_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct AppliedRequests {
    /// By catalog index.
    digests: BTreeMap<u64, u64>,
    /// By digest.
    results: HashMap<u64, TopicId>,
}

impl AppliedRequests {
    /// Returns the digest and the result of the request at `index`.
    pub fn get(&self, index: u64) -> Option<(u64, TopicId)> {
        self.digests.get(&index).map(|digest| (*digest, self.results[digest]))
    }

    pub fn find_result(&self, digest: Option<u64>) -> Option<TopicId> {
        self.results.get(&digest?).copied()
    }

    pub fn insert(&mut self, index: u64, (digest, result): (u64, TopicId)) {
        self.digests.insert(index, digest);
        self.results.insert(digest, result);
    }
}

impl Catalog {
    pub(super) fn apply_audited(
        &mut self,
        raft_index: u64,
        command: CatalogCommand,
        event: AuditEvent,
        request_digest: Option<u64>,
    ) -> CatalogResult {
        if let Some(result) = self.applied_requests.find_result(request_digest) {
            return Ok(result);
        }
        // Before the command, which can drop the principal's branch.
        let owner = self.get_audit_owner(&event.principal);
        let result = self.apply(raft_index, command)?;
        self.append_owned_audit_event(event, &owner);
        if let Some(digest) = request_digest {
            let requests = &mut self.applied_requests;
            requests.insert(self.counters.index, (digest, result));
            self.dirty_keys.insert(Key::AppliedRequest(self.counters.index));
            if requests.digests.len() > MAX_APPLIED_REQUEST_COUNT
                && let Some((index, digest)) = requests.digests.pop_first()
            {
                requests.results.remove(&digest);
                self.dirty_keys.insert(Key::AppliedRequest(index));
            }
        }
        Ok(result)
    }
}
