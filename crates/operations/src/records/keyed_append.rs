//! Appends records to the partitions of their keys, as one entry and one idempotency key for each
//! shard. See `journal/decisions/keyed-appends.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use arc_swap::ArcSwap;
use bytes::Bytes;
use forklog_access::{Direction, LogAccess, Principal};
use forklog_api::{AdminError, AdminErrorKind, AppendRequest, KeyedAppendReceipt, Partitioner};
use forklog_cluster::protocol::AppendToShard;
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{ClusterMap, select_key_partition};
use forklog_core::shard::{AppendCondition, AppendError, AppendItem, IdempotencyKey, KeyRouting};
use forklog_core::{Feature, Placement, ShardId, compute_digest};
use forklog_logs::Target;
use futures::future::join_all;

use super::append::{
    append_records, build_batch, build_placeholder_batch, convert_refusal, create_idempotency_key,
    fence_key, get_other_key_digest, look_up_earlier_attempt, resolve_append_target,
    select_current_target,
};
use super::key_routing::KeyRouter;
use crate::forks::{resolve_inherited_offsets, retry_on_target};

/// These stand for the partition in a key's digest. No log has that many partitions.
const MAPPING_SCOPE: u32 = u32::MAX;
pub(super) const SHARD_SCOPE: u32 = u32::MAX - 1;

/// A shard's key stands for all of the request's partitions in that shard, so the groups must come
/// from one version of `map`. A shard refuses a group that has a partition which it has passed on.
fn group_by_shard(
    map: &ArcSwap<ClusterMap>,
    placement: &Placement,
    partitions: impl Iterator<Item = u32>,
) -> BTreeMap<ShardId, Vec<u32>> {
    let (map, mut shards) = (map.load(), BTreeMap::<_, Vec<_>>::new());
    for partition in partitions {
        let shard_id = map.shard_table.get_shard_id(placement, partition);
        shards.entry(shard_id).or_default().push(partition);
    }
    shards
}

struct KeyedAppend<'a> {
    access: &'a LogAccess,
    principal: &'a Principal,
    target: &'a Target,
    key_text: &'a str,
    records_digest: u64,
}

