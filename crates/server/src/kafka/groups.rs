//! Connects the group coordinators to the shards. A group's coordinator is its shard's leader.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::catalog::ForkScope;
use forklog_core::shard::ShardCommand;
use forklog_core::{ShardId, encode};
use forklog_env::Pool;
use forklog_groups::{
    BackendError, ConsumerSettings, Coordinator, GroupBackend, GroupCommand, GroupKey, GroupQuota,
    GroupStore, PartitionId, ResolvedLog, TopicReference,
};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{
    BrokerId, FindCoordinatorRequest, FindCoordinatorResponse, find_coordinator_response,
};
use forklog_kafka::protocol::protocol::StrBytes;
use forklog_replication::Priority;
use futures::future::BoxFuture;
use uuid::Uuid;

use super::Client;
use crate::branches::get_initial_offsets;
use crate::controller::TopicKey;
use crate::error::RequestError;
use crate::fork_uses::ForkUse;
use crate::forks::{Access, ForkWork, Principal, Target};
use crate::node::{Node, TrafficClass};

const GROUP_KEY_TYPE: i8 = 0;

pub(super) struct Backend {
    node: Arc<Node>,
    class: TrafficClass,
}

pub(super) struct Coordinators {
    production: Arc<Coordinator<Backend>>,
    agents: Arc<Coordinator<Backend>>,
}

impl Coordinators {
    pub fn new(node: &Arc<Node>) -> Self {
        let settings = ConsumerSettings {
            heartbeat_interval: Duration::from_millis(
                node.config.group_consumer_heartbeat_interval_ms,
            ),
            session_timeout: Duration::from_millis(node.config.group_consumer_session_timeout_ms),
        };
        let create = |pool, class| {
            Coordinator::new(
                node.environment.clone(),
                pool,
                settings,
                Backend { node: node.clone(), class },
            )
        };
        Self {
            production: create(Pool::Production, TrafficClass::Production),
            agents: create(Pool::Fork, TrafficClass::Fork),
        }
    }

    pub fn select(&self, principal: &Principal) -> &Coordinator<Backend> {
        if principal.is_agent() { &self.agents } else { &self.production }
    }
}

