//! FindCoordinator. The coordinator of a group or a transactional ID is its shard's leader, or the
//! replay node that is its proxy.

use forklog_cluster::{RequestError, Result};
use forklog_groups::GroupKey;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{
    BrokerId, FindCoordinatorRequest, FindCoordinatorResponse, find_coordinator_response,
};

use crate::client::Client;
use crate::responses::list_brokers;
use crate::transactions::{authorize_key, record_lookup};

pub(crate) const GROUP_KEY_TYPE: i8 = 0;
const TRANSACTION_KEY_TYPE: i8 = 1;

/// Authorizes the group or the transactional ID `name`, and returns the hash that selects its shard.
async fn authorize_name(client: &Client, key_type: i8, name: &str) -> Result<u32> {
    let Client { access, principal, .. } = client;
    match key_type {
        GROUP_KEY_TYPE => {
            principal.authorize_group(name)?;
            let namespace = principal.get_group_namespace();
            Ok(GroupKey { namespace, group_id: name.to_owned() }.compute_hash())
        }
        TRANSACTION_KEY_TYPE => Ok(authorize_key(access, principal, name).await?.compute_hash()),
        // Clients retry most errors indefinitely, and treat this one as fatal.
        _ => Err(RequestError::new(
            ResponseError::TransactionalIdAuthorizationFailed,
            format!("the coordinator type {key_type} is not supported"),
        )),
    }
}

fn describe_coordinator(
    client: &Client,
    key_hash: Result<u32>,
) -> find_coordinator_response::Coordinator {
    let entry =
        find_coordinator_response::Coordinator::default().with_node_id(BrokerId(-1)).with_port(-1);
    let routes = client.create_routes();
    let shard_id = match key_hash {
        Ok(key_hash) => routes.map.find_coordinator_shard(key_hash),
        Err(error) if error.is_retriable() => None,
        Err(error) => {
            return entry
                .with_error_code(error.code)
                .with_error_message(Some(error.message.into()));
        }
    };
    let leader = shard_id.and_then(|shard_id| routes.find_coordinator(shard_id));
    let brokers = list_brokers(&routes);
    match brokers.into_iter().find(|(node_id, ..)| Some(*node_id as u32) == leader) {
        Some((node_id, host, port, _)) => entry
            .with_node_id(BrokerId(node_id))
            .with_host(host)
            .with_port(port)
            .with_error_message(None),
        None => entry.with_error_code(ResponseError::CoordinatorNotAvailable.code()),
    }
}

pub(crate) async fn find_coordinator(
    client: &Client,
    version: i16,
    request: FindCoordinatorRequest,
) -> FindCoordinatorResponse {
    let names = if version >= 4 { request.coordinator_keys } else { vec![request.key] };
    let mut entries = Vec::with_capacity(names.len());
    for name in names {
        let key_hash = authorize_name(client, request.key_type, &name).await;
        let entry = describe_coordinator(client, key_hash);
        if request.key_type == TRANSACTION_KEY_TYPE && entry.error_code == 0 {
            record_lookup(client, version, &name, entry.node_id.0.cast_unsigned());
        }
        entries.push(entry.with_key(name));
    }
    let refusal_code = ResponseError::GroupAuthorizationFailed.code();
    if entries.iter().any(|entry| entry.error_code == refusal_code)
        && client.access.confirmer.confirm_grants(&client.principal).await.is_err()
    {
        for entry in entries.iter_mut().filter(|entry| entry.error_code == refusal_code) {
            entry.error_code = ResponseError::CoordinatorNotAvailable.code();
        }
    }
    if version >= 4 {
        return FindCoordinatorResponse::default().with_coordinators(entries);
    }
    let entry = entries.remove(0);
    FindCoordinatorResponse::default()
        .with_error_code(entry.error_code)
        .with_error_message(entry.error_message)
        .with_node_id(entry.node_id)
        .with_host(entry.host)
        .with_port(entry.port)
}
