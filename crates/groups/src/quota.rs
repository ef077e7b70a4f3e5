//! Bounds the offsets that agents, and consumers of forks, keep in one shard.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kafka_protocol::ResponseError;

use crate::shard::Shard;
use crate::{CommittedOffset, GroupBackend, GroupKey, KafkaResult, PartitionId};

/// The bytes of one shard's group state that belongs to agents or to forks.
#[derive(Clone, Copy, Debug)]
pub struct GroupQuota {
    pub offset_bytes: usize,
    pub member_bytes: usize,
}

/// Counts a commit against the quota until the store does.
pub struct Reservation<'a> {
    reserved_bytes: &'a AtomicUsize,
    byte_count: usize,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.reserved_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl<B: GroupBackend> Shard<B> {
    /// `offsets` are in partition order. A commit that only replaces offsets always fits.
    pub async fn reserve_offsets(
        &self,
        key: &GroupKey,
        offsets: &[(PartitionId, CommittedOffset)],
    ) -> KafkaResult<Reservation<'_>> {
        let owned_key = key.clone();
        let group = self.peek_store(move |store| store.get_group(&owned_key).cloned()).await?;
        let growth = group.unwrap_or_default().offsets.measure_growth(offsets);
        let byte_count = growth.count_bytes(key.count_bytes());
        // It is read before the store, so that a commit that ends in between counts twice, not never.
        let added_bytes = self.reserved_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        let reservation = Reservation { reserved_bytes: &self.reserved_bytes, byte_count };
        if byte_count == 0 {
            return Ok(reservation);
        }
        let backend = &self.dependencies.backend;
        let (namespace, topic_ids) = (key.namespace.clone(), backend.list_topic_ids());
        let (shard_bytes, namespace_bytes) = self
            .peek_store(move |store| store.count_fork_class_bytes(&namespace, &topic_ids))
            .await?;
        let max_bytes = backend.get_quota().offset_bytes;
        // One namespace leaves a quarter to the others.
        let has_capacity = shard_bytes + added_bytes <= max_bytes
            && namespace_bytes + added_bytes <= max_bytes / 4 * 3;
        has_capacity.then_some(reservation).ok_or(ResponseError::PolicyViolation)
    }
}
