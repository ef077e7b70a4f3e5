//! FindCoordinator. A group's coordinator is its shard's leader, or the replay node that is its proxy.

use forklog_cluster::find_group_shard;
use forklog_groups::GroupKey;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{
    BrokerId, FindCoordinatorRequest, FindCoordinatorResponse, find_coordinator_response,
};
use forklog_kafka::protocol::protocol::StrBytes;

use crate::client::Client;
use crate::responses::list_brokers;

const GROUP_KEY_TYPE: i8 = 0;

fn find_group_coordinator(
    client: &Client,
    key_type: i8,
    group_id: StrBytes,
) -> find_coordinator_response::Coordinator {
    let key = GroupKey {
        namespace: client.principal.get_group_namespace(),
        group_id: group_id.to_string(),
    };
    let entry = find_coordinator_response::Coordinator::default()
        .with_key(group_id)
        .with_node_id(BrokerId(-1))
        .with_port(-1);
    if key_type != GROUP_KEY_TYPE {
        // Clients retry most errors indefinitely, and treat this one as fatal.
        let error = ResponseError::TransactionalIdAuthorizationFailed;
        return entry
            .with_error_code(error.code())
            .with_error_message(Some("transactions are not supported".into()));
    }
    if let Err(error) = client.principal.authorize_group(&key.group_id) {
        return entry.with_error_code(error.code).with_error_message(Some(error.message.into()));
    }
    let routes = client.create_routes();
    let leader =
        find_group_shard(&routes.map, &key).and_then(|shard_id| routes.find_coordinator(shard_id));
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
    let find = |group_id| find_group_coordinator(client, request.key_type, group_id);
    let group_ids = if version >= 4 { request.coordinator_keys } else { vec![request.key] };
    let mut entries = Vec::from_iter(group_ids.into_iter().map(find));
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
