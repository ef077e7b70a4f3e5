//! The part of a fetch that runs on the Raft host's task.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::ShardId;
use forklog_core::shard::LogSource;
use forklog_kafka::protocol::ResponseError;
use forklog_replication::{Lease, Replica, ReplicaError, Replicas};

use crate::error::{RequestError, Result};
use crate::node::{Node, TrafficClass};
use crate::shards::{ChangeFlags, FollowerRelay, ReadPlan, ShardMachine, Subscriber, Watcher};

pub(super) struct SlotRead {
    pub slot_index: u32,
    pub shard_id: ShardId,
    pub source: Arc<LogSource>,
    pub catalog_index: u64,
    pub fetch_offset: i64,
    pub max_bytes: usize,
    /// Present unless the log is watched already.
    pub watch_token: Option<std::sync::Weak<()>>,
    pub class: TrafficClass,
    /// Present for a continuous fork.
    pub relay: Option<FollowerRelay>,
}

pub(super) enum SlotState {
    /// The fetch offset is the end. The log is watched for as long as the lease's term lasts.
    /// A new watcher of a continuous fork comes with flags.
    AtEnd {
        lease: Arc<Lease>,
        flags: Option<ChangeFlags>,
        is_stopped: bool,
    },
    Readable(ReadPlan),
    /// It has records, but the response is full.
    Deferred,
}

pub(super) type SlotResult = (SlotRead, Result<(Range<i64>, SlotState)>);

/// One visit to the shards.
#[derive(Clone)]
pub(super) struct Visit {
    pub subscriber: Arc<Subscriber>,
    pub remaining_bytes: usize,
    /// Nothing is in the response yet, so one batch is sent whatever its size.
    pub is_response_empty: bool,
}

impl Visit {
    /// Reserves `byte_count` bytes of the response, if they fit.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        let has_capacity =
            std::mem::take(&mut self.is_response_empty) || byte_count <= self.remaining_bytes;
        if has_capacity {
            self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        }
        has_capacity
    }

    fn read_slot(
        &mut self,
        replica: &mut Replica<ShardMachine>,
        read: &SlotRead,
    ) -> Result<(Range<i64>, SlotState)> {
        let lease = replica.get_lease().ok_or(ReplicaError::NotLeader)?.clone();
        let machine = replica.get_machine_mut();
        let offsets = machine.shard.get_offsets(&read.source, read.catalog_index)?;
        if read.fetch_offset == offsets.end {
            let mut flags = None;
            if let Some(token) = read.watch_token.clone() {
                let (subscriber, is_sent_batches) =
                    (self.subscriber.clone(), read.class == TrafficClass::Production);
                let watcher =
                    Watcher { subscriber, slot_index: read.slot_index, token, is_sent_batches };
                match &read.relay {
                    Some(relay) => {
                        flags = Some(machine.followers.add(&read.source, watcher, relay))
                    }
                    None => machine.watchers.add(read.source.log_id, watcher),
                }
            }
            let is_stopped = machine.shard.find_stop_offset(&read.source).is_some();
            return Ok((offsets, SlotState::AtEnd { lease, flags, is_stopped }));
        }
        if !offsets.contains(&read.fetch_offset) {
            return Err(RequestError::new(ResponseError::OffsetOutOfRange, ""));
        }
        if self.remaining_bytes == 0 && !self.is_response_empty {
            return Ok((offsets, SlotState::Deferred));
        }
        let max_bytes = read.max_bytes.min(self.remaining_bytes);
        let plan =
            ReadPlan::new(&machine.shard, &read.source, read.fetch_offset..offsets.end, max_bytes)?;
        Ok((
            offsets,
            if self.reserve_bytes(plan.byte_count) {
                SlotState::Readable(plan)
            } else {
                SlotState::Deferred
            },
        ))
    }

    /// Returns `None` if the answer needs a quorum round.
    fn read_under_lease(
        &mut self,
        replicas: &mut Replicas<ShardMachine>,
        read: &SlotRead,
        now: Duration,
    ) -> Option<Result<(Range<i64>, SlotState)>> {
        let Ok(replica) = replicas.get_mut(read.shard_id) else {
            return Some(Err(ReplicaError::NotLeader.into()));
        };
        let result = replica
            .get_lease()
            .is_none_or(|lease| lease.is_valid(now))
            .then(|| self.read_slot(replica, read));
        result.filter(|result| {
            !result.as_ref().is_err_and(|error| error.is(ResponseError::OffsetOutOfRange))
        })
    }

    /// Leadership is confirmed at a time after the call, so no answer is stale.
    pub async fn read_slots(
        &mut self,
        node: &Node,
        class: TrafficClass,
        reads: Vec<SlotRead>,
    ) -> Vec<SlotResult> {
        let mut visit = self.clone();
        let read_all = move |replicas: &mut Replicas<ShardMachine>| {
            let now = replicas.get_time_since_boot();
            let (mut results, mut unconfirmed) = (Vec::with_capacity(reads.len()), Vec::new());
            for read in reads {
                match visit.read_under_lease(replicas, &read, now) {
                    Some(result) => results.push((read, result)),
                    None => unconfirmed.push(read),
                }
            }
            (visit, results, unconfirmed)
        };
        let (visit, mut results, unconfirmed) =
            node.shards.call(class.get_priority(), read_all).await;
        *self = visit;
        if !unconfirmed.is_empty() {
            Box::pin(self.read_confirmed(node, class, unconfirmed, &mut results)).await;
        }
        results
    }

    /// All shards confirm in parallel; the reads then run in order, as they share the byte budget.
    async fn read_confirmed(
        &mut self,
        node: &Node,
        class: TrafficClass,
        reads: Vec<SlotRead>,
        results: &mut Vec<SlotResult>,
    ) {
        let mut visit = self.clone();
        let shard_ids: std::collections::BTreeSet<_> =
            reads.iter().map(|read| read.shard_id).collect();
        let confirm = |&shard_id| {
            node.shards
                .read_confirmed(class.get_priority(), shard_id, move |_, term| (shard_id, term))
        };
        let confirmations = futures::future::join_all(shard_ids.iter().map(confirm)).await;
        let confirmed_terms: Vec<_> = confirmations.into_iter().flatten().collect();
        let read_all = move |replicas: &mut Replicas<ShardMachine>| {
            let read_slot = |read: SlotRead| {
                let result = replicas.get_mut(read.shard_id).map_err(RequestError::from).and_then(
                    |replica| {
                        let term = replica
                            .get_leader_term()
                            .filter(|&term| confirmed_terms.contains(&(read.shard_id, term)));
                        term.ok_or(ReplicaError::NotLeader)?;
                        visit.read_slot(replica, &read)
                    },
                );
                (read, result)
            };
            let results: Vec<_> = reads.into_iter().map(read_slot).collect();
            (visit, results)
        };
        let (visit, confirmed_results) = node.shards.call(class.get_priority(), read_all).await;
        *self = visit;
        results.extend(confirmed_results);
    }
}
