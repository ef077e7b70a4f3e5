//! Who is on a connection, and the resolution of the names in its requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use forklog_access::{LogAccess, Permission, Principal, check_reference};
use forklog_cluster::protocol::TopicKey;
use forklog_cluster::{ClientRoutes, RequestError, Result, TrafficClass};
use forklog_core::{ShardId, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{FORK_WORK_TIMEOUT, Target};
use tokio::time::Instant;
use uuid::Uuid;

use crate::broker::Broker;
use crate::deadlines::{SHARED_CONNECTION_TIMEOUT, SHARED_METADATA_TIMEOUT, finish_fork_work};
use crate::responses::{encode_topic_id, is_refused_as_late};

/// Who is on a connection, and what it has been used for.
#[derive(Clone)]
pub(crate) struct Client {
    pub broker: Arc<Broker>,
    pub access: Arc<LogAccess>,
    /// Until the handshake has ended, it is that of `client_id`, and must not be used.
    pub principal: Principal,
    pub client_id: Arc<str>,
    pub remote_address: String,
    pub has_production_traffic: bool,
    pub has_fork_traffic: bool,
    /// It began with ApiVersions 0, as `forklog-client` does, which finds silent nodes by itself.
    pub is_forklog_client: bool,
    /// Like `is_forklog_client`, but it stays set for aiokafka.
    pub has_api_versions_0: bool,
    pub is_java_or_kafka_python: bool,
    /// It has sent a Produce request.
    pub has_produced: bool,
    /// Since when each of aiokafka's ListOffsets has named a partition that this node does not lead.
    pub misrouted_lookup_time: Option<Instant>,
    pub accept_time: Instant,
    /// Set once a request was refused as late.
    pub late_refusal_flag: Arc<AtomicBool>,
    /// The last silent loss of a node that needs no further error on this connection.
    pub reported_loss_time: Option<Instant>,
    /// Likewise, the last version of the set of replay nodes.
    pub reported_replay_version: u32,
}

impl Client {
    /// The class whose threads should serve the connection.
    pub fn get_class(&self) -> TrafficClass {
        let is_fork =
            self.principal.is_agent() || (self.has_fork_traffic && !self.has_production_traffic);
        if is_fork { TrafficClass::Fork } else { TrafficClass::Production }
    }

    pub fn record_use(&mut self, target: &Target) {
        match self.principal.get_class(target) {
            TrafficClass::Production => self.has_production_traffic = true,
            TrafficClass::Fork => self.has_fork_traffic = true,
        }
    }

    pub fn get_fork_deadline(&self) -> Instant {
        Instant::now()
            + if self.has_production_traffic {
                SHARED_CONNECTION_TIMEOUT
            } else {
                FORK_WORK_TIMEOUT
            }
    }

    /// Resolves all `keys` with at most one controller round, and records a use of each target.
    pub async fn resolve_all(
        &mut self,
        keys: impl IntoIterator<Item = Result<TopicKey>>,
        permission: Permission,
    ) -> Vec<Result<Target>> {
        let (access, mut names_topic) = (self.access.clone(), false);
        let start = |key: Result<TopicKey>| {
            let key = key?;
            names_topic |= access.directory.find_topic(&key).is_some();
            Ok(access.names.resolve(&self.principal, key, permission))
        };
        let resolutions: Vec<Result<_>> = keys.into_iter().map(start).collect();
        let is_production = names_topic && !self.principal.is_agent();
        self.has_production_traffic |= is_production && permission.is_use();
        let mut deadline = self.get_fork_deadline();
        if is_production {
            deadline = deadline.min(Instant::now() + SHARED_METADATA_TIMEOUT);
        }
        let mut targets = Vec::with_capacity(resolutions.len());
        for resolution in resolutions {
            let target = async { finish_fork_work(deadline, resolution?).await }.await;
            if let Ok(target) = &target
                && permission.is_use()
            {
                self.record_use(target);
            }
            targets.push(target);
        }
        let mut refusals = Vec::from_iter(targets.iter_mut().filter_map(|target| {
            target.as_mut().err().filter(|error| error.is(ResponseError::TopicAuthorizationFailed))
        }));
        if !refusals.is_empty()
            && let Err(error) = Box::pin(access.confirmer.confirm_grants(&self.principal)).await
        {
            refusals.iter_mut().for_each(|refusal| **refusal = error.clone());
        }
        targets
    }

    /// Call it for each target that a request changes by name.
    pub async fn check_name_not_reused(&self, target: &Target) -> Result<()> {
        let check = self.access.guards.check_name_not_reused(&self.principal, target);
        if target.is_fork() {
            Box::pin(finish_fork_work(self.get_fork_deadline(), check)).await
        } else {
            check.await
        }
    }

    /// A late request that is further back in the link looks like a retry if it arrives after the
    /// refusal. So the refusal ends the connection.
    pub fn handle_late_refusal<T>(&self, result: Result<T>) -> Result<T> {
        self.late_refusal_flag.fetch_or(is_refused_as_late(&result), Ordering::Relaxed);
        result
    }

    /// Whether the connection ends after the responses that are due.
    pub fn has_late_refusal(&self) -> bool {
        self.late_refusal_flag.load(Ordering::Relaxed)
    }

    pub fn encode_topic_id(&self, topic_id: TopicId) -> Uuid {
        encode_topic_id(&self.access.cluster, topic_id)
    }

    /// Requests name a topic by its ID, or by its name if the ID is nil.
    pub fn create_key(&self, name: &str, uuid: Uuid) -> Result<TopicKey> {
        if uuid.is_nil() {
            return check_reference(name).map(|()| TopicKey::Name(name.to_owned()));
        }
        let (cluster_uid, topic_id) = uuid.as_u64_pair();
        match self.access.cluster.map.load().cluster_uid {
            0 => {
                Err(RequestError::not_leader(self.broker.operations.control.explain_missing_map()))
            }
            own_uid if own_uid == cluster_uid => Ok(TopicKey::Id(topic_id)),
            _ => Err(RequestError::new(
                ResponseError::UnknownTopicId,
                "the topic ID is of another cluster",
            )),
        }
    }

    pub fn create_routes(&self) -> ClientRoutes {
        let cluster = &self.access.cluster;
        cluster.create_routes(self.principal.is_agent() || cluster.config.is_replay_node())
    }

    /// The leader's ID and epoch, if another storage node is known to lead the shard. A client of the
    /// replay nodes gets none, so that it refreshes its brokers too.
    pub fn find_other_leader(&self, target: &Target, shard_id: ShardId) -> Option<(i32, i32)> {
        let (routes, config) = (self.create_routes(), &self.access.cluster.config);
        let leader = routes.view.get_shard(shard_id).leader.filter(|&leader| {
            leader != config.node_id && !config.is_replay_node() && !routes.are_to_replay_nodes()
        })?;
        let epoch = target.get_leader_epoch(routes.get_leader_version(shard_id));
        Some((leader as i32, epoch))
    }
}
