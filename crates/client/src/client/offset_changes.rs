//! Resets and deletes a group's offsets once. These requests have no ID, so a blind retry after a lost
//! response would undo the commits that have followed the first attempt.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use super::group_offsets::fetch_snapshot;
use super::{Client, Membership, commit_offsets};
use crate::{ClientError, Connection, ResponseError, Result, TopicPartition};

/// A group's offsets before a change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OffsetSnapshot {
    /// Each offset with its leader epoch. The epoch of the offset -1 identifies the partition's log.
    pub(super) offsets: BTreeMap<TopicPartition, (i64, i32)>,
    pub(super) is_whole_group: bool,
}

impl OffsetSnapshot {
    /// A partition without a commit is omitted.
    pub fn list_committed(&self) -> BTreeMap<TopicPartition, i64> {
        let committed = self.offsets.iter().filter(|(_, (offset, _))| *offset >= 0);
        committed.map(|(partition, (offset, _))| (partition.clone(), *offset)).collect()
    }
}

impl Client {
    /// Reads the offsets of `group_id` for `partitions`, or for all partitions if that is `None`. It waits
    /// for the open transactions that would replace them.
    pub async fn fetch_offset_snapshot(
        &self,
        group_id: &str,
        partitions: Option<&[TopicPartition]>,
    ) -> Result<OffsetSnapshot> {
        let attempt = |connection| async move {
            fetch_snapshot(&connection, group_id, partitions, true).await
        };
        self.retry_on_coordinator(group_id, attempt).await
    }

    /// Commits `offsets` for the partitions of `previous`, in a group that has no members. If a response
    /// is lost and the offsets have changed in another way, the outcome is unknown.
    pub async fn reset_group_offsets(
        &self,
        group_id: &str,
        previous: &OffsetSnapshot,
        offsets: &BTreeMap<TopicPartition, i64>,
    ) -> Result<()> {
        let membership = &Membership::new(group_id);
        let attempt = |connection| async move {
            commit_offsets(&connection, membership, offsets, &BTreeMap::new()).await
        };
        self.change_offsets(group_id, previous, offsets, attempt).await
    }

    /// Retries `attempt`, which turns the `previous` offsets into `expected`. Once an attempt may have
    /// run, another follows only while the offsets are still `previous`.
    pub(super) async fn change_offsets<F: Future<Output = Result<()>>>(
        &self,
        group_id: &str,
        previous: &OffsetSnapshot,
        expected: &BTreeMap<TopicPartition, i64>,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<()> {
        let partitions = Vec::from_iter(previous.offsets.keys().cloned());
        let partitions = (!previous.is_whole_group).then_some(&partitions[..]);
        let (may_have_run, attempt) = (&AtomicBool::new(false), &attempt);
        let guarded_attempt = |connection: Connection| async move {
            if may_have_run.load(Ordering::Relaxed) {
                let current = fetch_snapshot(&connection, group_id, partitions, true).await?;
                if current != *previous {
                    let is_complete = current.list_committed() == *expected;
                    return is_complete.then_some(()).ok_or_else(|| create_change_error(group_id));
                }
            }
            attempt(connection).await.inspect_err(|error| {
                // A replay node also sends NOT_COORDINATOR if it has lost the coordinator's response.
                let is_refused = error.get_code() == Some(ResponseError::CoordinatorLoadInProgress);
                may_have_run.fetch_or(!is_refused, Ordering::Relaxed);
            })
        };
        self.retry_on_coordinator(group_id, guarded_attempt).await
    }
}

fn create_change_error(group_id: &str) -> ClientError {
    let message = format!(
        "the request was not repeated, because the offsets of group {group_id} have changed"
    );
    ClientError::InvalidRequest(message).with_earlier_outcome(true)
}
