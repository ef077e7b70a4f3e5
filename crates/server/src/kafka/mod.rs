//! The Kafka protocol.

mod authorized_operations;
mod configs;
mod connection;
mod discovery;
mod dispatch;
mod fetch;
mod groups;
mod handshake;
mod late_group_requests;
mod log_dirs;
mod metadata;
mod offsets;
mod paced_output;
mod partitions;
mod produce;
mod producer_ids;
mod request_reader;
mod topic_pipeline;
mod topics;
mod versions;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use forklog_core::catalog::CatalogTime;
use forklog_core::{ShardId, TopicId};
use forklog_env::{Pool, Stream};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::protocol::StrBytes;
use tokio::time::Instant;
use uuid::Uuid;

use self::connection::Connection;
use self::groups::Coordinators;
pub(crate) use self::groups::find_group_shard;
pub(crate) use self::produce::{
    DirectAppend, PendingOutput, check_replica_capacity, handle_direct_append, propose_entry,
    wait_for_results,
};
use crate::controller::TopicKey;
use crate::error::{RequestError, Result};
use crate::forks::{Access, Principal, Target};
use crate::node::{Node, TrafficClass};
use crate::security::ConnectionSlot;

/// Kafka answers in order, so production waits this long at most for fork work on its connection.
const SHARED_CONNECTION_TIMEOUT: Duration = Duration::from_millis(25);
/// A request for a topic's leaders waits this long at most for the forks that it also names.
const SHARED_METADATA_TIMEOUT: Duration = Duration::from_millis(200);
/// Below the request timeouts of clients.
const FORK_WORK_TIMEOUT: Duration = Duration::from_secs(8);
/// The longest wait for memory. Under overload each request is admitted just before this timeout, and
/// its work is lost unless time remains for it.
const FORK_ADMISSION_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct Broker {
    node: Arc<Node>,
    coordinators: Coordinators,
    /// Production's and the agents'.
    group_histories: [Mutex<late_group_requests::GroupRequestHistory>; 2],
}

impl Broker {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            coordinators: Coordinators::new(&node),
            group_histories: Default::default(),
            node,
        })
    }

    pub fn serve_client(
        self: &Arc<Self>,
        stream: Box<dyn Stream>,
        remote_address: String,
        min_connect_time: CatalogTime,
    ) {
        let Some(slot) = ConnectionSlot::reserve(&self.node) else { return };
        let client = Client {
            node: self.node.clone(),
            principal: self.node.identify_client(""),
            client_id: "".into(),
            remote_address,
            has_production_traffic: false,
            has_fork_traffic: false,
            is_forklog_client: false,
            accept_time: Instant::now(),
            reported_loss_time: self.node.gossip.get_view().silent_loss_time,
        };
        // The first request decides the pool, so that agents' connections never reach production.
        self.node.environment.spawn(
            Pool::Background,
            Connection::new(self.clone(), client, min_connect_time).start(stream, slot),
        );
    }
}

/// Who is on a connection, and what it has been used for.
#[derive(Clone)]
struct Client {
    node: Arc<Node>,
    /// Until the handshake has ended, it is that of `client_id`, and must not be used.
    principal: Principal,
    client_id: Arc<str>,
    remote_address: String,
    has_production_traffic: bool,
    has_fork_traffic: bool,
    /// It began with ApiVersions 0, as `forklog-client` does, which finds silent nodes by itself.
    is_forklog_client: bool,
    accept_time: Instant,
    /// The last silent loss of a node that needs no further error on this connection.
    reported_loss_time: Option<Instant>,
}

impl Client {
    /// The class whose threads should serve the connection.
    fn get_class(&self) -> TrafficClass {
        let is_fork =
            self.principal.is_agent() || (self.has_fork_traffic && !self.has_production_traffic);
        if is_fork { TrafficClass::Fork } else { TrafficClass::Production }
    }

    fn record_use(&mut self, target: &Target) {
        match self.principal.get_class(target) {
            TrafficClass::Production => self.has_production_traffic = true,
            TrafficClass::Fork => self.has_fork_traffic = true,
        }
    }

    fn get_fork_deadline(&self) -> Instant {
        Instant::now()
            + if self.has_production_traffic {
                SHARED_CONNECTION_TIMEOUT
            } else {
                FORK_WORK_TIMEOUT
            }
    }

