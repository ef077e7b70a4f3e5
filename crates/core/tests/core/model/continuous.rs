//! Continuous forks and promotion in the model, where an append is copied to every follower at once.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use forklog_core::catalog::CatalogCommand;
use forklog_core::fork::{Prefix, PrefixTable};
use forklog_core::shard::{
    AppendError, AppendItem, PromotionCommand, ShardCommand, ShardOutput, encode_with_batches,
    list_appended_batches,
};
use forklog_core::{LogId, TopicId};
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{PARTITION_COUNT, Point, Simulation, take_any};
use crate::cluster::Target;
use crate::replica::Record;

/// A fork's own record, with the offset that its readers see.
#[derive(Clone)]
struct OwnRecord {
    record: Record,
    /// The end of the parent that the fork had by then.
    parent_offset: i64,
}

struct PendingPromotion {
    command: PromotionCommand,
    batches: Vec<Bytes>,
    shard_index: usize,
    /// Which of the fork's own records it has.
    indexes: Range<usize>,
}

#[derive(Default)]
pub(super) struct Lineage {
    /// The share of continuous forks. Some seeds have none.
    pub continuous_share: f64,
    pub has_stops: bool,
    /// By the log of each stopped child of a topic: the end of the topic's log at that time.
    stop_offsets: BTreeMap<LogId, i64>,
    parent_ids: BTreeMap<TopicId, TopicId>,
    fork_points: BTreeMap<LogId, i64>,
    /// The continuous forks of each log, dropped ones included.
    followers: BTreeMap<LogId, Vec<LogId>>,
    own_records: BTreeMap<LogId, Vec<OwnRecord>>,
    promoted_counts: BTreeMap<LogId, usize>,
    pending_promotions: Vec<PendingPromotion>,
}

impl Lineage {
    pub fn new(seed: u64) -> Self {
        Self {
            continuous_share: [0.0, 0.3, 0.6, 0.9][seed as usize % 4],
            has_stops: seed >= 150,
            ..Self::default()
        }
    }
}

impl Simulation {
    pub(super) fn query_continuous_point(
        &self,
        parent: &Target,
        partition: u32,
        point: Point,
    ) -> Prefix {
        let replica = self.cluster.get_replica(parent, partition);
        let source = replica.resolve_source(parent.get_source(partition)).unwrap();
        let prefix = replica.shard.get_continuous_prefix(&source, parent.catalog_index).unwrap();
        replica
            .resolve_prefix(&source, Prefix { start_timestamp: point.start_timestamp, ..prefix })
            .unwrap()
    }

    /// A continuous fork also gets what its parent received while the creation was under way.
    pub(super) fn link_fork(
        &mut self,
        fork_id: TopicId,
        parent_id: TopicId,
        prefixes: &PrefixTable,
    ) {
        self.lineage.parent_ids.insert(fork_id, parent_id);
        for partition in 0..PARTITION_COUNT {
            let [log_id, parent] =
                [fork_id, parent_id].map(|owner_id| LogId { owner_id, partition });
            let fork_point = self.logs[&log_id].get_end();
            self.lineage.fork_points.insert(log_id, fork_point);
            if prefixes.get(partition).is_continuous {
                let mut records = self.logs[&parent].records.clone();
                records.retain(|record| record.offset >= fork_point);
                self.copy_records(log_id, &records, None);
                self.lineage.followers.entry(parent).or_default().push(log_id);
            }
        }
    }

    /// The shards' entries are delayed, repeated and reordered like deletions.
    pub(super) fn start_stop(&mut self) {
        self.cluster.commit(CatalogCommand::StopForks).unwrap();
        let (_, topics) = self.cluster.catalog.find_unfinished_stop().unwrap_or_default();
        for (placement, stop_ids) in topics {
            let shard_ids = self.cluster.catalog.get_map().shard_table.list_shard_ids(&placement);
            self.pending_commands.extend(shard_ids.into_iter().map(|shard_id| {
                let (topic_id, stop_ids) = (placement.root_id, stop_ids.clone());
                (shard_id as usize, ShardCommand::StopForks { topic_id, stop_ids })
            }));
        }
    }

