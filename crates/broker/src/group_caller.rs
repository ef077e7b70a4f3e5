//! The sender of a group request: a client of this node, or of a replay node.

use std::sync::Arc;

use forklog_access::Principal;
use forklog_core::catalog::RequestOrigin;
use forklog_groups::{ConnectionLogs, RequestContext};
use tokio::time::Instant;

use crate::broker::Broker;

pub(crate) struct GroupCaller<'request> {
    pub broker: &'request Broker,
    pub principal: &'request Principal,
    pub client_id: &'request str,
    pub remote_address: &'request str,
    pub origin: RequestOrigin,
    /// The time of `origin` on this node's clock.
    pub min_send_instant: Instant,
    pub connection_logs: &'request Arc<ConnectionLogs>,
    pub version: i16,
    /// A replay node has passed the request on.
    pub is_forwarded: bool,
}

impl GroupCaller<'_> {
    /// `is_late` is `None` for a request that does no harm when it is late.
    pub fn create_context(&self, is_late: Option<bool>) -> RequestContext<Principal> {
        let host = self.remote_address.rsplit_once(':').map_or("", |(host, _)| host);
        let mut principal = self.principal.clone();
        principal.attempt.origin = is_late.and(Some(self.origin));
        RequestContext {
            namespace: principal.get_group_namespace(),
            client_id: self.client_id.to_owned(),
            client_host: format!("/{host}"),
            version: self.version,
            principal,
            is_late: is_late.unwrap_or(false),
            connection_logs: self.connection_logs.clone(),
        }
    }
}
