//! The part of a fetch that runs on a Raft host's task.

use std::sync::Arc;
use std::time::Duration;

use forklog_admission::CallMeter;
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{
    FetchContext, FollowerToken, ReadableOffsets, SlotRead, SlotResult, SlotState, WatchNotifier,
};
use forklog_replication::{Host, Replica, ReplicaError, Replicas};

use crate::machine::ShardMachine;

#[derive(Clone)]
pub(crate) struct SlotReader {
    pub context: FetchContext,
    pub notifier: WatchNotifier,
}

impl SlotReader {
    fn read_slot(
        &mut self,
        replica: &mut Replica<ShardMachine>,
        read: &SlotRead,
    ) -> Result<(ReadableOffsets, SlotState)> {
        let lease = replica.get_lease().ok_or(ReplicaError::NotLeader)?.clone();
        replica.get_machine_mut().open_access(&self.notifier).read_slot(
            &mut self.context,
            read,
            &lease,
        )
    }

    fn read_as_follower(
        &mut self,
        machine: &mut ShardMachine,
        read: &SlotRead,
        token: &Arc<FollowerToken>,
    ) -> Option<(ReadableOffsets, SlotState)> {
        if !Arc::ptr_eq(token, &machine.follower_token) {
            return None;
        }
        machine.open_access(&self.notifier).read_slot(&mut self.context, read, token).ok()
    }

    /// Returns `None` if the answer needs a quorum round.
    fn read_under_lease(
        &mut self,
        replicas: &mut Replicas<ShardMachine>,
        read: &SlotRead,
        now: Duration,
    ) -> Option<Result<(ReadableOffsets, SlotState)>> {
        let Ok(replica) = replicas.get_mut(read.address.shard_id) else {
            return Some(Err(ReplicaError::NotLeader.into()));
        };
        if let Some(token) = &read.follower_token {
            // Only the leader gives a final refusal.
            let result = self.read_as_follower(replica.get_machine_mut(), read, token);
            return Some(result.ok_or_else(|| ReplicaError::NotLeader.into()));
        }
        let result = replica
            .get_lease()
            .is_none_or(|lease| lease.is_valid(now))
            .then(|| self.read_slot(replica, read));
        result.filter(|result| {
            !result.as_ref().is_err_and(|error| error.is(ResponseError::OffsetOutOfRange))
        })
    }

    /// Returns `results` with those of `reads`, whose shards must all belong to `host`.
    pub async fn read_slots(
        &mut self,
        host: &Host<ShardMachine>,
        class: TrafficClass,
        meter: CallMeter,
        reads: Vec<SlotRead>,
        mut results: Vec<SlotResult>,
    ) -> Vec<SlotResult> {
        let mut slot_reader = self.clone();
        let read_all = move |replicas: &mut Replicas<ShardMachine>| {
            let _timer = meter.start_timer();
            let now = replicas.get_time_since_boot();
            let mut unconfirmed = Vec::new();
            for read in reads {
                match slot_reader.read_under_lease(replicas, &read, now) {
                    Some(result) => results.push((read, result)),
                    None => unconfirmed.push(read),
                }
            }
            (slot_reader, results, unconfirmed)
        };
        let (slot_reader, mut results, unconfirmed) =
            host.call(class.get_priority(), read_all).await;
        *self = slot_reader;
        if !unconfirmed.is_empty() {
            Box::pin(self.read_confirmed(host, class, unconfirmed, &mut results)).await;
        }
        results
    }

    /// All shards confirm in parallel; the reads then run in order, as they share the byte budget.
    async fn read_confirmed(
        &mut self,
        host: &Host<ShardMachine>,
        class: TrafficClass,
        reads: Vec<SlotRead>,
        results: &mut Vec<SlotResult>,
    ) {
        let mut slot_reader = self.clone();
        let shard_ids: std::collections::BTreeSet<_> =
            reads.iter().map(|read| read.address.shard_id).collect();
        let confirm = |&shard_id| {
            host.read_confirmed(class.get_priority(), shard_id, move |_, term| (shard_id, term))
        };
        let confirmations = futures::future::join_all(shard_ids.iter().map(confirm)).await;
        let confirmed_terms: Vec<_> = confirmations.into_iter().flatten().collect();
        let read_all = move |replicas: &mut Replicas<ShardMachine>| {
            let read_slot = |read: SlotRead| {
                let result = replicas
                    .get_mut(read.address.shard_id)
                    .map_err(RequestError::from)
                    .and_then(|replica| {
                        let term = replica.get_leader_term().filter(|&term| {
                            confirmed_terms.contains(&(read.address.shard_id, term))
                        });
                        term.ok_or(ReplicaError::NotLeader)?;
                        slot_reader.read_slot(replica, &read)
                    });
                (read, result)
            };
            let results: Vec<_> = reads.into_iter().map(read_slot).collect();
            (slot_reader, results)
        };
        let (slot_reader, confirmed_results) = host.call(class.get_priority(), read_all).await;
        *self = slot_reader;
        results.extend(confirmed_results);
    }
}
