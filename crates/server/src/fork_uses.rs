//! Lets the HTTP server keep forks alive while it reads a request and writes its response.

use forklog_access::Principal;
use forklog_api::AdminRequest;
use forklog_logs::UseGuard;

use crate::handle::NodeHandle;

impl NodeHandle {
    /// Without a `name`, it tracks all forks of `principal`.
    pub fn track_forks(&self, principal: &Principal, name: Option<&str>) -> UseGuard {
        match name {
            Some(name) => self.0.access.track_fork(principal, name),
            None => self.0.access.track_own_forks(principal),
        }
    }

    /// Returns a guard for each fork that `request` reads or writes.
    pub fn track_admin_request(
        &self,
        principal: &Principal,
        request: &AdminRequest,
    ) -> Vec<UseGuard> {
        self.0.access.track_admin_request(principal, request)
    }
}
