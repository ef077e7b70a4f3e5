//! What Metadata answers for a name that cannot be resolved, without the controller or under load.
//!
//! aiokafka and kafka-python take a name without partitions for a deleted one, and give up their
//! positions. Their producers and Java's block in `send` for it. Every client keeps its metadata after a failed request.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;

use forklog_access::Permission;
use forklog_cluster::protocol::TopicKey;
use forklog_cluster::{RequestError, Result};
use forklog_logs::{Target, look_up_unconfirmed};
use futures::future::{Either, select};
use tokio::time::{sleep, timeout};

use crate::client::Client;
use crate::deadlines::SHARED_METADATA_TIMEOUT;

/// The answer of one of the controller's replicas, which can be behind.
#[derive(Default)]
pub(crate) struct UnconfirmedTargets {
    catalog_index: u64,
    /// By the key that the client sent. `None` is a missing name.
    targets: BTreeMap<TopicKey, Option<Target>>,
}

fn get_stored_key(client: &Client, key: &TopicKey) -> TopicKey {
    match key {
        TopicKey::Name(name) => TopicKey::Name(client.principal.get_stored_name(name.clone())),
        key => key.clone(),
    }
}

/// Resolves `keys`. If that is slow or fails, also asks the controller's replicas about them.
pub(crate) async fn resolve_metadata_keys(
    client: &mut Client,
    version: i16,
    keys: Vec<Result<TopicKey>>,
) -> (Vec<Result<Target>>, UnconfirmedTargets) {
    let (access, mut absent_keys) = (client.access.clone(), Vec::new());
    if client.profile.forgets_partitions_after_error(version) && !client.principal.is_agent() {
        absent_keys.extend(keys.iter().flatten().cloned());
        absent_keys.retain(|key| access.directory.find_topic(key).is_none());
    }
    let names_topic = keys.iter().flatten().count() > absent_keys.len();
    if absent_keys.is_empty() || !(names_topic || client.has_production_traffic) {
        let targets = client.resolve_all(keys, Permission::Inspect).await;
        return (targets, UnconfirmedTargets::default());
    }
    let stored_keys = Vec::from_iter(absent_keys.iter().map(|key| get_stored_key(client, key)));
    let delay = SHARED_METADATA_TIMEOUT / 2;
    let query_replicas = || timeout(delay, look_up_unconfirmed(&access.cluster, &stored_keys));
    let resolution = pin!(client.resolve_all(keys, Permission::Inspect));
    let (targets, answer) = match select(resolution, pin!(sleep(delay))).await {
        Either::Left((targets, _)) if targets.iter().any(is_unresolved) => {
            (targets, query_replicas().await)
        }
        Either::Left((targets, _)) => (targets, Ok(None)),
        Either::Right((_, resolution)) => tokio::join!(biased; resolution, query_replicas()),
    };
    let (catalog_index, found) = answer.ok().flatten().unwrap_or_default();
    let found = absent_keys.into_iter().zip(found).collect();
    (targets, UnconfirmedTargets { catalog_index, targets: found })
}

/// Answers a `key` whose resolution failed with `error`: with the count of its partitions, which
/// have no leader, or with `None` for `LEADER_NOT_AVAILABLE`. An error closes the connection.
///
/// Only a client that needs the leaders of a production topic gets a response. An aiokafka
/// consumer gets none while nothing is known of the name, since it would discard its positions in
/// all topics; it asks each other node next.
pub(crate) fn describe_unresolved_name(
    client: &Client,
    version: i16,
    (key, error): (&TopicKey, RequestError),
    is_production: bool,
    unconfirmed: &UnconfirmedTargets,
) -> io::Result<Option<u32>> {
    if client.profile.is_forklog_metadata_request(version) {
        return Ok(None);
    }
    if !is_production {
        return Err(io::Error::other(error.message));
    }
    if !client.profile.forgets_partitions_after_error(version) {
        return Ok(None);
    }
    let cached = client.access.directory.find_last_known_fork(&get_stored_key(client, key));
    let target = match (cached, unconfirmed.targets.get(key)) {
        (Some(Target::Fork { catalog_index, .. }), Some(target))
            if catalog_index <= unconfirmed.catalog_index =>
        {
            target.clone()
        }
        (Some(fork), _) => Some(fork),
        (None, Some(target)) => target.clone(),
        (None, None) if client.profile.may_be_aiokafka_consumer(version, &client.client_id) => {
            return Err(io::Error::other(error.message));
        }
        (None, None) => None,
    };
    let is_visible = |target: &_| client.principal.authorize(Permission::Inspect, target).is_ok();
    Ok(target.filter(is_visible).map(|target| target.get_placement().partition_count))
}

/// Whether `resolution` failed without showing if its name exists.
pub(crate) fn is_unresolved(resolution: &Result<Target>) -> bool {
    resolution.as_ref().is_err_and(|error| error.is_retriable() && !error.is_not_found())
}