/// Part of the stored format: groups are found by this hash, which is FNV-1a.
pub(crate) fn find_group_shard(node: &Node, key: &GroupKey) -> Option<ShardId> {
    let bytes = key.namespace.bytes().chain([0]).chain(key.group_id.bytes());
    let hash =
        bytes.fold(0x811c_9dc5u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    hash.checked_rem(node.map.load().topology.initial_shard_count)
}

impl Backend {
    /// Returns each target that the principal can see, and whether it has `access` to it.
    async fn resolve_keys(
        &self,
        principal: &Principal,
        keys: impl Iterator<Item = TopicKey>,
        access: Access,
    ) -> Result<Vec<Option<(Target, bool)>>, BackendError> {
        let is_forbidden = |error: &RequestError| error.is(ResponseError::TopicAuthorizationFailed);
        let resolutions: Vec<_> =
            keys.map(|key| (self.node.resolve(principal, key.clone(), access), key)).collect();
        let (mut targets, mut has_refusal) = (Vec::new(), false);
        for (resolution, key) in resolutions {
            let (result, has_access) = match resolution.await {
                Err(error) if is_forbidden(&error) => {
                    has_refusal = true;
                    (self.node.resolve(principal, key, Access::Inspect).await, false)
                }
                result => (result, true),
            };
            targets.push(match result {
                Ok(target) => Some((target, has_access)),
                Err(error) if error.is_not_found() || is_forbidden(&error) => None,
                Err(_) => return Err(BackendError::Unavailable),
            });
        }
        if has_refusal {
            self.confirm_grants(principal).await?;
        }
        Ok(targets)
    }
}

#[async_trait]
impl GroupBackend for Backend {
    type Principal = Principal;

    fn get_shard_id(&self, key: &GroupKey) -> Option<u32> {
        find_group_shard(&self.node, key)
    }

    fn get_leader_term(&self, shard_id: u32) -> Option<u64> {
        self.node.check_cluster_time().ok()?;
        self.node
            .shards
            .get_status()
            .get(&shard_id)
            .filter(|status| status.is_established_leader)
            .map(|status| status.term)
    }

    fn list_led_shards(&self) -> Vec<u32> {
        self.node.list_led_shards()
    }

    async fn read_store<T: Send + 'static>(
        &self,
        shard_id: u32,
        term: u64,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> Result<T, BackendError> {
        let result = self.node.shards.read_confirmed(
            self.class.get_priority(),
            shard_id,
            move |machine, current_term| {
                (current_term == term).then(|| read(machine.shard.get_groups()))
            },
        );
        result.await.ok().flatten().ok_or(BackendError::NotCoordinator)
    }

    async fn peek_store<T: Send + 'static>(
        &self,
        shard_id: u32,
        _term: u64,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> Result<T, BackendError> {
        let result = self
            .node
            .access_shard(Priority::Low, shard_id, |machine| read(machine.shard.get_groups()));
        result.await.map_err(|_| BackendError::NotCoordinator)
    }

    /// Divides the node's budget by its share of the shards that hold groups. All replicas keep
    /// offsets, while most of a member's state is on the leader.
    fn get_quota(&self) -> GroupQuota {
        let (topology, budget) = (&self.node.map.load().topology, &self.node.memory.budget);
        let node_count = topology.iter_members().count().max(1);
        let led_shard_count = (topology.initial_shard_count as usize).div_ceil(node_count).max(1);
        GroupQuota {
            offset_bytes: budget.fork_offsets as usize / (led_shard_count * node_count.min(3)),
            member_bytes: budget.fork_members as usize / led_shard_count,
        }
    }

    fn charge_write(&self, principal: &Principal, byte_count: usize) {
        self.node.admission.pacer.charge_work(principal.key, ForkWork::Append { byte_count });
    }

    fn list_topic_ids(&self) -> Vec<u64> {
        self.node.map.load().iter_topics().map(|topic| topic.placement.root_id).collect()
    }

    fn commit_command(
        &self,
        shard_id: u32,
        term: u64,
        command: GroupCommand,
    ) -> BoxFuture<'static, Result<(), BackendError>> {
        let view = self.node.gossip.get_view();
        let time_ms = match command {
            GroupCommand::ExpireGroups => view.clock.get_expiry_time_ms().unwrap_or(0),
            _ => view.clock.get_append_time_ms(),
        };
        let command = ShardCommand::Group { time_ms, command };
        let result = self.node.shards.propose(
            self.class.get_priority(),
            shard_id,
            Some(term),
            encode(&command),
        );
        Box::pin(async move {
            result.await.map(drop).map_err(|error| match error {
                forklog_replication::ReplicaError::NotLeader => BackendError::NotCoordinator,
                forklog_replication::ReplicaError::OutcomeUnknown => BackendError::Unavailable,
            })
        })
    }

    fn get_topics_version(&self) -> u64 {
        self.node.map.load().version
    }

    fn record_use(&self, principal: &Principal, name: &str) {
        if self.find_topic_id(&principal.get_stored_name(name.into())).is_none() {
            self.node.resolver.uses.record_use(ForkUse::from_name(principal, Some(name)));
        }
    }

    fn find_topic_id(&self, name: &str) -> Option<u64> {
        Some(self.node.map.load().get_topic(name)?.placement.root_id)
    }

    fn list_topic_names(&self, filter: impl Fn(&str) -> bool) -> Vec<String> {
        let map = self.node.map.load();
        map.iter_topics().map(|topic| &topic.name).filter(|name| filter(name)).cloned().collect()
    }

    fn can_use_group(&self, principal: &Principal, group_id: &str) -> bool {
        principal.can_use_group(group_id)
    }

    async fn confirm_grants(&self, principal: &Principal) -> Result<(), BackendError> {
        self.node.confirm_grants(principal).await.map_err(|_| BackendError::Unavailable)
    }

    fn is_topic_forbidden(&self, principal: &Principal, name: &str) -> bool {
        let key = TopicKey::Name(principal.get_stored_name(name.to_owned()));
        let topic = self.node.find_topic(&key).map(Target::Topic);
        topic.is_some_and(|topic| {
            principal
                .authorize(Access::Use, &topic)
                .is_err_and(|error| error.is(ResponseError::TopicAuthorizationFailed))
        })
    }

    fn can_see_all_forks(&self, principal: &Principal) -> bool {
        matches!(principal.get_fork_scope(), ForkScope::All)
    }

    async fn list_fork_names(&self, principal: &Principal) -> Result<Vec<String>, BackendError> {
        let forks =
            self.node.list_own_forks(principal).await.map_err(|_| BackendError::Unavailable)?;
        Ok(forks.iter().map(|fork| principal.get_visible_name(fork).into()).collect())
    }

    async fn get_initial_offsets(
        &self,
        principal: &Principal,
        group_id: &str,
    ) -> Result<Vec<(PartitionId, i64)>, BackendError> {
        let Some(branch) = principal.get_branch() else { return Ok(Vec::new()) };
        let groups =
            get_initial_offsets(&self.node, principal, branch.id, Some(group_id.into())).await;
        Ok(groups.map_err(|_| BackendError::Unavailable)?.into_values().flatten().collect())
    }

    fn encode_topic_id(&self, topic_id: u64) -> Uuid {
        self.node.encode_topic_id(topic_id)
    }

    async fn resolve_topics(
        &self,
        principal: &Principal,
        names: &[&str],
    ) -> Result<Vec<Option<ResolvedLog>>, BackendError> {
        let keys: Vec<_> = names.iter().map(|name| TopicKey::Name((*name).to_owned())).collect();
        let to_reference = |target: &Target| TopicReference {
            id: target.get_id(),
            // A branch's forks are its topics, so its groups have one scope, like production's.
            is_fork: target.is_fork() && principal.get_branch().is_none(),
            partition_count: target.get_placement().partition_count,
        };
        let targets = self.resolve_keys(principal, keys.into_iter(), Access::Use).await?;
        for (target, _) in targets.iter().flatten() {
            let result = self.node.check_name_not_reused(principal, target).await;
            result.map_err(|_| BackendError::Unavailable)?;
        }
        let map = self.node.map.load();
        let to_log = |(target, is_readable): (Target, bool)| ResolvedLog {
            is_readable,
            topic: to_reference(&target),
            epoch: target.get_log_epoch(&map),
        };
        Ok(targets.into_iter().map(|target| target.map(to_log)).collect())
    }

    async fn resolve_topic_names(
        &self,
        principal: &Principal,
        ids: &[u64],
    ) -> Result<Vec<Option<String>>, BackendError> {
        let targets = self
            .resolve_keys(principal, ids.iter().copied().map(TopicKey::Id), Access::Inspect)
            .await?;
        Ok(targets
            .into_iter()
            .map(|target| Some(principal.get_visible_name(&target?.0).to_owned()))
            .collect())
    }
}

