//! Selects the partition of an append by its records' keys.

use std::collections::BTreeSet;

use forklog_api::{AdminError, AdminErrorKind, AppendRequest, NewRecord, Partitioner};
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{ClusterMap, KeyPlacement, select_key_partition};
use forklog_logs::Target;

pub(super) struct KeyRouter<'a> {
    target: &'a Target,
    request: &'a AppendRequest,
    placement: KeyPlacement,
    /// See [`Target::has_lost_key_placement`].
    has_lost_placement: bool,
    partition_count: u32,
}

/// A batch is atomic only within a partition, so all keys must select the same one.
fn find_common_partition(
    records: &[NewRecord],
    partitioner: Partitioner,
    partition_count: u32,
) -> Option<u32> {
    let select = |record: &NewRecord| match &record.key {
        Some(key) => Some(select_key_partition(partitioner, key, partition_count)),
        None => (partition_count == 1).then_some(0),
    };
    let partition = select(&records[0]);
    partition.filter(|_| records.iter().all(|record| select(record) == partition))
}

impl<'a> KeyRouter<'a> {
    pub fn new(map: &ClusterMap, target: &'a Target, request: &'a AppendRequest) -> Self {
        let partition_count = target.get_placement().partition_count;
        let (placement, has_lost_placement) =
            (target.get_key_placement(map), target.has_lost_key_placement(map));
        Self { target, request, placement, has_lost_placement, partition_count }
    }

    /// See [`KeyPlacement::get_version`]. The loss of the placement is its last change.
    pub fn get_version(&self) -> u32 {
        match self.has_lost_placement {
            true => u32::MAX,
            false => self.placement.get_version(self.partition_count),
        }
    }

    fn resolve_partitioner(&self, partition_count: u32) -> Result<Partitioner, String> {
        let AppendRequest { name, partitioner, .. } = self.request;
        Partitioner::resolve(name, partition_count, self.placement.partitioner, *partitioner)
    }

    /// Whether the log's config refuses the request.
    pub fn lacks_partitioner(&self) -> bool {
        self.resolve_partitioner(self.partition_count).is_err()
    }

    pub fn select_partition(&self) -> Result<u32> {
        let records = &self.request.records;
        let message = if self.partition_count > 1
            && records.iter().any(|record| record.key.is_none())
        {
            "the records lack a key: name a partition"
        } else {
            let partitioner = self
                .resolve_partitioner(self.partition_count)
                .map_err(RequestError::invalid_request)?;
            match find_common_partition(records, partitioner, self.partition_count) {
                Some(partition) => return Ok(partition),
                None => {
                    "the records' keys map to different partitions: name a partition, or send an idempotency key instead of expected_offset once the cluster has protocol version 6"
                }
            }
        };
        Err(RequestError::invalid_request(message))
    }

    /// Without an idempotency key, nothing fences an attempt that selected another partition.
    pub fn check_selection_is_stable(&self) -> Result<(), AdminError> {
        let has_grown = matches!(self.target, Target::Topic(topic) if !topic.earlier_partition_counts.is_empty());
        let has_new_partitioner = self.placement.change_count > 0 && self.partition_count > 1;
        if (has_grown || has_new_partitioner) && self.request.idempotency_key.is_none() {
            let message = "the topic has gained partitions or changed its partitioner, so an earlier \
                           attempt can be stored in another partition than the records' keys select \
                           now: name the partition that expected_offset refers to, or send an \
                           idempotency key";
            return Err(AdminError::new(AdminErrorKind::Conflict, message));
        }
        Ok(())
    }

    /// The partition counts and partitioners that a recent attempt can have used.
    pub fn list_recent_mappings(&self, now_ms: i64) -> Vec<(u32, Partitioner)> {
        let mut counts = vec![self.partition_count];
        if let Target::Topic(topic) = self.target {
            counts.extend(topic.iter_recent_partition_counts(now_ms).map(|(count, _)| count));
        }
        let may_have_changed = self.has_lost_placement || self.placement.has_recent_change(now_ms);
        let list_mappings = |count| {
            // With one partition, a request needs no partitioner, and can name any.
            let partitioners = match count == 1 || may_have_changed {
                true => Partitioner::ALL.to_vec(),
                false => Vec::from_iter(self.resolve_partitioner(count)),
            };
            partitioners.into_iter().map(move |partitioner| (count, partitioner))
        };
        counts.into_iter().flat_map(list_mappings).collect()
    }

    pub fn get_mapping(&self) -> Result<(u32, Partitioner)> {
        let partitioner = self.resolve_partitioner(self.partition_count);
        Ok((self.partition_count, partitioner.map_err(RequestError::invalid_request)?))
    }

    /// The partitions that the keys select with any of [`Self::list_recent_mappings`].
    pub fn list_recent_partitions(&self, now_ms: i64) -> BTreeSet<u32> {
        let find_partition =
            |(count, partitioner)| find_common_partition(&self.request.records, partitioner, count);
        self.list_recent_mappings(now_ms).into_iter().filter_map(find_partition).collect()
    }
}
