//! The coordination of one shard's groups during one term: loading, timers and replication.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use forklog_env::{Environment, Pool};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::classic::{ClassicGroup, JoinOrder};
use crate::quota::NamespaceOwners;
use crate::request_history::{RequestEffects, RequestHistory};
use crate::stored_group::Header;
use crate::table::{GroupTable, PendingWrite, ScopeWrite};
use crate::{
    CommittedOffset, ConsumerSettings, GroupBackend, GroupCommand, GroupKey, GroupSnapshot,
    GroupStore, KafkaResult, PartitionId, Permit, SendOrigin, StoredGroup, TransactionalProducer,
    list_stored_groups,
};

const LOAD_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A member sends no heartbeat while its commit waits, so this is well below usual session timeouts.
const COMMIT_ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);
/// Kafka's default `offsets.retention.check.interval.ms`.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// While an offset has a retention below the default.
const SHORT_EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What all shards of a coordinator share.
pub struct Dependencies<B> {
    pub environment: Environment,
    pub pool: Pool,
    pub settings: ConsumerSettings,
    pub backend: B,
    pub history: RequestHistory,
}

pub struct Shard<B> {
    pub dependencies: Arc<Dependencies<B>>,
    id: u32,
    pub term: u64,
    term_start: Instant,
    static_join_count: AtomicU64,
    /// See [`Self::reserve_offsets`].
    pub reserved_bytes: AtomicUsize,
    pub namespace_owners: Mutex<NamespaceOwners>,
    loaded: OnceCell<()>,
    /// `None` once the term has ended.
    table: Mutex<Option<GroupTable>>,
    deadline_advanced: Notify,
    command_enqueued: Notify,
    /// An offset with a retention below the default is in the store.
    pub retention_shortened: Notify,
}

impl<B: GroupBackend> Shard<B> {
    pub fn new(dependencies: Arc<Dependencies<B>>, id: u32, term: u64) -> Arc<Self> {
        Arc::new(Self {
            term_start: dependencies.backend.get_term_start(id, term).unwrap_or_else(Instant::now),
            dependencies,
            id,
            term,
            reserved_bytes: AtomicUsize::new(0),
            namespace_owners: Mutex::default(),
            static_join_count: AtomicU64::new(0),
            loaded: OnceCell::new(),
            table: Mutex::new(Some(GroupTable::default())),
            deadline_advanced: Notify::new(),
            command_enqueued: Notify::new(),
            retention_shortened: Notify::new(),
        })
    }

    /// Runs until it is cancelled.
    pub async fn run_timers(self: Arc<Self>) {
        while self.load_groups().await.is_err() {
            sleep(LOAD_RETRY_DELAY).await;
        }
        futures::future::join(self.run_group_timers(), self.run_expiry_timer()).await;
    }

    /// Drops the groups, which fails their held replies.
    pub fn close(&self) {
        self.table.lock().take();
    }

    /// Restores the stored memberships, once. The coordinator on [`Pool::Fork`] owns the agents'
    /// namespaces and the other one owns production's, so no session is timed by both.
    pub async fn load_groups(self: &Arc<Self>) -> KafkaResult<()> {
        let load = || async {
            if let Some(cluster_uid) = self.dependencies.backend.get_restored_uid() {
                let command = GroupCommand::ClearMemberships { cluster_uid, marks_offsets: true };
                self.commit_command(command).await?;
            }
            let is_production = self.dependencies.pool != Pool::Fork;
            // Production's namespace is the empty string, which sorts first.
            let first_namespace = if is_production { "" } else { "\0" };
            let is_owned = |key: &GroupKey| key.is_production() == is_production;
            let mut groups = self.list_groups(first_namespace, is_owned).await?;
            groups.retain(|(_, group)| group.has_members());
            let settings = self.dependencies.settings;
            let epoch_floor = self.read_store(GroupStore::get_epoch_floor).await?;
            self.lock_table(|table, now| {
                table.epoch_floor = epoch_floor;
                for (key, stored) in groups {
                    for (&scope, membership) in &stored.memberships {
                        let restored_group = ClassicGroup::restore(membership, now);
                        table.update_group(&key, scope, |group| group.classic = restored_group);
                    }
                    for ((scope, member_id), record) in stored.consumers.clone() {
                        table.index_consumer(&key, &member_id, scope);
                        let silence_ms =
                            stored.silences.get(&scope).and_then(|s| s.get(&member_id));
                        let silence = Duration::from_millis((*silence_ms.unwrap_or(&0)).into());
                        table.update_group(&key, scope, |group| {
                            group
                                .consumer
                                .restore_member(member_id, record, silence, settings, now);
                        });
                    }
                }
                Ok(())
            })
        };
        self.loaded.get_or_try_init(load).await.copied()
    }

