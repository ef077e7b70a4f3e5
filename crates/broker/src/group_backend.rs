//! Connects the group coordinators to the shards. A group's coordinator is its shard's leader.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_access::{LogAccess, Permission, Principal};
use forklog_admission::{ForkWork, MemoryUse};
use forklog_cluster::protocol::{GetCopiedOffsets, TopicKey};
use forklog_cluster::{RequestError, TrafficClass, find_group_shard};
use forklog_core::catalog::ForkScope;
use forklog_core::shard::{ProducerEpoch, Shard, ShardCommand, TransactionCommand};
use forklog_env::Pool;
use forklog_groups::{
    BackendError, CommittedOffset, ConsumerSettings, Coordinator, GroupBackend, GroupCommand,
    GroupKey, GroupQuota, GroupSnapshot, GroupStore, PartitionId, Permit, RequestEffects,
    ResolvedLog, TopicReference, TransactionalProducer,
};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;
use forklog_operations::{clamp_copied_offsets, clamp_truncated_offsets};
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::replicas::{GroupRead, GroupStorage};
use crate::responses::encode_topic_id;

/// A command up to this size is paid for by the admission of its request, and by `charge_write`.
const MAX_SMALL_WRITE_BYTES: usize = 16 << 10;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The copies of a subscribed name, and its resolution in progress.
const RESOLVED_NAME_BYTES: usize = 1024;

pub(crate) struct Backend {
    access: Arc<LogAccess>,
    storage: Arc<dyn GroupStorage>,
    class: TrafficClass,
}

pub(crate) struct Coordinators {
    production: Arc<Coordinator<Backend>>,
    agents: Arc<Coordinator<Backend>>,
}

