//! Passes librdkafka's appends from a former leader to the current one.
//!
//! Other clients retry at once after a refusal that names the leader, but librdkafka first waits for
//! `retry.backoff.ms`. It also takes a leader from a successful response, and with idempotence it then
//! waits for its requests in flight, which keeps its order. See `journal/decisions/handover.md`.

use std::collections::VecDeque;
use std::time::Duration;

use forklog_cluster::protocol::{AppendSender, ForwardAppends, UNORDERED_STREAM_ID};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::shard::{AppendResult, Appended};
use forklog_logs::{AppendResults, ShardAppend};
use tokio::sync::oneshot;

/// The requests that an idempotent producer has in flight.
const MAX_PENDING_COUNT: usize = 5;

/// A connection's latest entries that can be forwarded. Each channel reports the entry's success.
#[derive(Default)]
pub(super) struct ForwardingOrder(VecDeque<(ShardId, oneshot::Receiver<()>)>);

/// A copy of an entry that was queued locally.
pub(super) struct ForwardableEntry {
    append: ShardAppend,
    /// The connection's previous entry for the shard.
    predecessor: Option<oneshot::Receiver<()>>,
    success: oneshot::Sender<()>,
}

impl ForwardingOrder {
    /// Returns `None` unless each batch of `append` has a producer ID.
    pub fn copy_entry(
        &mut self,
        shard_id: ShardId,
        append: &ShardAppend,
    ) -> Option<Box<ForwardableEntry>> {
        if append.evidence.iter().any(Option::is_none) {
            return None;
        }
        let index = self.0.iter().position(|(id, _)| *id == shard_id);
        let predecessor = index.and_then(|index| self.0.remove(index)).map(|(_, result)| result);
        if self.0.len() == MAX_PENDING_COUNT {
            self.0.pop_front();
        }
        let (success, result) = oneshot::channel();
        self.0.push_back((shard_id, result));
        Some(Box::new(ForwardableEntry { append: append.clone(), predecessor, success }))
    }
}

impl ForwardableEntry {
    /// Returns `None` if no other node is known to lead, or if the previous entry has failed.
    pub async fn send_to_leader(
        &mut self,
        cluster: &Cluster,
        shard_id: ShardId,
    ) -> Option<Result<AppendResults>> {
        if let Some(predecessor) = self.predecessor.take() {
            predecessor.await.ok()?;
        }
        let (term, leader) = cluster.create_routes(false).find_shard_leader(shard_id);
        let leader = leader.filter(|&leader| leader != cluster.config.node_id)?;
        let (append, class) = (std::mem::take(&mut self.append), TrafficClass::Production);
        let message = ForwardAppends {
            stream_id: UNORDERED_STREAM_ID,
            sequence: 0,
            sender: AppendSender { connection_id: append.connection_id, class, principal_key: 0 },
            appends: vec![append.into_forwarded(shard_id, term, Duration::ZERO)],
        };
        let convert_result = |result| {
            // The encoding lacks this flag.
            AppendResult::from(result).map(|appended| Appended { may_follow_gap: true, ..appended })
        };
        // The connection's later responses wait for this one.
        let results = tokio::select! {
            biased;
            response = cluster.call(leader, class, message) => response.and_then(|mut all| all.remove(0)),
            () = cluster.wait_for_absence(leader) => {
                Err(RequestError::timed_out(format!("node {leader} failed during the append; retry")))
            }
        };
        Some(results.map(|results| results.into_iter().map(convert_result).collect()))
    }

    /// Lets the connection's next entry for the shard be forwarded.
    pub fn report_success(self) {
        let _ = self.success.send(());
    }
}