    /// Runs `access` under the shard's lock. The writes that it causes are enqueued under the same
    /// lock, so the store applies commands in the order in which they were validated.
    pub fn lock_table<T>(
        self: &Arc<Self>,
        access: impl FnOnce(&mut GroupTable, Instant) -> KafkaResult<T>,
    ) -> KafkaResult<T> {
        let mut guard = self.table.lock();
        let table = guard.as_mut().ok_or(ResponseError::NotCoordinator)?;
        let previous_deadline = table.get_next_deadline();
        // After a pause, a queued request must not renew a session before its timer runs.
        let now = Instant::now();
        table.handle_timeouts(now);
        let result = access(table, now);
        for (write, command) in table.take_writes() {
            self.start_write(write, command);
        }
        for write in table.take_pending_writes() {
            self.dependencies
                .environment
                .spawn(self.dependencies.pool, self.clone().admit_write(write));
        }
        if let Some(deadline) = table.get_next_deadline()
            && previous_deadline.is_none_or(|previous| deadline < previous)
        {
            self.deadline_advanced.notify_one();
        }
        result
    }

    /// See [`RequestHistory::admit_request`]. Call it in the [`Self::lock_table`] that makes the change,
    /// or a request that waits in between could follow its retry.
    pub fn admit_request(&self, origin: SendOrigin, effects: &RequestEffects) -> KafkaResult<()> {
        self.dependencies.history.admit_request(origin, effects, self.term_start)
    }

    /// Records that the connection's member has left while it was still a member.
    pub fn record_leave(&self, key: &GroupKey, origin: SendOrigin) {
        self.dependencies.history.record_leave(key, origin.connection_id);
    }

    /// Whether no other connection has changed the group's offsets since [`Self::record_leave`].
    pub fn is_unchanged_since_leave(
        &self,
        key: &GroupKey,
        effects: &RequestEffects,
        origin: SendOrigin,
    ) -> bool {
        let history = &self.dependencies.history;
        history.is_unchanged_since_leave(key, effects, origin.connection_id, self.term_start)
    }

    /// Call it in [`Self::lock_table`].
    pub fn allocate_join_order(&self) -> JoinOrder {
        (self.id, self.term, self.static_join_count.fetch_add(1, Ordering::Relaxed))
    }

    /// See [`GroupBackend::read_store`].
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> KafkaResult<T> {
        Ok(self.dependencies.backend.read_store(self.id, self.term, read).await?)
    }

    /// See [`GroupBackend::peek_store`].
    pub async fn peek_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> KafkaResult<T> {
        Ok(self.dependencies.backend.peek_store(self.id, self.term, read).await?)
    }

    /// See [`GroupBackend::filter_closed_topics`].
    pub async fn filter_closed_topics(&self, topic_ids: Vec<u64>) -> KafkaResult<BTreeSet<u64>> {
        if topic_ids.is_empty() {
            return Ok(BTreeSet::new());
        }
        Ok(self.dependencies.backend.filter_closed_topics(self.id, topic_ids).await?)
    }

    /// See [`list_stored_groups`]. It omits the groups that a split has moved, and not yet deleted.
    pub async fn list_groups(
        &self,
        first_namespace: &str,
        is_selected: impl Fn(&GroupKey) -> bool,
    ) -> KafkaResult<Vec<(GroupKey, Arc<StoredGroup>)>> {
        let read_page = |key| self.read_store(move |store| store.list_groups_from(&key));
        let mut groups = list_stored_groups(first_namespace, is_selected, read_page).await?;
        groups.retain(|(key, _)| self.dependencies.backend.get_shard_id(key) == Some(self.id));
        Ok(groups)
    }

    /// `None` if the group is not in the store.
    pub async fn read_header(&self, key: &GroupKey) -> KafkaResult<Option<Header>> {
        let key = key.clone();
        self.read_store(move |store| Some(store.get_group(&key)?.header.clone())).await
    }

