//! Keeps the forks of a request alive. Hold each guard from the request's first byte to the last
//! byte of its response.

use forklog_api::AdminRequest;
use forklog_cluster::protocol::{ForkUse, TopicKey, UsedForks};
use forklog_logs::UseGuard;

use crate::log_access::LogAccess;
use crate::principal::Principal;

/// The topic or fork whose lease the request renews.
fn get_used_name(request: &AdminRequest) -> Option<&str> {
    match request {
        AdminRequest::ReadRecords(request) => Some(&request.name),
        AdminRequest::WaitForRecords { name, .. } => Some(name),
        AdminRequest::SearchRecords(request) => Some(&request.name),
        AdminRequest::AppendRecords(request) | AdminRequest::AppendKeyedRecords(request) => {
            Some(&request.name)
        }
        AdminRequest::CreateFork(request) => Some(&request.parent),
        AdminRequest::DiffContent(request) => Some(&request.name),
        AdminRequest::DiffFork(request) => Some(&request.name),
        AdminRequest::PromoteFork(request) => Some(&request.name),
        AdminRequest::RenewFork { name, .. } => Some(name),
        _ => None,
    }
}

impl LogAccess {
    /// For a request whose forks are not known yet.
    pub fn track_own_forks(&self, principal: &Principal) -> UseGuard {
        self.directory.uses.track_request(principal.create_fork_use(None))
    }

    /// For a request that also resolves `name`.
    pub fn track_fork(&self, principal: &Principal, name: &str) -> UseGuard {
        self.directory.uses.track_request(principal.create_fork_use(Some(name)))
    }

    /// Returns a guard for each fork that `request` reads or writes.
    pub fn track_admin_request(
        &self,
        principal: &Principal,
        request: &AdminRequest,
    ) -> Vec<UseGuard> {
        let mut guards =
            Vec::from_iter(get_used_name(request).map(|name| self.track_fork(principal, name)));
        // The parent's resolution renews no lease, so its use is always reported.
        if let AdminRequest::PromoteFork(request) = request {
            let key = TopicKey::Name(principal.get_stored_name(request.name.clone()));
            let (forks, scope) = (UsedForks::ParentOf(key), principal.get_fork_scope());
            guards.push(self.directory.uses.record_use(ForkUse { forks, scope }));
        }
        guards
    }
}
