//! Facts about a client's connection. They are entries of its [`ConnectionLogs`], so a proxy passes
//! them to the coordinator, and a coordinator of an older release ignores them.

use crate::ConnectionLogs;

#[derive(Clone, Copy)]
pub enum ConnectionFlag {
    /// See [`crate::RequestContext::retries_refusals`].
    RetriesRefusals,
    /// See [`crate::SendOrigin::is_abandoned`].
    Closed,
}

impl ConnectionFlag {
    /// No log has such a name.
    fn get_name(self) -> &'static str {
        match self {
            Self::RetriesRefusals => "/retries-refusals",
            Self::Closed => "/closed",
        }
    }
}

impl ConnectionLogs {
    pub fn set_flag(&self, flag: ConnectionFlag) {
        self.set_log_id("", flag.get_name(), u64::MAX);
    }

    pub fn has_flag(&self, flag: ConnectionFlag) -> bool {
        self.get_log_id("", flag.get_name()).is_some()
    }
}