impl Client {
    fn find_group_coordinator(
        &self,
        key_type: i8,
        group_id: StrBytes,
    ) -> find_coordinator_response::Coordinator {
        let key = GroupKey {
            namespace: self.principal.get_group_namespace(),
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
        if let Err(error) = self.principal.authorize_group(&key.group_id) {
            return entry
                .with_error_code(error.code)
                .with_error_message(Some(error.message.into()));
        }
        let leader = find_group_shard(&self.node, &key)
            .and_then(|shard_id| self.node.gossip.get_view().get_shard(shard_id).leader);
        let brokers = self.node.gossip.get_view().list_brokers();
        match brokers.into_iter().find(|(node_id, ..)| Some(*node_id as u32) == leader) {
            Some((node_id, host, port, _)) => entry
                .with_node_id(BrokerId(node_id))
                .with_host(host)
                .with_port(port)
                .with_error_message(None),
            None => entry.with_error_code(ResponseError::CoordinatorNotAvailable.code()),
        }
    }

    pub(super) async fn find_coordinator(
        &self,
        version: i16,
        request: FindCoordinatorRequest,
    ) -> FindCoordinatorResponse {
        let find = |group_id| self.find_group_coordinator(request.key_type, group_id);
        let group_ids = if version >= 4 { request.coordinator_keys } else { vec![request.key] };
        let mut entries = Vec::from_iter(group_ids.into_iter().map(find));
        let refusal_code = ResponseError::GroupAuthorizationFailed.code();
        if entries.iter().any(|entry| entry.error_code == refusal_code)
            && self.node.confirm_grants(&self.principal).await.is_err()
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
}
