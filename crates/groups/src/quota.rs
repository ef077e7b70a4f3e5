//! Bounds the offsets that agents, and consumers of forks, keep in one shard.

use std::collections::{BTreeMap, BTreeSet};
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

/// Whether a namespace that uses `own_amount` of `total_amount` may add `added_amount`. It gets three
/// quarters of what the other namespaces leave of `max_amount`.
pub fn is_within_share(
    max_amount: usize,
    (total_amount, own_amount): (usize, usize),
    added_amount: usize,
) -> bool {
    own_amount + added_amount <= max_amount.saturating_sub(total_amount - own_amount) / 4 * 3
}

/// The namespaces in which each owner has committed during this term.
#[derive(Default)]
pub struct NamespaceOwners {
    namespaces: BTreeMap<String, BTreeSet<String>>,
    insertion_count: usize,
}

/// After this many new namespaces, those without offsets are removed.
const CLEANUP_INSERTION_COUNT: usize = 1024;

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
    /// Records that `owner` has `namespace`, and returns all its namespaces.
    async fn list_owned_namespaces(
        &self,
        owner: &str,
        namespace: &str,
    ) -> KafkaResult<BTreeSet<String>> {
        if self.namespace_owners.lock().insertion_count >= CLEANUP_INSERTION_COUNT {
            let used_namespaces = self.peek_store(|store| store.list_offset_namespaces()).await?;
            let owners = &mut *self.namespace_owners.lock();
            owners.insertion_count = 0;
            owners.namespaces.retain(|_, namespaces| {
                namespaces.retain(|namespace| used_namespaces.contains(namespace));
                !namespaces.is_empty()
            });
        }
        let owners = &mut *self.namespace_owners.lock();
        let namespaces = owners.namespaces.entry(owner.to_owned()).or_default();
        owners.insertion_count += usize::from(namespaces.insert(namespace.to_owned()));
        Ok(namespaces.clone())
    }

    /// `offsets` are in partition order. A commit that only replaces offsets always fits.
    pub async fn reserve_offsets(
        &self,
        key: &GroupKey,
        owner: &str,
        offsets: &[(PartitionId, CommittedOffset)],
    ) -> KafkaResult<Reservation<'_>> {
        let owned_key = key.clone();
        let group = self.peek_store(move |store| store.get_group(&owned_key).cloned()).await?;
        let growth = group.unwrap_or_default().offsets.measure_growth(offsets);
        let byte_count = growth.count_bytes(key.count_bytes());
        let check_capacity = async |added_bytes| {
            if byte_count == 0 {
                return Ok(());
            }
            let backend = &self.dependencies.backend;
            let namespaces = self.list_owned_namespaces(owner, &key.namespace).await?;
            let topic_ids = backend.list_topic_ids();
            let used_bytes = self
                .peek_store(move |store| store.count_fork_class_bytes(&namespaces, &topic_ids))
                .await?;
            let has_capacity =
                is_within_share(backend.get_quota().offset_bytes, used_bytes, added_bytes);
            has_capacity.then_some(()).ok_or(ResponseError::PolicyViolation)
        };
        // The commits of a full namespace reserve nothing, so that they get no other commit refused.
        check_capacity(byte_count).await?;
        // It is read before the store, so that a commit that ends in between counts twice, not never.
        let added_bytes = self.reserved_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        let reservation = Reservation { reserved_bytes: &self.reserved_bytes, byte_count };
        check_capacity(added_bytes).await.map(|()| reservation)
    }
}
