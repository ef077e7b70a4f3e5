//! Searches one partition of the parent for the keys that the fork wrote to other partitions.
//! With the check `unchanged`, every record after the fork point is a conflict.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::ops::Range;

use forklog_api::{
    ConflictCheck, FORK_MIN_CREATED_AT_MS, FORK_PARTITIONS, FORK_TIMESTAMP, PartitionPromotion,
    PartitionState,
};
use forklog_cluster::protocol::{KeyList, KeySearch, PartitionAddress, PartitionResult};
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{PartitionReader, ShardAccess, Target, list_inherited_partitions};

use super::conflicts::{ConflictFinder, HashedKeys, merge_hashes, skip_promoted_offsets};
use super::leader::PartitionWork;
use crate::promotion_resources::ScanId;

/// Two nodes' estimates of the cluster's time differ by the network's delay.
const CLOCK_SLACK_MS: i64 = 1000;

impl PartitionWork<'_> {
    /// `max_parent_end` bounds the parent's end when the query arrived.
    pub async fn run_search(
        &self,
        search: &KeySearch,
        promoted_offsets: Vec<Range<i64>>,
        max_parent_end: Option<i64>,
        has_transactions: bool,
    ) -> Result<PartitionResult> {
        let partition = self.task.parent.log_id.partition;
        let mut report = PartitionPromotion { partition, ..PartitionPromotion::default() };
        let (resources, prefix) = (&self.service.promotions, &search.fork.prefix);
        let offset = resources.get_scanned_offset(&self.get_scan_id(search));
        // An open transaction can have hidden records below the fork point.
        let is_start_known = prefix.end_timestamp.is_none() && !has_transactions;
        let offset = offset.or(is_start_known.then_some(prefix.end));
        let offset = offset.map(|offset| skip_promoted_offsets(&promoted_offsets, offset));
        let parent = self.task.parent.clone();
        if offset.zip(max_parent_end).is_some_and(|(offset, end)| offset >= end) {
            report.state = PartitionState::Ready;
        } else if let Some(_permits) = self.acquire_permits(move |_| vec![(parent, offset)]).await {
            let state = Box::pin(self.search_keys(search, promoted_offsets, &mut report)).await;
            report.state = match state {
                Err(error) if error.is(ResponseError::PolicyViolation) => {
                    report.reason = Some(error.message);
                    PartitionState::Refused
                }
                state => state?,
            };
        }
        Ok(PartitionResult {
            report,
            own_end: 0,
            keys: KeyList::default(),
            has_later_records: false,
            overwriting_count: None,
        })
    }

    fn get_scan_id(&self, search: &KeySearch) -> ScanId {
        let mut hasher = DefaultHasher::new();
        // A record that passes one check can fail another.
        (discriminant(&self.query.check), self.query.key_scope.digest).hash(&mut hasher);
        ScanId::SearchHash(search.fork.log_id, hasher.finish())
    }

    /// Returns `None` if the query lacks the keys.
    fn get_searched_keys(&self, search: &KeySearch) -> Option<HashedKeys> {
        let lists = self.query.key_scope.key_hashes.as_ref()?;
        let hashes = self.scope_hashes.get_or_init(|| merge_hashes(lists.values()));
        let own_hashes = lists.get(&search.fork.log_id.partition).cloned();
        Some(HashedKeys::new(hashes.clone(), own_hashes.unwrap_or_default()))
    }

    /// For a partition that `fork.partitions` excludes, returns an offset below which the parent's
    /// records precede the fork. Returns 0 otherwise, and if a later record can have been trimmed.
    async fn skip_earlier_records(
        &self,
        parent: &PartitionReader<'_>,
        offsets: &Range<i64>,
    ) -> Result<i64> {
        let fork = self.service.directory.revalidate(self.query.fork_id).await?;
        let Target::Fork { descriptor, .. } = fork else { return Ok(0) };
        let find_config = |name| descriptor.configs.iter().find(|(key, _)| key == name);
        let partition = parent.address.source.log_id.partition;
        if find_config(FORK_PARTITIONS).is_none()
            || list_inherited_partitions(&descriptor).contains(&partition)
        {
            return Ok(0);
        }
        let find_time_ms = |name| find_config(name).and_then(|(_, text)| text.parse().ok());
        let max_lead_ms = self.service.cluster.gossip.get_view().clock.get_max_lead_ms();
        let min_created_at_ms =
            find_time_ms(FORK_MIN_CREATED_AT_MS).unwrap_or(descriptor.created_at_ms - max_lead_ms);
        let timestamp = find_time_ms(FORK_TIMESTAMP).unwrap_or(i64::MAX);
        let time_ms = timestamp.min(min_created_at_ms) - CLOCK_SLACK_MS;
        let start_offset = offsets.start;
        let find_offset = move |access: ShardAccess, log: &PartitionAddress| {
            let contents = access.shard.get_contents(&log.source, log.catalog_index)?;
            let (later, _) = access.shard.find_append_candidate(
                &log.source,
                &contents,
                start_offset,
                time_ms,
            )?;
            let log = access.shard.get_log(log.source.log_id);
            let has_no_trimmed_successor = later.start > start_offset
                || log.is_some_and(|log| log.has_trimmed_only_before(start_offset, time_ms));
            Ok(if has_no_trimmed_successor { later.start } else { 0 })
        };
        parent.logs.query_shard(&parent.address, find_offset).await
    }

    /// A refusal is the error POLICY_VIOLATION.
    async fn search_keys(
        &self,
        search: &KeySearch,
        promoted_offsets: Vec<Range<i64>>,
        report: &mut PartitionPromotion,
    ) -> Result<PartitionState> {
        // Partitions have no common order, so a write has seen only the records below the fork point.
        let fork = self.create_reader(search.fork.clone()).resolve_source().await?;
        let fork_point = fork.address.source.prefix.end;
        let parent = self.create_reader(self.task.parent.clone()).resolve_source().await?;
        let (scan_id, offsets) =
            (self.get_scan_id(search), self.get_parent_offsets(&parent).await?);
        let mut offset = fork_point;
        if offset == 0 && offsets.end > 0 && !self.task.is_continuous {
            offset = self.skip_earlier_records(&parent, &offsets).await?;
            // The start of a fork never moves.
            offset = offset.max(if self.task.parent.is_fork() { offsets.start } else { 0 });
        }
        let seen_offset = Some(offset.max(parent.address.source.get_lowest_offset()));
        // Without the keys, the scan shows whether there is any record to compare them with.
        let checks_keys = self.query.check == ConflictCheck::Keys;
        let hashed_keys = self.get_searched_keys(search).filter(|_| checks_keys);
        let finder =
            ConflictFinder { seen_offset, hashed_keys, promoted_offsets, ..Default::default() };
        let (scan, is_complete) = self.scan_unseen_records(parent, finder, scan_id).await?;
        if scan.finder.matches_any_record() && scan.finder.conflict_count > 0 {
            if checks_keys {
                return Ok(PartitionState::Unchecked);
            }
            return Err(RequestError::refused(format!(
                "the parent has since received records, and every partition counts because its partition count has grown from {} to {}; the check `keys` compares only the fork's keys",
                search.partition_counts.fork, search.partition_counts.parent
            )));
        }
        if let Some(conflict) = scan.finder.conflicts.first() {
            report.conflict_count = scan.finder.conflict_count;
            return Err(RequestError::refused(format!(
                "the parent has since received {} of the keys that the fork wrote to other partitions, first \"{}\" at offset {}: their writers use different partitioners or partition counts",
                report.conflict_count,
                conflict.key.escape_ascii(),
                conflict.parent_offset
            )));
        }
        Ok(if is_complete { PartitionState::Ready } else { PartitionState::Unchecked })
    }
}
