//! The state of a connection's Produce requests.

use forklog_cluster::Result;
use forklog_core::TopicId;
use forklog_core::shard::{AppendError, Appended, SessionId};
use forklog_env::{HashMap, HashSet};
use forklog_kafka::protocol::messages::{RequestHeader, TopicName};
use forklog_kafka::records::{BatchDigest, BatchHeader};
use forklog_logs::Target;
use tokio::time::Instant;

use super::retries::RetryTracker;

pub(crate) struct PartitionAppend {
    pub topic_index: usize,
    pub partition: i32,
    /// Present if the batch's header is well-formed.
    pub header: Option<BatchHeader>,
    /// Present if the batch is valid and has a producer ID.
    pub digest: Option<BatchDigest>,
    /// See [`Self::compare_with_original`].
    pub stored_digest: Option<BatchDigest>,
    /// Why the shard has refused the batch.
    pub shard_error: Option<AppendError>,
    pub result: Result<Appended>,
}

pub(crate) struct ProduceOutcome {
    pub header: RequestHeader,
    pub is_response_expected: bool,
    pub start_time: Instant,
    pub topics: Vec<(TopicName, Result<Target>)>,
    pub partitions: Vec<PartitionAppend>,
}

#[derive(Default)]
pub(crate) struct ProduceState {
    /// Forks that were validated after all buffered requests had arrived.
    pub targets: HashMap<String, Target>,
    /// The targets that have passed the check for a reused name.
    pub checked_ids: HashSet<TopicId>,
    /// The only log that the client means, whatever has its name by now.
    pub bound_fork_id: Option<TopicId>,
    pub retries: RetryTracker,
    /// `None` after a response that leaves the outcome of a batch unknown.
    pub session_id: Option<SessionId>,
}

impl ProduceState {
    /// Call it before reading from the socket.
    pub fn forget_targets(&mut self) {
        self.targets.clear();
    }
}