impl KeyedAppend<'_> {
    fn create_key(&self, scope: u32, request_digest: u64, routing: KeyRouting) -> IdempotencyKey {
        let Self { access, principal, target, key_text, .. } = *self;
        let key = create_idempotency_key(access, principal, target, (scope, key_text));
        IdempotencyKey { request_digest, routing, ..key }
    }

    /// Returns the partition count and the partitioner of the first attempt. The shard of partition
    /// 0 stores them in the digest of a key, and refuses any other.
    async fn fix_mapping(
        &self,
        router: &KeyRouter<'_>,
        map_version: u64,
    ) -> Result<(u32, Partitioner), AdminError> {
        let Self { access, principal, target, .. } = *self;
        let current = match router.get_mapping() {
            Ok(mapping) => Some(mapping),
            Err(refusal) => {
                // No mapping has this digest, so the shard reports a reuse if it has the key.
                let idempotency_key = Some(self.create_key(MAPPING_SCOPE, 0, KeyRouting::Named));
                let condition = AppendCondition { expected_offset: None, idempotency_key };
                let _ = look_up_earlier_attempt(access, principal, (target, 0), condition, refusal)
                    .await?;
                None
            }
        };
        let recent = router.list_recent_mappings(
            access.cluster.gossip.get_view().clock.get_expiry_time_ms().unwrap_or(i64::MIN),
        );
        for mapping in
            current.into_iter().chain(recent.into_iter().filter(move |m| Some(*m) != current))
        {
            let digest = u64::from_le_bytes(compute_digest(&(self.records_digest, mapping)));
            let key = self.create_key(MAPPING_SCOPE, digest, KeyRouting::Superseded { version: 0 });
            match fence_key(access, principal, (target, 0), key).await {
                Err(error) if error.kind == AdminErrorKind::IdempotencyKeyReused => {}
                result => return result.map(|_| mapping),
            }
        }
        // The first attempt can have used a mapping that this node does not know yet.
        Box::pin(access.confirmer.confirm_configs(principal, map_version)).await?;
        Err(convert_refusal(AppendError::IdempotencyKeyReused))
    }

    fn group_by_shard(&self, partitions: impl Iterator<Item = u32>) -> BTreeMap<ShardId, Vec<u32>> {
        group_by_shard(&self.access.cluster.map, &self.target.get_placement(), partitions)
    }

    fn prepare_batches(&self, batches: &mut BTreeMap<u32, Bytes>) -> Result<()> {
        let Self { access, target, .. } = *self;
        for batch in batches.values_mut() {
            *batch = access.prepare_batch(target, std::mem::take(batch))?;
            access.directory.check_append_limits(target, batch)?;
        }
        for partitions in self.group_by_shard(batches.keys().copied()).into_values() {
            target.check_entry_size(partitions.iter().map(|index| batches[index].len()).sum())?;
        }
        Ok(())
    }

    /// Whether an append to one of `partitions` alone has used the key. It appends nothing.
    async fn is_key_reused(&self, partitions: BTreeSet<u32>, routing: KeyRouting) -> Result<bool> {
        let batch = build_placeholder_batch();
        let batches = BTreeMap::from_iter(partitions.iter().map(|&index| (index, batch.clone())));
        let (lookup_offset, pending) =
            (Some(AppendCondition::LOOKUP_OFFSET), Mutex::new(partitions));
        let result = self.append_batches(&batches, (lookup_offset, routing), &pending).await?;
        Ok(result == Err(AppendError::IdempotencyKeyReused))
    }

    /// Returns once each shard has answered. The inner error is a reuse of the key, or else the first
    /// refusal.
    async fn append_batches(
        &self,
        batches: &BTreeMap<u32, Bytes>,
        (expected_offset, routing): (Option<i64>, KeyRouting),
        pending_partitions: &Mutex<BTreeSet<u32>>,
    ) -> Result<Result<(), AppendError>> {
        let Self { access, principal, target, .. } = *self;
        let partitions = batches.keys().copied().collect();
        let inherited = &resolve_inherited_offsets(access, principal, target, partitions).await?;
        let key = self.create_key(SHARD_SCOPE, self.records_digest, routing);
        let condition = Some(AppendCondition { expected_offset, idempotency_key: Some(key) });
        let class = principal.get_class(target);
        let append_to_shard = move |target: Target, shard_id, partitions: Vec<u32>| async move {
            let create_item = |partition: &u32| {
                let (mut source, batch) =
                    (target.get_source(*partition), batches[partition].clone());
                if !source.prefix.is_resolved() {
                    source.prefix.resolve_to(inherited[partition].clone());
                }
                let map = access.cluster.map.load();
                let item = AppendItem::new(&source, target.get_catalog_index(), &batch, &map);
                let other_key = self.create_key(*partition, 0, KeyRouting::Named);
                (
                    AppendItem {
                        other_key_digest: get_other_key_digest(access, other_key),
                        ..item
                    },
                    batch,
                )
            };
            let (items, principal_key) =
                (partitions.iter().map(create_item).collect(), principal.key);
            let request = AppendToShard { shard_id, class, principal_key, items, condition };
            let results = access.cluster.call_shard_leader(class, shard_id, request).await;
            match results.map_err(|error| access.explain_append_error(principal, error))?[0] {
                Ok(_) => {
                    let mut pending = pending_partitions.lock().expect("no holder panics");
                    partitions.iter().for_each(|partition| _ = pending.remove(partition));
                    Ok(Ok(()))
                }
                Err(
                    error @ (AppendError::NotStored
                    | AppendError::UnexpectedOffset { .. }
                    | AppendError::IdempotencyKeyReused
                    | AppendError::TooManyIdempotencyKeys),
                ) => Ok(Err(error)),
                Err(error) => Err(RequestError::from(error)),
            }
        };
        let append_pending = move |target: Target| {
            let pending = pending_partitions.lock().expect("no holder panics");
            let shards = self.group_by_shard(pending.iter().copied()).into_iter();
            let appends = join_all(
                shards.map(|(id, partitions)| append_to_shard(target.clone(), id, partitions)),
            );
            async move {
                let results: Vec<_> = appends.await.into_iter().collect::<Result<_>>()?;
                let reuse = Err(AppendError::IdempotencyKeyReused);
                Ok(if results.contains(&reuse) { reuse } else { results.into_iter().collect() })
            }
        };
        retry_on_target(&access.directory, target, append_pending).await
    }
}