    pub(super) fn record_stop(&mut self, shard_index: usize, topic_id: TopicId, stop_id: TopicId) {
        let topic = self.old_targets.iter().find(|target| target.id == topic_id).unwrap();
        for partition in (0..PARTITION_COUNT).filter(|&p| topic.get_shard_index(p) == shard_index) {
            let log_id = LogId { owner_id: topic_id, partition };
            let followers = self.lineage.followers.get(&log_id).into_iter().flatten();
            for &follower in followers.filter(|follower| follower.owner_id <= stop_id) {
                self.lineage.stop_offsets.entry(follower).or_insert(self.logs[&log_id].get_end());
            }
        }
    }

    fn copy_records(&mut self, log_id: LogId, records: &[Record], promoted_log_id: Option<LogId>) {
        let log = self.logs.get_mut(&log_id).unwrap();
        let offsets = log.get_end()..;
        log.records.extend(
            offsets.zip(records).map(|(offset, record)| Record { offset, ..record.clone() }),
        );
        for follower in self.lineage.followers.get(&log_id).cloned().unwrap_or_default() {
            if Some(follower) != promoted_log_id
                && !self.lineage.stop_offsets.contains_key(&follower)
            {
                self.copy_records(follower, records, None);
            }
        }
    }

    /// The fork `promoted_log_id`, if they come from one, does not get them again.
    pub(super) fn add_own_records(
        &mut self,
        log_id: LogId,
        records: &[Record],
        promoted_log_id: Option<LogId>,
    ) {
        if let Some(&owner_id) = self.lineage.parent_ids.get(&log_id.owner_id) {
            let parent = LogId { owner_id, ..log_id };
            let parent_offset = match self
                .lineage
                .followers
                .get(&parent)
                .is_some_and(|ids| ids.contains(&log_id))
            {
                true => {
                    *self.lineage.stop_offsets.get(&log_id).unwrap_or(&self.logs[&parent].get_end())
                }
                false => self.lineage.fork_points[&log_id],
            };
            let numbered = (self.logs[&log_id].get_end()..).zip(records.iter().cloned());
            let own = numbered.map(|(offset, record)| OwnRecord {
                record: Record { offset, ..record },
                parent_offset,
            });
            self.lineage.own_records.entry(log_id).or_default().extend(own);
        }
        self.copy_records(log_id, records, promoted_log_id);
    }

    /// Reads a fork's pending records as a promotion does, and compares them with the model.
    pub(super) fn prepare_promotion(&mut self) {
        let Some((&log_id, own_records)) = self.lineage.own_records.iter().choose(&mut self.random)
        else {
            return;
        };
        let (partition, parent_id) = (log_id.partition, self.lineage.parent_ids[&log_id.owner_id]);
        let Some((fork, parent)) =
            self.cluster.find_target(log_id.owner_id).zip(self.cluster.find_target(parent_id))
        else {
            return;
        };
        let replica = self.cluster.get_replica(&fork, partition);
        let indexes =
            self.lineage.promoted_counts.get(&log_id).map_or(0, |count| *count)..own_records.len();
        let own_offsets = replica.shard.get_unpromoted_offsets(log_id).unwrap();
        let runs = replica.shard.iter_own_runs(log_id, own_offsets.start);
        let positions = runs.flat_map(|run| {
            (run.fork_offset..)
                .zip(run.own_offsets)
                .map(move |(offset, _)| (offset, run.parent_offset))
        });
        let pending = &own_records[indexes.clone()];
        assert!(positions.eq(pending.iter().map(|own| (own.record.offset, own.parent_offset))));
        if fork.get_source(partition).prefix.is_continuous {
            let offset = self.random.random_range(0..=self.logs[&log_id].get_end());
            let expected =
                own_records.iter().map(|own| own.record.offset).find(|&own| own >= offset);
            assert_eq!(
                replica.shard.find_own_records(log_id, offset).map(|own| own.start),
                expected
            );
        }
        if pending.is_empty() {
            return;
        }
        let build_batch = |records: &[OwnRecord]| {
            let mut builder = BatchBuilder::new();
            for OwnRecord { record, .. } in records {
                builder.append_record(record.timestamp, None, Some(&record.value), &[]);
            }
            builder.finish(Compression::None, ProducerStamp::NONE)
        };
        let source = replica.resolve_source(parent.get_source(partition)).unwrap();
        let command = PromotionCommand {
            skipped: None,
            append_time_ms: self.cluster.time_ms,
            fork_log_id: log_id,
            own_offsets,
            parent: AppendItem::new(
                &source,
                parent.catalog_index,
                &Bytes::new(),
                self.cluster.catalog.get_map(),
            ),
            expected_offset: self
                .random
                .random_ratio(1, 4)
                .then(|| self.logs[&source.log_id].get_end()),
            staged: None,
        };
        let (batches, shard_index) =
            (pending.chunks(3).map(build_batch).collect(), fork.get_shard_index(partition));
        self.lineage.pending_promotions.push(PendingPromotion {
            command,
            batches,
            shard_index,
            indexes,
        });
    }