    /// See [`GroupBackend::commit_command`].
    pub fn commit_command(&self, command: GroupCommand) -> BoxFuture<'static, KafkaResult<()>> {
        self.command_enqueued.notify_one();
        self.dependencies.backend.commit_command(self.id, self.term, command).err_into().boxed()
    }

    /// Waits until a fork-class commit of `byte_count` bytes may be enqueued.
    pub async fn admit_commit(&self, key: &GroupKey, byte_count: usize) -> KafkaResult<Permit> {
        let admission = self.dependencies.backend.admit_write(self.id, &key.namespace, byte_count);
        let result = timeout(COMMIT_ADMISSION_TIMEOUT, admission).await;
        result.map_err(|_| ResponseError::CoordinatorLoadInProgress)
    }

    /// See [`GroupBackend::read_group`].
    pub async fn read_group(&self, key: GroupKey) -> KafkaResult<GroupSnapshot> {
        Ok(self.dependencies.backend.read_group(self.id, self.term, key).await?)
    }

    /// See [`GroupBackend::stage_offsets`].
    pub fn stage_offsets(
        &self,
        producer: TransactionalProducer,
        offsets: (GroupKey, Vec<(PartitionId, CommittedOffset)>),
    ) -> BoxFuture<'static, KafkaResult<()>> {
        self.command_enqueued.notify_one();
        self.dependencies
            .backend
            .stage_offsets(self.id, self.term, producer, offsets)
            .err_into()
            .boxed()
    }

    /// Holds `permit` until `commit` ends, also if the result is dropped.
    pub fn hold_permit(
        &self,
        commit: BoxFuture<'static, KafkaResult<()>>,
        permit: Option<Permit>,
    ) -> BoxFuture<'static, KafkaResult<()>> {
        let Some(permit) = permit else { return commit };
        let commit = commit.shared();
        let release = commit.clone().map(|_| drop(permit));
        self.dependencies.environment.spawn(self.dependencies.pool, release);
        commit.boxed()
    }

    fn admit_write(self: Arc<Self>, mut write: PendingWrite) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let backend = &self.dependencies.backend;
            let permit = tokio::select! {
                biased;
                () = write.cancellation.closed() => return,
                permit = backend.admit_write(self.id, &write.key.namespace, write.byte_count) => permit,
            };
            // This fails only after `close`.
            let _ = self.lock_table(|table, _| {
                table.start_admitted_write(&write, permit);
                Ok(())
            });
        })
    }

    fn start_write(self: &Arc<Self>, write: ScopeWrite, command: GroupCommand) {
        let commit = self.commit_command(command);
        let shard = self.clone();
        self.dependencies.environment.spawn(self.dependencies.pool, async move {
            let result = commit.await;
            // This fails only after `close`, which has already failed the held replies.
            let _ = shard.lock_table(|table, now| {
                table.finish_write(&write, result, now);
                Ok(())
            });
        });
    }

    async fn run_group_timers(self: &Arc<Self>) {
        while let Ok(next_deadline) = self.lock_table(|table, _| Ok(table.get_next_deadline())) {
            let deadline_advanced = self.deadline_advanced.notified();
            match next_deadline {
                Some(deadline) => _ = timeout_at(deadline, deadline_advanced).await,
                None => deadline_advanced.await,
            }
        }
    }

    async fn run_expiry_timer(&self) {
        loop {
            let next_expiry_ms = self.expire_groups().await;
            if self.peek_store(GroupStore::has_short_retention).await == Ok(true) {
                sleep(SHORT_EXPIRY_CHECK_INTERVAL).await;
                continue;
            }
            // Only a command can leave a group without members.
            if next_expiry_ms == Ok(None) {
                self.command_enqueued.notified().await;
            }
            let _ = timeout(EXPIRY_CHECK_INTERVAL, self.retention_shortened.notified()).await;
        }
    }

    /// Deletes the expired offsets, and returns the wall time at which the next one expires.
    async fn expire_groups(&self) -> KafkaResult<Option<i64>> {
        let now_ms = self.dependencies.environment.get_wall_time_ms();
        let mut previous_expiry = None;
        loop {
            let expiry = self.read_store(GroupStore::get_next_expiry).await?;
            let expiry_ms = expiry.as_ref().map(|(expiry_ms, _)| *expiry_ms);
            // The store decides by the replicated time, which may be behind this node's clock.
            if expiry_ms.is_none_or(|ms| ms > now_ms) || expiry == previous_expiry {
                return Ok(expiry_ms);
            }
            previous_expiry = expiry;
            self.commit_command(GroupCommand::ExpireGroups).await?;
        }
    }
}
