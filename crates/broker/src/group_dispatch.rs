//! Passes a connection's group request to this node's coordinator, or to the proxy.

use std::any::Any;
use std::io;
use std::sync::Arc;

use forklog_access::OriginTracker;
use forklog_groups::{ConnectionFlag, ConnectionFlags};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{ApiKey, OffsetDeleteResponse};

use crate::broker_aliases::check_group_listing;
use crate::client::Client;
use crate::client_profile::ClientLibrary;
use crate::group_caller::GroupCaller;
use crate::group_listing::check_broker_list;
use crate::group_proxy::{ProxiedRequest, proxy_request};

/// Call it before the request is decoded.
pub(crate) fn prepare_group_request(
    client: &Client,
    connection_flags: &ConnectionFlags,
    key: ApiKey,
) -> io::Result<()> {
    if client.profile.retries_group_refusals() {
        connection_flags.set_flag(ConnectionFlag::RetriesRefusals);
    }
    if client.profile.keeps_unanswered_offsets() {
        connection_flags.set_flag(ConnectionFlag::KeepsUnansweredOffsets);
    }
    let is_retried = client.profile.retries_group_request(key);
    connection_flags.update_flag(ConnectionFlag::RetriesRequest, is_retried);
    connection_flags.update_flag(
        ConnectionFlag::RetriesUnavailableCoordinator,
        is_retried && client.profile.get_library() == ClientLibrary::Sarama,
    );
    if key == ApiKey::ListGroups {
        check_group_listing(client)?;
        check_broker_list(client)?;
    }
    Ok(())
}

/// Fails, and so closes the connection, if `response` is a refusal that the client would not retry.
pub(crate) fn check_group_response(client: &Client, response: &dyn Any) -> io::Result<()> {
    let is_refusal = (response.downcast_ref::<OffsetDeleteResponse>()).is_some_and(|response| {
        response.error_code == ResponseError::CoordinatorLoadInProgress.code()
    });
    match is_refusal && client.profile.retries_offset_deletion_only_after_close() {
        true => Err(io::Error::other("the client must repeat its OffsetDelete request")),
        false => Ok(()),
    }
}

pub(crate) async fn answer_group_request<R: ProxiedRequest>(
    client: &Client,
    connection_flags: &Arc<ConnectionFlags>,
    origin_tracker: &mut OriginTracker,
    version: i16,
    request: R,
) -> R::Response {
    let send_bound = origin_tracker.get_send_bound();
    let caller = GroupCaller {
        broker: &client.broker,
        principal: &client.principal,
        client_id: &client.client_id,
        remote_address: &client.remote_address,
        origin: origin_tracker.get_origin(),
        connection_id: origin_tracker.get_connection_id(),
        min_send_instant: send_bound.instant,
        connection_flags,
        is_forklog_client: client.profile.is_forklog_client(),
        version,
    };
    // Java's Admin repeats only the request that failed, and merges the responses by group ID.
    let lists_all_groups = request.requests_all_groups()
        || R::KEY == ApiKey::ListGroups as i16
            && client.profile.get_library() == ClientLibrary::Java;
    if !lists_all_groups && !client.access.cluster.config.is_replay_node() {
        return request.coordinate(&caller).await;
    }
    let proxy =
        proxy_request(client, &caller, send_bound.time_since_boot, request, lists_all_groups);
    let (response, is_settled) = Box::pin(proxy).await;
    if !is_settled {
        origin_tracker.change_connection_id();
    }
    response
}
