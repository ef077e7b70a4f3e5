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

/// `forklog-client` sends this version of Metadata, and aiokafka an older one.
const FORKLOG_CLIENT_VERSION: i16 = 12;
/// The default `client_id` of aiokafka's producers starts with it.
const AIOKAFKA_PRODUCER_PREFIX: &str = "aiokafka-producer-";

/// The answer of one of the controller's replicas, which can be behind.
#[derive(Default)]
pub(crate) struct UnconfirmedTargets {
    catalog_index: u64,
    /// By the key that the client sent. `None` is a missing name.
    targets: BTreeMap<TopicKey, Option<Target>>,
}

impl Client {
    fn is_aiokafka(&self, metadata_version: i16) -> bool {
        self.has_api_versions_0 && metadata_version < FORKLOG_CLIENT_VERSION
    }

    fn is_known_producer(&self) -> bool {
        self.has_produced || self.client_id.starts_with(AIOKAFKA_PRODUCER_PREFIX)
    }

    /// Whether the client forgets the partitions of a name that has an error.
    fn needs_partitions(&self, metadata_version: i16) -> bool {
        self.is_java_or_kafka_python || self.is_aiokafka(metadata_version)
    }

    fn get_stored_key(&self, key: &TopicKey) -> TopicKey {
        match key {
            TopicKey::Name(name) => TopicKey::Name(self.principal.get_stored_name(name.clone())),
            key => key.clone(),
        }
    }

    /// Resolves `keys`. If that is slow or fails, also asks the controller's replicas about them.
    pub(crate) async fn resolve_metadata_keys(
        &mut self,
        version: i16,
        keys: Vec<Result<TopicKey>>,
    ) -> (Vec<Result<Target>>, UnconfirmedTargets) {
        let (access, mut absent_keys) = (self.access.clone(), Vec::new());
        if self.needs_partitions(version) && !self.principal.is_agent() {
            absent_keys.extend(keys.iter().flatten().cloned());
            absent_keys.retain(|key| access.directory.find_topic(key).is_none());
        }
        let names_topic = keys.iter().flatten().count() > absent_keys.len();
        if absent_keys.is_empty() || !(names_topic || self.has_production_traffic) {
            let targets = self.resolve_all(keys, Permission::Inspect).await;
            return (targets, UnconfirmedTargets::default());
        }
        let stored_keys = Vec::from_iter(absent_keys.iter().map(|key| self.get_stored_key(key)));
        let delay = SHARED_METADATA_TIMEOUT / 2;
        let query_replicas = || timeout(delay, look_up_unconfirmed(&access.cluster, &stored_keys));
        let resolution = pin!(self.resolve_all(keys, Permission::Inspect));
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
        &self,
        version: i16,
        (key, error): (&TopicKey, RequestError),
        is_production: bool,
        unconfirmed: &UnconfirmedTargets,
    ) -> io::Result<Option<u32>> {
        if self.is_forklog_client && version >= FORKLOG_CLIENT_VERSION {
            return Ok(None);
        }
        if !is_production {
            return Err(io::Error::other(error.message));
        }
        if !self.needs_partitions(version) {
            return Ok(None);
        }
        let cached = self.access.directory.find_last_known_fork(&self.get_stored_key(key));
        let target = match (cached, unconfirmed.targets.get(key)) {
            (Some(Target::Fork { catalog_index, .. }), Some(target))
                if catalog_index <= unconfirmed.catalog_index =>
            {
                target.clone()
            }
            (Some(fork), _) => Some(fork),
            (None, Some(target)) => target.clone(),
            (None, None) if self.is_aiokafka(version) && !self.is_known_producer() => {
                return Err(io::Error::other(error.message));
            }
            (None, None) => None,
        };
        let is_visible = |target: &_| self.principal.authorize(Permission::Inspect, target).is_ok();
        Ok(target.filter(is_visible).map(|target| target.get_placement().partition_count))
    }
}

/// Whether `resolution` failed without showing if its name exists.
pub(crate) fn is_unresolved(resolution: &Result<Target>) -> bool {
    resolution.as_ref().is_err_and(|error| error.is_retriable() && !error.is_not_found())
}