impl Coordinators {
    pub fn new(access: &Arc<LogAccess>, storage: &Arc<dyn GroupStorage>) -> Self {
        let settings = ConsumerSettings {
            heartbeat_interval: Duration::from_millis(
                access.cluster.config.group_consumer_heartbeat_interval_ms,
            ),
            session_timeout: Duration::from_millis(
                access.cluster.config.group_consumer_session_timeout_ms,
            ),
        };
        let create = |pool, class| {
            Coordinator::new(
                access.cluster.environment.clone(),
                pool,
                settings,
                Backend { access: access.clone(), storage: storage.clone(), class },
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

/// Returns the result of `read`, which `queue_read` passes to the storage.
async fn run_read<T: Send + 'static>(
    read: impl FnOnce(&Shard) -> T + Send + 'static,
    queue_read: impl FnOnce(GroupRead),
) -> Result<T, BackendError> {
    let (reply, result) = oneshot::channel();
    queue_read(Box::new(move |shard| drop(reply.send(read(shard)))));
    result.await.map_err(|_| BackendError::NotCoordinator)
}

impl Backend {
    /// Admits `byte_count` bytes as a fork append. A task of the fork pool holds the permit, because
    /// production's threads must not take the locks of admission.
    async fn admit_as_append(&self, namespace: &str, byte_count: usize) -> Permit {
        let key = forklog_env::HashSet::<()>::default().hasher().hash_one(namespace);
        let (admission, (sender, receiver)) = (self.access.admission.clone(), oneshot::channel());
        let holder = self.access.cluster.environment.spawn_with_handle(Pool::Fork, async move {
            let staged = admission.stage_append(key, 1, byte_count).await;
            let _permit = admission.admit_append(staged).await;
            let _ = sender.send(());
            std::future::pending::<()>().await;
        });
        let _ = receiver.await;
        Box::new(holder)
    }

    /// Returns each target that the principal can see, and whether it has `permission` to it.
    async fn resolve_keys(
        &self,
        principal: &Principal,
        keys: impl Iterator<Item = TopicKey>,
        permission: Permission,
    ) -> Result<Vec<Option<(Target, bool)>>, BackendError> {
        let is_forbidden = |error: &RequestError| error.is(ResponseError::TopicAuthorizationFailed);
        let resolutions: Vec<_> = keys
            .map(|key| (self.access.names.resolve(principal, key.clone(), permission), key))
            .collect();
        let (mut targets, mut has_refusal) = (Vec::new(), false);
        for (resolution, key) in resolutions {
            let (result, has_access) = match resolution.await {
                Err(error) if is_forbidden(&error) => {
                    has_refusal = true;
                    (self.access.names.resolve(principal, key, Permission::Inspect).await, false)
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
        find_group_shard(&self.access.cluster.map.load(), key)
    }

    fn lacks_member_history(&self) -> bool {
        // Unique IDs and that history came with the same version.
        !self.access.cluster.map.load().has_unique_id
    }

    fn get_restored_uid(&self) -> Option<u64> {
        let map = self.access.cluster.map.load();
        map.is_restored().then_some(map.cluster_uid)
    }

    fn get_leader_term(&self, shard_id: u32) -> Option<u64> {
        self.access.cluster.check_cluster_time().ok()?;
        self.storage.get_leader_term(shard_id)
    }

    fn get_term_start(&self, shard_id: u32, term: u64) -> Option<Instant> {
        self.storage.get_term_start(shard_id, term)
    }

    fn list_led_shards(&self) -> Vec<u32> {
        self.storage.list_led_shards()
    }

    async fn read_store<T: Send + 'static>(
        &self,
        shard_id: u32,
        term: u64,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> Result<T, BackendError> {
        let read = move |shard: &Shard| read(shard.get_groups());
        run_read(read, |read| self.storage.read_confirmed(self.class, shard_id, term, read)).await
    }

    async fn read_group(
        &self,
        shard_id: u32,
        term: u64,
        key: GroupKey,
    ) -> Result<GroupSnapshot, BackendError> {
        let read = move |shard: &Shard| {
            let staged = shard.iter_staged_offsets(&key);
            let unstable_partitions =
                staged.flat_map(|staged| staged.offsets.keys().copied()).collect();
            GroupSnapshot {
                group: shard.get_groups().get_group(&key).cloned(),
                unstable_partitions,
            }
        };
        run_read(read, |read| self.storage.read_confirmed(self.class, shard_id, term, read)).await
    }

    async fn peek_store<T: Send + 'static>(
        &self,
        shard_id: u32,
        _term: u64,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> Result<T, BackendError> {
        let read = move |shard: &Shard| read(shard.get_groups());
        run_read(read, |read| self.storage.read_local(TrafficClass::Fork, shard_id, read)).await
    }

    async fn filter_closed_topics(
        &self,
        shard_id: u32,
        topic_ids: Vec<u64>,
    ) -> Result<BTreeSet<u64>, BackendError> {
        let read = move |shard: &Shard| {
            topic_ids.into_iter().filter(|&id| shard.is_topic_closed(id)).collect()
        };
        run_read(read, |read| self.storage.read_local(self.class, shard_id, read)).await
    }

    /// Divides the node's budget by its share of the shards that hold groups. All replicas keep
    /// offsets, while most of a member's state is on the leader.
    fn get_quota(&self) -> GroupQuota {
        let (map, budget) = (self.access.cluster.map.load(), &self.access.admission.memory.budget);
        let node_count = map.topology.iter_members().count().max(1);
        let led_shard_count = map.list_coordinator_shards().len().div_ceil(node_count).max(1);
        GroupQuota {
            offset_bytes: budget.fork_offsets as usize / (led_shard_count * node_count.min(3)),
            member_bytes: budget.fork_members as usize / led_shard_count,
        }
    }

    fn charge_write(&self, principal: &Principal, byte_count: usize) {
        if byte_count <= MAX_SMALL_WRITE_BYTES {
            self.access.admission.pacer.charge_work(principal.key, ForkWork::Append { byte_count });
        }
    }

    async fn admit_write(&self, shard_id: u32, namespace: &str, byte_count: usize) -> Permit {
        let is_small = byte_count <= MAX_SMALL_WRITE_BYTES;
        loop {
            let permit = match is_small {
                true => Box::new(()),
                false => self.admit_as_append(namespace, byte_count).await,
            };
            if !self.storage.is_backlogged(shard_id, is_small).await {
                return permit;
            }
            drop(permit);
            sleep(BACKLOG_POLL_INTERVAL).await;
        }
    }

    async fn admit_request_part(&self, principal: &Principal) {
        self.access.admit_fork_work(principal, ForkWork::Request).await;
    }

    async fn reserve_names(&self, principal: &Principal, name_count: usize) -> Permit {
        let byte_count = if principal.is_agent() { name_count * RESOLVED_NAME_BYTES } else { 0 };
        let memory_use = MemoryUse::PartitionQuery;
        Box::new(self.access.reserve_memory_if_large(principal, memory_use, byte_count).await)
    }

    fn list_topic_ids(&self) -> Vec<u64> {
        self.access.cluster.map.load().iter_topics().map(|topic| topic.placement.root_id).collect()
    }

    fn commit_command(
        &self,
        shard_id: u32,
        term: u64,
        mut command: GroupCommand,
    ) -> BoxFuture<'static, Result<(), BackendError>> {
        let view = self.access.cluster.gossip.get_view();
        let time_ms = match command {
            GroupCommand::ExpireGroups => view.clock.get_expiry_time_ms().unwrap_or(0),
            _ => view.clock.get_append_time_ms(),
        };
        if let GroupCommand::CommitOffsets { offsets, .. } = &mut command
            && !self.access.cluster.supports(forklog_core::Feature::ShortOffsetRetention)
        {
            offsets.iter_mut().for_each(|(_, offset)| offset.retention_ms = None);
        }
        if let GroupCommand::StoreConsumers { group_epoch, .. }
        | GroupCommand::StoreConsumersWithSilences { group_epoch, .. } = &mut command
            && !self.access.cluster.supports(forklog_core::Feature::EpochFloors)
        {
            *group_epoch = 0;
        }
        if !self.access.cluster.supports(forklog_core::Feature::ResetMarks) {
            match &mut command {
                GroupCommand::CommitOffsets { offsets, .. }
                | GroupCommand::CommitRetainedOffsets { offsets, .. } => {
                    offsets.iter_mut().for_each(|(_, offset)| offset.is_reset = false);
                }
                GroupCommand::ClearMemberships { marks_offsets, .. } => *marks_offsets = false,
                GroupCommand::StoreMembership { records_history, .. } => *records_history = false,
                _ => {}
            }
        }
        let command = ShardCommand::Group { time_ms, command };
        self.storage.commit_command(self.class, shard_id, term, &command)
    }

    fn stage_offsets(
        &self,
        shard_id: u32,
        term: u64,
        producer: TransactionalProducer,
        (group_key, offsets): (GroupKey, Vec<(PartitionId, CommittedOffset)>),
    ) -> BoxFuture<'static, Result<(), BackendError>> {
        let TransactionalProducer { transactional_id, producer_id, epoch, origin, checks_aborts } =
            producer;
        // The request may precede an abort. The coordinator has already checked it against earlier terms.
        let effects = RequestEffects::for_transaction(&group_key, Some((producer_id, epoch)));
        if checks_aborts
            && self.access.cluster.group_aborts.has_change_since(&effects, origin.min_send_instant)
        {
            let error = BackendError::Refused(ResponseError::CoordinatorLoadInProgress);
            return Box::pin(async move { Err(error) });
        }
        let producer = ProducerEpoch { producer_id, epoch };
        let command = ShardCommand::Transaction {
            time_ms: self.access.cluster.gossip.get_view().clock.get_append_time_ms(),
            command: Box::new(TransactionCommand::StageOffsets {
                group_key,
                transactional_id,
                producer,
                offsets,
            }),
        };
        self.storage.commit_command(self.class, shard_id, term, &command)
    }

    fn get_topics_version(&self) -> u64 {
        self.access.cluster.map.load().version
    }

    fn record_uses(&self, principal: &Principal, names: &BTreeSet<String>) {
        let is_fork = |name: &&String| {
            self.find_topic_id(&principal.get_stored_name((*name).clone())).is_none()
        };
        let uses = names.iter().filter(is_fork).map(|name| principal.create_fork_use(Some(name)));
        self.access.directory.uses.record_uses(principal.get_fork_scope(), uses);
    }

    fn find_topic_id(&self, name: &str) -> Option<u64> {
        Some(self.access.cluster.map.load().get_topic(name)?.placement.root_id)
    }

    fn list_topic_names(&self, filter: impl Fn(&str) -> bool) -> Vec<String> {
        let map = self.access.cluster.map.load();
        map.iter_topics().map(|topic| &topic.name).filter(|name| filter(name)).cloned().collect()
    }

    fn can_use_group(&self, principal: &Principal, group_id: &str) -> bool {
        principal.can_use_group(group_id)
    }

    async fn confirm_grants(&self, principal: &Principal) -> Result<(), BackendError> {
        self.access.confirmer.confirm_grants(principal).await.map_err(|_| BackendError::Unavailable)
    }

    fn is_topic_forbidden(&self, principal: &Principal, name: &str) -> bool {
        let key = TopicKey::Name(principal.get_stored_name(name.to_owned()));
        let topic = self.access.directory.find_topic(&key).map(Target::Topic);
        topic.is_some_and(|topic| {
            principal
                .authorize(Permission::Use, &topic)
                .is_err_and(|error| error.is(ResponseError::TopicAuthorizationFailed))
        })
    }

    fn can_see_all_forks(&self, principal: &Principal) -> bool {
        matches!(principal.get_fork_scope(), ForkScope::All)
    }

    async fn list_fork_names(&self, principal: &Principal) -> Result<Vec<String>, BackendError> {
        let forks = self
            .access
            .names
            .list_own_forks(principal)
            .await
            .map_err(|_| BackendError::Unavailable)?;
        Ok(forks.iter().map(|fork| principal.get_visible_name(fork).into()).collect())
    }

    async fn get_initial_offsets(
        &self,
        principal: &Principal,
        group_id: &str,
        is_selected: &(dyn Fn(PartitionId) -> bool + Sync),
        names_partitions: bool,
    ) -> Result<Vec<(PartitionId, i64, String)>, BackendError> {
        let Some(branch) = principal.get_branch() else { return Ok(Vec::new()) };
        let query = GetCopiedOffsets {
            branch_id: branch.id,
            group_id: Some(group_id.into()),
            includes_missing: names_partitions
                && self.access.cluster.supports(forklog_core::Feature::CompleteCopiedOffsets),
        };
        let groups = self.access.cluster.query_catalog(query).await;
        let mut groups = groups.map_err(|_| BackendError::Unavailable)?;
        for offsets in groups.values_mut() {
            offsets.retain(|copied| is_selected(copied.partition));
        }
        let result = clamp_copied_offsets(&self.access, principal, &mut groups).await;
        result.map_err(|_| BackendError::Unavailable)?;
        let offsets = groups.into_values().flatten();
        Ok(offsets.map(|copied| (copied.partition, copied.offset, copied.metadata)).collect())
    }

    async fn clamp_truncated_offsets(
        &self,
        principal: &Principal,
        offsets: Vec<(PartitionId, &mut CommittedOffset)>,
    ) -> Result<(), BackendError> {
        let result = clamp_truncated_offsets(&self.access, principal, offsets).await;
        result.map_err(|_| BackendError::Unavailable)
    }

    fn encode_topic_id(&self, topic_id: u64) -> Uuid {
        encode_topic_id(&self.access.cluster, topic_id)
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
        let targets = self.resolve_keys(principal, keys.into_iter(), Permission::Use).await?;
        for (target, _) in targets.iter().flatten() {
            let result = self.access.guards.check_name_not_reused(principal, target).await;
            result.map_err(|_| BackendError::Unavailable)?;
        }
        let to_log = |(target, is_readable): (Target, bool)| ResolvedLog {
            is_readable,
            topic: to_reference(&target),
            // sarama keeps the epoch of a dropped topic, which is then not that of a lost one.
            epoch: Some(match target.may_have_predecessor() {
                true => target.get_log_epoch().with_last_skipped_id(0),
                false => target.get_log_epoch(),
            }),
            first_offset: target.get_source(0).first_offset,
            may_have_predecessor: target.may_have_predecessor(),
        };
        Ok(targets.into_iter().map(|target| target.map(to_log)).collect())
    }

    async fn resolve_topic_names(
        &self,
        principal: &Principal,
        ids: &[u64],
    ) -> Result<Vec<Option<String>>, BackendError> {
        let targets = self
            .resolve_keys(principal, ids.iter().copied().map(TopicKey::Id), Permission::Inspect)
            .await?;
        Ok(targets
            .into_iter()
            .map(|target| Some(principal.get_visible_name(&target?.0).to_owned()))
            .collect())
    }
}