pub(crate) async fn append_keyed_records(
    access: &LogAccess,
    principal: &Principal,
    request: AppendRequest,
) -> Result<KeyedAppendReceipt, AdminError> {
    if !(request.may_span_partitions() && access.cluster.supports(Feature::KeyedAppends)) {
        return append_records(access, principal, request).await.map(Into::into);
    }
    let target = resolve_append_target(access, principal, &request).await?;
    let map = access.cluster.map.load_full();
    let target = select_current_target(&map, &target);
    let append = KeyedAppend {
        access,
        principal,
        target: &target,
        key_text: request.idempotency_key.as_deref().expect("it has no `expected_offset`"),
        records_digest: u64::from_le_bytes(compute_digest(&request.records)),
    };
    let router = KeyRouter::new(&map, &target, &request);
    let (partition_count, partitioner) = append.fix_mapping(&router, map.version).await?;
    let mut partitions = BTreeMap::<_, Vec<_>>::new();
    for record in &request.records {
        let key = record.key.as_deref().unwrap_or_default();
        let partition = select_key_partition(partitioner, key, partition_count);
        partitions.entry(partition).or_default().push(record);
    }
    if partitions.len() == 1 {
        let partition = partitions.into_keys().next();
        let request = AppendRequest { partition, partitioner: None, ..request };
        return append_records(access, principal, request).await.map(Into::into);
    }

    let is_undated = request.records.iter().any(|record| record.timestamp_ms.is_none());
    let now_ms = access.cluster.read_current_time_ms(is_undated).await?;
    let batches =
        partitions.into_iter().map(|(index, records)| (index, build_batch(records, now_ms)));
    let mut batches = BTreeMap::from_iter(batches);
    // A limit does not refuse the retry of a stored append.
    let limit_error = append.prepare_batches(&mut batches).err();
    // One shard's refusal would not stop the others, so each first reserves the key.
    let routing = if limit_error.is_some() { KeyRouting::Named } else { KeyRouting::Reserving };
    if access.cluster.supports(Feature::ExclusiveKeyScopes)
        && append.group_by_shard(batches.keys().copied()).len() > 1
        && Box::pin(append.is_key_reused(batches.keys().copied().collect(), routing)).await?
    {
        return Err(convert_refusal(AppendError::IdempotencyKeyReused));
    }
    let expected_offset = limit_error.as_ref().map(|_| AppendCondition::LOOKUP_OFFSET);
    if limit_error.is_some() {
        batches.values_mut().for_each(|batch| *batch = build_placeholder_batch());
    }
    let pending_partitions = Mutex::new(batches.keys().copied().collect());
    if let Err(refusal) = append
        .append_batches(&batches, (expected_offset, KeyRouting::Named), &pending_partitions)
        .await?
    {
        let mut error = limit_error.map_or_else(|| convert_refusal(refusal), Into::into);
        let pending_count = pending_partitions.into_inner().expect("no holder panics").len();
        if pending_count < batches.len() {
            error.message += &format!(
                "; only {pending_count} of {} partitions lack their records, which a retry with the same idempotency key appends",
                batches.len()
            );
        }
        return Err(error);
    }
    for (&partition, batch) in &batches {
        let (meter, byte_count) = (&access.metrics.throughput, batch.len() as u64);
        meter.add_bytes(Direction::Append, principal, (&target, partition), byte_count);
    }
    Ok(KeyedAppendReceipt {
        record_count: request.records.len() as u32,
        partition_count: batches.len() as u32,
        partition: None,
        base_offset: None,
        next_offset: None,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use forklog_core::ShardSplit;

    use super::*;

    #[test]
    fn split_during_the_grouping_divides_no_shard() {
        let (map, placement) = (ArcSwap::<ClusterMap>::default(), Placement::new(1, 4, 0, 1));
        let finish_split = || {
            let mut next = ClusterMap::default();
            let split = ShardSplit {
                child_id: 1,
                first_partition: 2,
                last_root_id: 1,
                ..Default::default()
            };
            next.shard_table.add_split(0, split);
            map.store(Arc::new(next));
        };
        let partitions = (0..4).inspect(|&partition| _ = (partition == 3).then(finish_split));
        assert_eq!(group_by_shard(&map, &placement, partitions), [(0, vec![0, 1, 2, 3])].into());
        let expected = [(0, vec![0, 1]), (1, vec![2, 3])].into();
        assert_eq!(group_by_shard(&map, &placement, 0..4), expected);
    }
}
