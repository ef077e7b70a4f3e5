//! The remote [`LogAppender`]: passes each append to the stream of its shard's leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_admission::{Admission, check_replica_capacity};
use forklog_cluster::protocol::ForwardDeleteRecords;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::catalog::RequestGuard;
use forklog_core::{NodeId, ShardId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{LogAppender, NewStarts, PendingAppend, ShardAppend};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::append_stream::AppendStream;
use crate::metrics::ForwardingMetrics;

pub struct RemoteAppender {
    cluster: Arc<Cluster>,
    admission: Arc<Admission>,
    pub metrics: ForwardingMetrics,
    streams: Mutex<BTreeMap<NodeId, Arc<AppendStream>>>,
}

impl RemoteAppender {
    pub fn new(cluster: Arc<Cluster>, admission: Arc<Admission>) -> Self {
        Self {
            cluster,
            admission,
            metrics: ForwardingMetrics::default(),
            streams: Mutex::default(),
        }
    }

    /// Also returns the leader's term.
    fn find_leader(&self, shard_id: ShardId) -> Result<(NodeId, u64)> {
        let view = self.cluster.gossip.get_view();
        let shard = view.get_shard(shard_id);
        let create_error = || RequestError::not_leader(format!("shard {shard_id} has no leader"));
        Ok((shard.leader.ok_or_else(create_error)?, shard.term))
    }

    /// Binds `append` to the leader's term. Terms only rise, so an append that is delayed on one
    /// leader's stream cannot follow a later one that took another's.
    fn select_stream(
        &self,
        shard_id: ShardId,
        append: &mut ShardAppend,
    ) -> Result<Arc<AppendStream>> {
        let (leader, term) = self.find_leader(shard_id)?;
        append.term = Some(term);
        let open_stream =
            || Arc::new(AppendStream::open(self.cluster.clone(), leader, self.metrics.clone()));
        Ok(self.streams.lock().entry(leader).or_insert_with(open_stream).clone())
    }
}

#[async_trait]
impl LogAppender for RemoteAppender {
    fn start_production_append(
        &self,
        shard_id: ShardId,
        mut append: ShardAppend,
    ) -> Result<PendingAppend> {
        let stream = self.select_stream(shard_id, &mut append)?;
        Ok(stream.queue_append(
            (TrafficClass::Production, 0),
            shard_id,
            append,
            Instant::now(),
            None,
        ))
    }

    async fn start_fork_append(
        self: Arc<Self>,
        principal_key: u64,
        shard_id: ShardId,
        mut append: ShardAppend,
        deadline: Instant,
    ) -> Result<PendingAppend> {
        check_replica_capacity(&self.cluster, TrafficClass::Fork, shard_id)?;
        let stream = self.select_stream(shard_id, &mut append)?;
        let reservation = stream.window.reserve_bytes(principal_key, append.byte_count);
        let reservation = self.admission.backlogs.track_wait(principal_key, reservation);
        let permit = timeout_at(deadline, reservation).await.map_err(|_| {
            RequestError::new(ResponseError::NotEnoughReplicas, "fork appends are throttled; retry")
        })?;
        let sender = (TrafficClass::Fork, principal_key);
        Ok(stream.queue_append(sender, shard_id, append, deadline, Some(permit)))
    }

    async fn delete_records(&self, guard: Option<RequestGuard>, starts: NewStarts) -> Result<()> {
        let mut starts_by_leader = BTreeMap::<NodeId, NewStarts>::new();
        for (shard_id, logs) in starts {
            let (leader, _) = self.find_leader(shard_id)?;
            starts_by_leader.entry(leader).or_default().insert(shard_id, logs);
        }
        let calls = starts_by_leader.into_iter().map(|(leader, starts)| {
            self.cluster.call(
                leader,
                TrafficClass::Production,
                ForwardDeleteRecords { guard, starts },
            )
        });
        try_join_all(calls).await.map(drop)
    }
}