    /// Resolves all `keys` with at most one controller round, and records a use of each target.
    async fn resolve_all(
        &mut self,
        keys: impl IntoIterator<Item = Result<TopicKey>>,
        access: Access,
    ) -> Vec<Result<Target>> {
        let (node, mut names_topic) = (self.node.clone(), false);
        let start = |key: Result<TopicKey>| {
            let key = key?;
            names_topic |= node.find_topic(&key).is_some();
            Ok(node.resolve(&self.principal, key, access))
        };
        let resolutions: Vec<Result<_>> = keys.into_iter().map(start).collect();
        let is_production = names_topic && !self.principal.is_agent();
        self.has_production_traffic |= is_production && access.is_use();
        let mut deadline = self.get_fork_deadline();
        if is_production {
            deadline = deadline.min(Instant::now() + SHARED_METADATA_TIMEOUT);
        }
        let mut targets = Vec::with_capacity(resolutions.len());
        for resolution in resolutions {
            let target = async { finish_fork_work(deadline, resolution?).await }.await;
            if let Ok(target) = &target
                && access.is_use()
            {
                self.record_use(target);
            }
            targets.push(target);
        }
        let mut refusals = Vec::from_iter(targets.iter_mut().filter_map(|target| {
            target.as_mut().err().filter(|error| error.is(ResponseError::TopicAuthorizationFailed))
        }));
        if !refusals.is_empty()
            && let Err(error) = Box::pin(node.confirm_grants(&self.principal)).await
        {
            refusals.iter_mut().for_each(|refusal| **refusal = error.clone());
        }
        targets
    }

    /// Call it for each target that a request changes by name.
    async fn check_name_not_reused(&self, target: &Target) -> Result<()> {
        let check = self.node.check_name_not_reused(&self.principal, target);
        if target.is_fork() {
            Box::pin(finish_fork_work(self.get_fork_deadline(), check)).await
        } else {
            check.await
        }
    }

    fn encode_topic_id(&self, topic_id: TopicId) -> Uuid {
        self.node.encode_topic_id(topic_id)
    }

    /// Requests name a topic by its ID, or by its name if the ID is nil.
    fn create_key(&self, name: &str, uuid: Uuid) -> Result<TopicKey> {
        if uuid.is_nil() {
            return crate::topics::check_reference(name).map(|()| TopicKey::Name(name.to_owned()));
        }
        let (cluster_uid, topic_id) = uuid.as_u64_pair();
        match self.node.map.load().cluster_uid {
            0 => Err(RequestError::not_leader(crate::membership::explain_missing_map(&self.node))),
            own_uid if own_uid == cluster_uid => Ok(TopicKey::Id(topic_id)),
            _ => Err(RequestError::new(
                ResponseError::UnknownTopicId,
                "the topic ID is of another cluster",
            )),
        }
    }

    /// The leader's ID and epoch, if another node is known to lead the shard.
    fn find_other_leader(&self, target: &Target, shard_id: ShardId) -> Option<(i32, i32)> {
        let view = self.node.gossip.get_view();
        let shard = view.get_shard(shard_id);
        let leader = shard.leader.filter(|&leader| leader != self.node.config.node_id)?;
        Some((leader as i32, target.get_leader_epoch(&self.node.map.load(), shard.term)))
    }
}

impl crate::cluster::ClusterView {
    /// The live nodes: ID, host, port and rack. A node without a majority may itself be cut off, so
    /// it also lists the absent ones.
    fn list_brokers(&self) -> Vec<(i32, StrBytes, i32, Option<StrBytes>)> {
        let describe = |(node_id, report): (&u32, &Arc<crate::cluster::NodeReport>)| {
            let (host, port) = report.kafka_address.rsplit_once(':')?;
            let host = host.trim_start_matches('[').trim_end_matches(']');
            Some((
                *node_id as i32,
                host.to_owned().into(),
                port.parse().ok()?,
                report.rack.clone().map(Into::into),
            ))
        };
        let absent = self.absent_nodes.iter().filter(|_| !self.has_majority);
        let absent = absent.map(|(node_id, absence)| (node_id, &absence.last_report));
        self.live_nodes.iter().chain(absent).filter_map(describe).collect()
    }
}

impl Node {
    fn encode_topic_id(&self, topic_id: TopicId) -> Uuid {
        Uuid::from_u64_pair(self.map.load().cluster_uid, topic_id)
    }
}

/// Kafka has a type with these four fields for each response that lists brokers.
macro_rules! describe_brokers {
    ($view:expr, $type:ty, $with_id:ident) => {{
        let describe = |(id, host, port, rack): (i32, _, _, _)| {
            <$type>::default().$with_id(id.into()).with_host(host).with_port(port).with_rack(rack)
        };
        $view.list_brokers().into_iter().map(describe).collect()
    }};
}
use describe_brokers;

/// Gives up on work that has no effect yet, with an error that every client retries.
async fn finish_fork_work<T>(
    deadline: Instant,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = tokio::time::timeout_at(deadline, work).await;
    result.unwrap_or_else(|_| Err(create_delay_error()))
}

fn create_delay_error() -> RequestError {
    RequestError::not_leader("fork work is delayed by load; retry")
}

/// The error code and message of a response.
fn split_error<T>(result: &Result<T>) -> (i16, Option<StrBytes>) {
    result
        .as_ref()
        .err()
        .map_or((0, None), |error| (error.code, Some(error.message.clone().into())))
}
