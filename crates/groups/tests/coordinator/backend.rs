//! A one-shard backend whose leadership, replication and catalog the tests control.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use forklog_env::{Pool, Runtime};
use forklog_groups::{
    BackendError, GroupBackend, GroupCommand, GroupKey, GroupQuota, GroupStore, LogEpoch,
    PartitionId, Permit, ResolvedLog, TopicReference,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use uuid::Uuid;

type CommitSender = oneshot::Sender<Result<(), BackendError>>;

pub fn create_log_epoch(log_id: u64) -> LogEpoch {
    LogEpoch::new(log_id, [log_id; 2], true)
}

pub fn get_first_offset(log_id: u64) -> i64 {
    1000 * log_id as i64
}

#[derive(Default)]
pub struct BackendState {
    pub store: GroupStore,
    pub topics: BTreeMap<String, TopicReference>,
    /// Replaces `topics` when the controller confirms the cluster map.
    pub newer_topics: Option<BTreeMap<String, TopicReference>>,
    pub closed_topic_ids: BTreeSet<u64>,
    /// A topic without a grant, whose refusal the controller must confirm.
    pub forbidden_topic: Option<&'static str>,
    /// Whether patterns match forks, as an agent's do.
    pub lists_forks: bool,
    pub lacks_member_history: bool,
    pub is_controller_down: bool,
    /// Fails reads and commands while this node still believes that it leads.
    pub is_quorum_lost: bool,
    pub is_replication_paused: bool,
    /// No fork-class write is admitted.
    pub is_backlogged: bool,
    pub admitted_byte_counts: Vec<usize>,
    pub admitted_part_count: usize,
    pub reserved_name_counts: Vec<usize>,
    pub quota_bytes: Option<usize>,
    pub read_count: usize,
    /// The offsets that the branch has copied, and the partitions whose initial offset was computed.
    pub copied_offsets: Vec<(PartitionId, i64)>,
    pub computed_partitions: Vec<PartitionId>,
    term: Option<u64>,
    pending_commands: Vec<(GroupCommand, CommitSender)>,
}

#[derive(Clone)]
pub struct FakeBackend {
    pub state: Arc<Mutex<BackendState>>,
    leadership_changed: Arc<Notify>,
    start: Instant,
    nonce: Arc<AtomicU64>,
}

impl FakeBackend {
    pub fn new() -> Self {
        let state = Arc::new(Mutex::new(BackendState { term: Some(1), ..Default::default() }));
        Self {
            state,
            leadership_changed: Arc::default(),
            start: Instant::now(),
            nonce: Arc::default(),
        }
    }

    pub fn create_topic(&self, name: &str, id: u64, is_fork: bool) {
        let topic = TopicReference { id, is_fork, partition_count: 4 };
        self.state.lock().topics.insert(name.to_owned(), topic);
    }

    /// Discards the pending commands.
    pub fn set_term(&self, term: Option<u64>) {
        let mut state = self.state.lock();
        state.term = term;
        state.pending_commands.clear();
        state.is_replication_paused = false;
        self.leadership_changed.notify_one();
    }

    pub fn resume_replication(&self) {
        let mut state = self.state.lock();
        state.is_replication_paused = false;
        self.apply_pending_commands(&mut state);
    }

    fn apply_pending_commands(&self, state: &mut BackendState) {
        for (command, sender) in state.pending_commands.drain(..) {
            state.store.apply(command, self.get_wall_time_ms());
            let _ = sender.send(Ok(()));
        }
    }
}

impl BackendState {
    fn confirm_leadership(&self, term: u64) -> Result<(), BackendError> {
        if self.term != Some(term) {
            return Err(BackendError::NotCoordinator);
        }
        if self.is_quorum_lost { Err(BackendError::Unavailable) } else { Ok(()) }
    }
}

impl Runtime for FakeBackend {
    fn spawn(&self, _pool: Pool, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn get_wall_time_ms(&self) -> i64 {
        self.start.elapsed().as_millis() as i64
    }

    fn get_time_since_boot(&self) -> std::time::Duration {
        unreachable!("only a Raft leader reads this clock")
    }

    fn generate_random_u64(&self) -> u64 {
        self.nonce.fetch_add(1, Ordering::Relaxed)
    }

    fn stop_node(&self, reason: &str) {
        panic!("the node stopped: {reason}");
    }
}

#[async_trait]
impl GroupBackend for FakeBackend {
    type Principal = ();

    fn lacks_member_history(&self) -> bool {
        self.state.lock().lacks_member_history
    }

    fn get_shard_id(&self, _key: &GroupKey) -> Option<u32> {
        Some(0)
    }

    fn get_leader_term(&self, _shard_id: u32) -> Option<u64> {
        self.state.lock().term
    }

    fn list_led_shards(&self) -> Vec<u32> {
        self.state.lock().term.iter().map(|_| 0).collect()
    }

    async fn wait_for_leadership_change(&self) {
        self.leadership_changed.notified().await;
    }

    async fn read_store<T: Send + 'static>(
        &self,
        _shard_id: u32,
        term: u64,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> Result<T, BackendError> {
        let mut state = self.state.lock();
        state.read_count += 1;
        state.confirm_leadership(term).map(|()| read(&state.store))
    }

    async fn filter_closed_topics(
        &self,
        _shard_id: u32,
        topic_ids: Vec<u64>,
    ) -> Result<BTreeSet<u64>, BackendError> {
        Ok(&self.state.lock().closed_topic_ids & &BTreeSet::from_iter(topic_ids))
    }

    async fn confirm_grants(&self, (): &()) -> Result<(), BackendError> {
        let mut state = self.state.lock();
        if state.is_controller_down {
            return Err(BackendError::Unavailable);
        }
        if let Some(topics) = state.newer_topics.take() {
            state.topics = topics;
        }
        Ok(())
    }

    async fn admit_write(&self, _shard_id: u32, _namespace: &str, byte_count: usize) -> Permit {
        while self.state.lock().is_backlogged {
            crate::client::sleep_ms(10).await;
        }
        self.state.lock().admitted_byte_counts.push(byte_count);
        Box::new(())
    }

    async fn admit_request_part(&self, (): &()) {
        self.state.lock().admitted_part_count += 1;
    }

    async fn reserve_names(&self, (): &(), name_count: usize) -> Permit {
        self.state.lock().reserved_name_counts.push(name_count);
        Box::new(())
    }

    fn commit_command(
        &self,
        _shard_id: u32,
        term: u64,
        command: GroupCommand,
    ) -> BoxFuture<'static, Result<(), BackendError>> {
        let mut state = self.state.lock();
        if let Err(error) = state.confirm_leadership(term) {
            return std::future::ready(Err(error)).boxed();
        }
        let (sender, receiver) = oneshot::channel();
        state.pending_commands.push((command, sender));
        if !state.is_replication_paused {
            self.apply_pending_commands(&mut state);
        }
        receiver.map(|result| result.unwrap_or(Err(BackendError::NotCoordinator))).boxed()
    }

    fn get_topics_version(&self) -> u64 {
        let state = self.state.lock();
        state.topics.values().map(|topic| topic.id << 32 | u64::from(topic.partition_count)).sum()
    }

    fn get_quota(&self) -> GroupQuota {
        let max_bytes = self.state.lock().quota_bytes.unwrap_or(usize::MAX);
        GroupQuota { offset_bytes: max_bytes, member_bytes: max_bytes }
    }

    fn list_topic_ids(&self) -> Vec<u64> {
        self.state
            .lock()
            .topics
            .values()
            .filter(|topic| !topic.is_fork)
            .map(|topic| topic.id)
            .collect()
    }

    fn find_topic_id(&self, name: &str) -> Option<u64> {
        self.state.lock().topics.get(name).filter(|topic| !topic.is_fork).map(|topic| topic.id)
    }

    fn list_topic_names(&self, filter: impl Fn(&str) -> bool) -> Vec<String> {
        let state = self.state.lock();
        let topics = state.topics.iter().filter(|(name, topic)| !topic.is_fork && filter(name));
        topics.map(|(name, _)| name.clone()).collect()
    }

    fn is_topic_forbidden(&self, (): &(), name: &str) -> bool {
        self.state.lock().forbidden_topic == Some(name)
    }

    async fn list_fork_names(&self, (): &()) -> Result<Vec<String>, BackendError> {
        let state = self.state.lock();
        if state.lists_forks && state.is_controller_down {
            return Err(BackendError::Unavailable);
        }
        let forks = state.topics.iter().filter(|(_, topic)| topic.is_fork && state.lists_forks);
        Ok(forks.map(|(name, _)| name.clone()).collect())
    }

    async fn get_initial_offsets(
        &self,
        (): &(),
        _group_id: &str,
        is_selected: &(dyn Fn(PartitionId) -> bool + Sync),
        _names_partitions: bool,
    ) -> Result<Vec<(PartitionId, i64, String)>, BackendError> {
        let mut state = self.state.lock();
        let mut offsets = state.copied_offsets.clone();
        offsets.retain(|(partition, _)| is_selected(*partition));
        state.computed_partitions.extend(offsets.iter().map(|(partition, _)| partition));
        Ok(offsets.into_iter().map(|(id, offset)| (id, offset, String::new())).collect())
    }

    fn encode_topic_id(&self, topic_id: u64) -> Uuid {
        Uuid::from_u64_pair(1, topic_id)
    }

    async fn resolve_topics(
        &self,
        (): &(),
        names: &[&str],
    ) -> Result<Vec<Option<ResolvedLog>>, BackendError> {
        let (topics, is_controller_down) = {
            let state = self.state.lock();
            let topics: Vec<_> =
                names.iter().map(|name| state.topics.get(*name).copied()).collect();
            (topics, state.is_controller_down)
        };
        if is_controller_down && topics.iter().any(|topic| topic.is_none_or(|topic| topic.is_fork))
        {
            std::future::pending::<()>().await;
        }
        if is_controller_down && names.iter().any(|name| self.is_topic_forbidden(&(), name)) {
            return Err(BackendError::Unavailable);
        }
        let to_log = |topic: TopicReference| ResolvedLog {
            topic,
            epoch: Some(create_log_epoch(topic.id)),
            is_readable: true,
            first_offset: get_first_offset(topic.id),
            may_have_predecessor: true,
        };
        Ok(topics.into_iter().map(|topic| topic.map(to_log)).collect())
    }

    async fn resolve_topic_names(
        &self,
        (): &(),
        ids: &[u64],
    ) -> Result<Vec<Option<String>>, BackendError> {
        let state = self.state.lock();
        let find_name = |id: &u64| state.topics.iter().find(|(_, topic)| topic.id == *id);
        Ok(ids.iter().map(|id| find_name(id).map(|(name, _)| name.clone())).collect())
    }
}
