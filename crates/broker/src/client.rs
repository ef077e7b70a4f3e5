//! The context of a request: who has sent it, and the resolution of its names. A handler is a
//! function of a [`Client`] and a decoded request.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use forklog_access::{LogAccess, Permission, Principal, check_reference};
use forklog_cluster::protocol::TopicKey;
use forklog_cluster::{ClientRoutes, PeerClockReadings, RequestError, Result, TrafficClass};
use forklog_core::{ShardId, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{FORK_WORK_TIMEOUT, Target};
use tokio::time::Instant;
use uuid::Uuid;

use crate::broker::Broker;
use crate::client_profile::ClientProfile;
use crate::deadlines::{SHARED_CONNECTION_TIMEOUT, SHARED_METADATA_TIMEOUT, finish_fork_work};
use crate::discovery::DiscoveryState;
use crate::named_controller::NamedController;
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
    /// It has carried a batch of a producer that can use broker aliases.
    pub can_use_aliases: bool,
    pub profile: ClientProfile,
    pub discovery: DiscoveryState,
    pub named_controller: NamedController,
    pub accept_time: Instant,
    /// No request after the handshake was sent before this catalog index.
    pub handshake_index: Option<u64>,
    /// From the group requests that this node has forwarded.
    pub peer_clock_readings: Arc<PeerClockReadings>,
    /// Set once a request was refused as late.
    late_refusal_flag: Arc<AtomicBool>,
    /// An administrator has asked for its own new password, so only [`Self::check_principal`] ends the
    /// connection after a change of the user.
    pub has_own_password_reset: Arc<AtomicBool>,
    /// Not 0 while the connection has added to an open transaction of kafkajs, whose commit can be refused
    /// on another connection.
    pub min_idle_timeout_ms: Arc<AtomicU64>,
}

impl Client {
    pub fn new(broker: Arc<Broker>, remote_address: String) -> Self {
        let access = broker.operations.access.clone();
        Self {
            principal: access.security.identify_client(""),
            client_id: "".into(),
            remote_address,
            has_production_traffic: false,
            has_fork_traffic: false,
            can_use_aliases: false,
            profile: ClientProfile::default(),
            accept_time: Instant::now(),
            handshake_index: None,
            named_controller: NamedController::default(),
            discovery: DiscoveryState::new(&access.cluster),
            peer_clock_readings: Arc::default(),
            late_refusal_flag: Arc::default(),
            has_own_password_reset: Arc::default(),
            min_idle_timeout_ms: Arc::default(),
            broker,
            access,
        }
    }

    /// Without authentication, the client ID selects the principal.
    pub fn set_client_id(&mut self, client_id: &str) {
        if client_id != &*self.client_id {
            self.client_id = client_id.into();
            if !self.principal.is_authenticated() {
                self.principal = self.access.security.identify_client(client_id);
            }
        }
    }

    /// Call it before each request, and before a response that has waited for records. The task that
    /// closes a changed user's connections runs only four times a second.
    pub async fn check_principal(&self) -> io::Result<()> {
        let cluster = &self.access.cluster;
        // Without the lease, each partition gets a retriable error.
        let _ = cluster.wait_for_map_lease().await;
        let result = self.principal.confirm_unchanged(cluster).await;
        result.map_err(|error| io::Error::new(io::ErrorKind::ConnectionAborted, error.message))
    }

    /// The refused requests are unread, so they count as a use of all the principal's forks.
    pub fn refuse_for_memory(&self, reason: String) -> io::Error {
        self.access.directory.uses.record_use(self.principal.create_fork_use(None));
        self.refuse_connection(reason)
    }

    pub fn refuse_connection(&self, reason: String) -> io::Error {
        self.access.security.metrics.record_refused_connection(&reason);
        io::Error::new(io::ErrorKind::OutOfMemory, reason)
    }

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
        if is_refused_as_late(&result) {
            self.record_late_refusal();
        }
        result
    }

    pub fn record_late_refusal(&self) {
        self.late_refusal_flag.store(true, Ordering::Relaxed);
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
        self.access.cluster.create_routes(self.prefers_replay_nodes())
    }

    pub fn prefers_replay_nodes(&self) -> bool {
        self.principal.is_agent() || self.access.cluster.config.is_replay_node()
    }

    /// The leader's ID and epoch, if another storage node is known to lead the shard. A client of the
    /// replay nodes gets none, so that it refreshes its brokers too.
    pub fn find_other_leader(&self, target: &Target, shard_id: ShardId) -> Option<(i32, i32)> {
        let (routes, config) = (self.create_routes(), &self.access.cluster.config);
        let leader = routes.find_shard_leader(shard_id).1.filter(|&leader| {
            leader != config.node_id && !config.is_replay_node() && !routes.are_to_replay_nodes()
        })?;
        let epoch = target.get_leader_epoch(routes.get_leader_version(shard_id));
        Some((leader as i32, epoch))
    }
}
