//! What the coordinator needs from the server.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use kafka_protocol::ResponseError;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use uuid::Uuid;

use crate::limits::MAX_CLIENT_ID_BYTES;
use crate::{
    CommittedOffset, ConnectionFlag, ConnectionFlags, GroupCommand, GroupKey, GroupQuota,
    GroupStore, LogEpoch, PartitionId, SendOrigin, StoredGroup,
};

const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns its share of a budget when it is dropped.
pub type Permit = Box<dyn Send + Sync>;

/// The topic or fork that a name currently denotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicReference {
    pub id: u64,
    pub is_fork: bool,
    pub partition_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResolvedLog {
    pub topic: TopicReference,
    /// `None` while a node of the cluster may still send batches without it.
    pub epoch: Option<LogEpoch>,
    /// False if the sender sees it in Metadata, but may not read it.
    pub is_readable: bool,
    /// Of each partition. It is above 0 in a recreated topic.
    pub first_offset: i64,
    /// False if no earlier topic or fork had its name.
    pub may_have_predecessor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackendError {
    /// This node does not lead the shard in the given term.
    NotCoordinator,
    /// A transient failure. A command that fails with it may still be applied.
    Unavailable,
    /// The shard has refused a transaction's offsets.
    Refused(ResponseError),
}

impl From<BackendError> for ResponseError {
    fn from(error: BackendError) -> Self {
        match error {
            BackendError::NotCoordinator => Self::NotCoordinator,
            BackendError::Unavailable => Self::CoordinatorNotAvailable,
            BackendError::Refused(error) => error,
        }
    }
}

/// The producer of a TxnOffsetCommit request.
#[derive(Clone, Debug)]
pub struct TransactionalProducer {
    pub transactional_id: String,
    pub producer_id: i64,
    pub epoch: i16,
    pub origin: SendOrigin,
    /// Whether the request is refused if it can precede an abort. That is needless for a producer that
    /// sends an unanswered request's offsets again in its next transaction.
    pub checks_aborts: bool,
}

/// A group's offsets at one instant.
pub struct GroupSnapshot {
    pub group: Option<Arc<StoredGroup>>,
    /// The partitions for which an open transaction has an offset.
    pub unstable_partitions: BTreeSet<PartitionId>,
}

/// The sender and the API version of a request.
#[derive(Clone, Debug)]
pub struct RequestContext<P = ()> {
    pub principal: P,
    /// See [`GroupKey::namespace`].
    pub namespace: String,
    /// Namespaces with the same owner share its quota of offsets.
    pub owner: String,
    pub client_id: String,
    pub client_host: String,
    pub version: i16,
    pub connection_flags: Arc<ConnectionFlags>,
    pub origin: SendOrigin,
    /// The sender is known to repeat a request that is refused as late. A stock admin client does not,
    /// and its connection is usually idle while consumers commit, which makes its request look late.
    pub retries_refusals: bool,
}

impl<P> RequestContext<P> {
    /// Whether a wrong refusal harms no waiting sender.
    pub(crate) fn tolerates_refusal(&self) -> bool {
        self.retries_refusals
            || self.origin.is_abandoned
            || self.connection_flags.has_flag(ConnectionFlag::RetriesRequest)
    }

    /// Returns the error for a late request, in place of `default_error`.
    pub(crate) fn select_refusal(&self, default_error: ResponseError) -> ResponseError {
        match self.connection_flags.has_flag(ConnectionFlag::RetriesUnavailableCoordinator) {
            true => ResponseError::CoordinatorNotAvailable,
            false => default_error,
        }
    }

    pub(crate) fn get_stored_client_id(&self) -> &str {
        &self.client_id[..self.client_id.floor_char_boundary(MAX_CLIENT_ID_BYTES)]
    }
}

/// Shard leadership, the replicated stores and the topic catalog.
///
/// The coordinator calls the synchronous methods while it holds a lock, so they must not block.
#[async_trait]
pub trait GroupBackend: Send + Sync + 'static {
    /// The sender of a request, which decides what a name denotes.
    type Principal: Clone + Send + Sync;

    /// `None` until the cluster is formed.
    fn get_shard_id(&self, key: &GroupKey) -> Option<u32>;

    /// `Some` while this node's replica has the leader role. Called for every request.
    fn get_leader_term(&self, shard_id: u32) -> Option<u64>;

    /// A time at which `term` of the shard had begun, if one before now is known.
    fn get_term_start(&self, _shard_id: u32, _term: u64) -> Option<Instant> {
        None
    }

    fn list_led_shards(&self) -> Vec<u32>;

    /// Whether the cluster has run a protocol version that did not record which groups had members.
    fn lacks_member_history(&self) -> bool {
        false
    }

    /// The cluster's UID, if it was restored from a backup.
    fn get_restored_uid(&self) -> Option<u64> {
        None
    }

    /// Returns when the leadership of a shard may have changed since the previous call returned.
    /// One task calls it in a loop. The default polls; a backend that overrides it with a stored
    /// notification leaves a coordinator without groups with no timer.
    async fn wait_for_leadership_change(&self) {
        tokio::time::sleep(LEADERSHIP_POLL_INTERVAL).await;
    }

    /// Runs `read` on the shard's store after a quorum has confirmed that this node leads it in
    /// `term`.
    async fn read_store<T: Send + 'static>(
        &self,
        shard_id: u32,
        term: u64,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> Result<T, BackendError>;

    /// Reads as [`Self::read_store`] does.
    async fn read_group(
        &self,
        shard_id: u32,
        term: u64,
        key: GroupKey,
    ) -> Result<GroupSnapshot, BackendError> {
        let group =
            self.read_store(shard_id, term, move |store| store.get_group(&key).cloned()).await?;
        Ok(GroupSnapshot { group, unstable_partitions: BTreeSet::new() })
    }

    /// Like [`Self::read_store`], but at low priority, and the store may be outdated.
    async fn peek_store<T: Send + 'static>(
        &self,
        shard_id: u32,
        term: u64,
        read: impl FnOnce(&GroupStore) -> T + Send + 'static,
    ) -> Result<T, BackendError> {
        self.read_store(shard_id, term, read).await
    }

    /// The deleted topics among `topic_ids`, according to the local replica. A topic's name is free
    /// again only after each shard with groups has applied its deletion.
    async fn filter_closed_topics(
        &self,
        shard_id: u32,
        topic_ids: Vec<u64>,
    ) -> Result<BTreeSet<u64>, BackendError>;

    fn get_quota(&self) -> GroupQuota;

    /// Delays the sender's next fork work by the cost of replicating `byte_count` bytes.
    fn charge_write(&self, _principal: &Self::Principal, _byte_count: usize) {}

    /// Waits until a fork-class command of `byte_count` bytes may be enqueued. Hold the result until
    /// the command is applied. Cancel-safe.
    async fn admit_write(&self, _shard_id: u32, _namespace: &str, _byte_count: usize) -> Permit {
        Box::new(())
    }

    /// Waits until a request may do one more request's worth of work.
    async fn admit_request_part(&self, _principal: &Self::Principal) {}

    /// Waits for the memory to resolve `name_count` names.
    async fn reserve_names(&self, _principal: &Self::Principal, _name_count: usize) -> Permit {
        Box::new(())
    }

    /// Enqueues `command` before it returns, so that commands keep the order of the calls, and
    /// only if this node still leads in `term`. The future resolves once the command is committed
    /// and applied.
    fn commit_command(
        &self,
        shard_id: u32,
        term: u64,
        command: GroupCommand,
    ) -> BoxFuture<'static, Result<(), BackendError>>;

    /// Like [`Self::commit_command`], for offsets that take effect when the producer's transaction commits.
    fn stage_offsets(
        &self,
        _shard_id: u32,
        _term: u64,
        _producer: TransactionalProducer,
        _offsets: (GroupKey, Vec<(PartitionId, CommittedOffset)>),
    ) -> BoxFuture<'static, Result<(), BackendError>> {
        Box::pin(async { Err(BackendError::Refused(ResponseError::InvalidTxnState)) })
    }

    /// Changes whenever a production topic does.
    fn get_topics_version(&self) -> u64;

    /// Renews the lease of each fork among `names`.
    fn record_uses(&self, _principal: &Self::Principal, _names: &BTreeSet<String>) {}

    /// Of the production topics.
    fn list_topic_ids(&self) -> Vec<u64>;

    /// The ID of the production topic `name`.
    fn find_topic_id(&self, name: &str) -> Option<u64>;

    /// The production topics whose names pass `filter`.
    fn list_topic_names(&self, filter: impl Fn(&str) -> bool) -> Vec<String>;

    /// Whether the sender may use the group in its namespace.
    fn can_use_group(&self, _principal: &Self::Principal, _group_id: &str) -> bool {
        true
    }

    /// Fails unless the production topics and the sender's grants are known to be current. It precedes
    /// each refusal.
    async fn confirm_grants(&self, _principal: &Self::Principal) -> Result<(), BackendError> {
        Ok(())
    }

    /// Whether `name` is a production topic that the sender has no grant for.
    fn is_topic_forbidden(&self, _principal: &Self::Principal, _name: &str) -> bool {
        false
    }

    /// Whether no fork's name is hidden from the sender.
    fn can_see_all_forks(&self, _principal: &Self::Principal) -> bool {
        true
    }

    /// The forks in the sender's all-topic Metadata, which a pattern can match.
    async fn list_fork_names(
        &self,
        _principal: &Self::Principal,
    ) -> Result<Vec<String>, BackendError> {
        Ok(Vec::new())
    }

    /// The offsets that the group has in partitions for which it has committed none. Each can take
    /// a query, so it returns only those that pass `is_selected`. A request that names its partitions
    /// also gets those that the group has never read. Each offset comes with its metadata.
    async fn get_initial_offsets(
        &self,
        _principal: &Self::Principal,
        _group_id: &str,
        _is_selected: &(dyn Fn(PartitionId) -> bool + Sync),
        _names_partitions: bool,
    ) -> Result<Vec<(PartitionId, i64, String)>, BackendError> {
        Ok(Vec::new())
    }

    /// Replaces each offset from before a restore or a forced recovery with the position that a
    /// validation of its epoch gives. Only such an offset takes a query.
    async fn clamp_truncated_offsets(
        &self,
        _principal: &Self::Principal,
        _offsets: Vec<(PartitionId, &mut CommittedOffset)>,
    ) -> Result<(), BackendError> {
        Ok(())
    }

    /// The topic ID that clients see. Its lower half is `topic_id`.
    fn encode_topic_id(&self, topic_id: u64) -> Uuid;

    /// One result for each name. Immediate for production topics; asks the controller for other
    /// names.
    async fn resolve_topics(
        &self,
        principal: &Self::Principal,
        names: &[&str],
    ) -> Result<Vec<Option<ResolvedLog>>, BackendError>;

    /// One result for each ID: `None` for a topic or fork that was dropped.
    async fn resolve_topic_names(
        &self,
        principal: &Self::Principal,
        ids: &[u64],
    ) -> Result<Vec<Option<String>>, BackendError>;
}
