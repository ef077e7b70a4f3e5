//! The sender of a group request: a client of this node, or of a replay node.

use std::sync::Arc;

use forklog_access::Principal;
use forklog_core::catalog::RequestOrigin;
use forklog_groups::{ConnectionFlag, ConnectionFlags, RequestContext, SendOrigin};
use tokio::time::Instant;

use crate::broker::Broker;

pub(crate) struct GroupCaller<'request> {
    pub broker: &'request Broker,
    pub principal: &'request Principal,
    pub client_id: &'request str,
    pub remote_address: &'request str,
    pub origin: RequestOrigin,
    pub connection_id: u64,
    /// The request was not sent before this time.
    pub min_send_instant: Instant,
    pub connection_flags: &'request Arc<ConnectionFlags>,
    pub version: i16,
    /// See `ClientProfile::is_forklog_client`. False for the client of a replay node.
    pub is_forklog_client: bool,
}

impl GroupCaller<'_> {
    /// With `changes_offsets`, a name does not resolve if it may have been reused since the request was sent.
    pub fn create_context(&self, changes_offsets: bool) -> RequestContext<Principal> {
        let host = self.remote_address.rsplit_once(':').map_or("", |(host, _)| host);
        let mut principal = self.principal.clone();
        principal.attempt.origin = changes_offsets.then_some(self.origin);
        RequestContext {
            namespace: principal.get_group_namespace(),
            owner: if principal.is_agent() {
                principal.get_owner_name().to_owned()
            } else {
                String::new()
            },
            client_id: self.client_id.to_owned(),
            client_host: format!("/{host}"),
            version: self.version,
            principal,
            origin: SendOrigin {
                connection_id: self.connection_id,
                min_send_instant: self.min_send_instant,
                is_abandoned: self.connection_flags.has_flag(ConnectionFlag::Closed),
            },
            retries_refusals: self.connection_flags.has_flag(ConnectionFlag::RetriesRefusals),
            connection_flags: self.connection_flags.clone(),
        }
    }
}