    /// Applies a promotion that may be stale, a duplicate, or of logs that were dropped since.
    pub(super) fn commit_promotion(&mut self) {
        let Some(promotion) = take_any(&mut self.lineage.pending_promotions, &mut self.random)
        else {
            return;
        };
        let PendingPromotion { command, batches, shard_index, indexes } = &promotion;
        let (log_id, parent) = (command.fork_log_id, command.parent.log_id);
        let (attempt_id, staged_count) =
            (self.random.random(), self.random.random_range(0..batches.len()));
        let mut is_discarded = false;
        for batch in batches[..staged_count].chunks(1) {
            let entry = encode_with_batches(&ShardCommand::StageBatch { attempt_id }, batch);
            self.cluster.apply_to_shard(*shard_index, &entry);
            match self.random.random_range(0..12) {
                0 => self.cluster.shards[*shard_index][1].restart(),
                1 => {
                    self.cluster.take_checkpoint(*shard_index);
                    is_discarded = true;
                }
                _ => {}
            }
        }
        let staged = Some((attempt_id, staged_count)).filter(|_| staged_count > 0);
        let staged_command = Box::new(PromotionCommand { staged, ..command.clone() });
        let entry =
            encode_with_batches(&ShardCommand::Promote(staged_command), &batches[staged_count..]);
        let listed_batches = list_appended_batches(&entry, |id| id == parent);
        assert_eq!(listed_batches.as_ref(), staged.is_none().then_some(batches));
        let ShardOutput::Appended(results) = self.cluster.apply_to_shard(*shard_index, &entry)
        else {
            panic!("a promotion returns the result of an append");
        };
        let (end_offset, promoted_count) =
            (self.logs[&parent].get_end(), self.lineage.promoted_counts.entry(log_id).or_default());
        let is_offset_expected = command.expected_offset.is_none_or(|offset| offset == end_offset);
        match results[0] {
            Ok(appended) => {
                assert_eq!((appended.base_offset, *promoted_count), (end_offset, indexes.start));
                assert!(is_offset_expected && !is_discarded);
                *promoted_count = indexes.end;
                let records = self.lineage.own_records[&log_id][indexes.clone()].iter();
                let records = Vec::from_iter(records.map(|own| own.record.clone()));
                self.add_own_records(parent, &records, Some(log_id));
            }
            Err(AppendError::StagedBatchesDiscarded) => assert!(is_discarded),
            Err(AppendError::AlreadyPromoted) => assert!(*promoted_count > indexes.start),
            Err(AppendError::UnexpectedOffset { .. }) => assert!(!is_offset_expected),
            Err(AppendError::StaleCatalog) => {
                let origin = command.parent.tail_origin.as_ref().unwrap();
                assert!(origin.catalog_index < self.cluster.catalog.get_index());
            }
            Err(error) => {
                let is_live = |id: LogId| self.cluster.find_target(id.owner_id).is_some();
                assert!(!(is_live(log_id) && is_live(parent)), "{error}");
            }
        }
        if self.random.random_ratio(1, 3) {
            self.lineage.pending_promotions.push(promotion);
        }
    }
}
