//! Passes each command of a shard to the module of its feature.

use bytes::Bytes;
use forklog_kafka::records::StoredBatch;
use smallvec::{SmallVec, smallvec};

use super::append::create_batch;
use super::command::decode_entry;
use super::producer::ProducerTable;
use super::producer_ids::{allocate_plain_id, has_unused_id};
use super::{AppendError, Shard, ShardCommand, ShardOutput};
use crate::LogId;

impl Shard {
    /// Applies a committed entry, and calls `on_change` with each appended batch, and without one
    /// for each log that has acknowledged a retry, whose start may move, or whose merge list has grown.
    pub fn apply(
        &mut self,
        term: u64,
        entry: &Bytes,
        mut on_change: impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        let (origin, command, rest) = decode_entry(entry).expect("a committed entry is a command");
        let keeps_first_record = matches!(command, ShardCommand::ProduceKeepingFirstRecord { .. });
        let on_change = &mut on_change;
        match command {
            // Appends
            ShardCommand::Append { append_time_ms, items } => {
                let (items, batches) = ((&items[..], None), (term, entry.slice_ref(rest)));
                return self.append_items(items, (&[], false), batches, append_time_ms, on_change);
            }
            ShardCommand::Produce { append_time_ms, items, evidence }
            | ShardCommand::ProduceKeepingFirstRecord { append_time_ms, items, evidence } => {
                let (items, batches) = ((&items[..], origin), (term, entry.slice_ref(rest)));
                let evidence = (&evidence[..], keeps_first_record);
                return self.append_items(items, evidence, batches, append_time_ms, on_change);
            }
            ShardCommand::AppendAt { append_time_ms, item, condition } => {
                self.has_topic_activity |= item.tail_origin.is_none();
                let (item, batch) = ((&item, origin), create_batch(term, entry.slice_ref(rest)));
                let result = self.append_if(item, condition, batch, append_time_ms, on_change);
                return ShardOutput::Appended(smallvec![result]);
            }
            ShardCommand::AppendOnce { append_time_ms, items, condition } => {
                let batches = (term, entry.slice_ref(rest));
                return self.append_once(&items, condition, batches, append_time_ms, on_change);
            }
            ShardCommand::Origin(_) => unreachable!("an entry has at most one origin"),

            // Promotions
            ShardCommand::StageBatch { attempt_id } => {
                self.stage_batch(attempt_id, entry.slice_ref(rest));
                return ShardOutput::Appended(SmallVec::new());
            }
            ShardCommand::FencePromotions { catalog_index, fork_log_ids } => {
                self.fence_promotions(catalog_index, fork_log_ids)
            }
            ShardCommand::PromoteUnlessFenced { start_index, command }
                if self.promotion_fences.get(&command.fork_log_id) >= Some(&start_index) =>
            {
                return ShardOutput::Appended(smallvec![Err(AppendError::PromotionFenced)]);
            }
            ShardCommand::Promote(command) | ShardCommand::PromoteUnlessFenced { command, .. } => {
                let result = self.promote(&command, term, entry.slice_ref(rest), on_change);
                return ShardOutput::Appended(smallvec![result]);
            }

            // Producers
            ShardCommand::AllocateProducerId { time_ms, needs_tag, is_fork_work } => {
                let next_sequence = &mut self.counters.next_producer_sequence;
                if needs_tag && !has_unused_id(*next_sequence, self.shard_id, time_ms, is_fork_work)
                {
                    return ShardOutput::TransactionRefused(super::TransactionError::NoProducerId);
                }
                let producer_id =
                    allocate_plain_id(next_sequence, self.shard_id, time_ms, needs_tag);
                return ShardOutput::ProducerId(producer_id);
            }
            ShardCommand::ExpireProducers { topic_ids, before_ms } => {
                let reduce = ProducerTable::expire_producers;
                return self.reduce_producers(&topic_ids, before_ms, reduce);
            }
            ShardCommand::ArchiveProducers { log_id, kept_count, before_ms } => {
                return self.archive_producers(log_id, kept_count, before_ms);
            }
            ShardCommand::TrimProducerHistory { topic_ids, before_ms } => {
                let reduce = ProducerTable::trim_history;
                return self.reduce_producers(&topic_ids, before_ms, reduce);
            }

            // Deletion
            ShardCommand::CloseTopic { topic_id } => {
                self.close_topic(topic_id);
                return ShardOutput::TopicClosed;
            }
            ShardCommand::CloseFork { fork_id, drop_index } => self.close_fork(fork_id, drop_index),
            ShardCommand::TrimLogs { logs } => {
                logs.iter().for_each(|(log_id, ..)| on_change((*log_id, None)));
                let has_moved_log = logs
                    .iter()
                    .any(|(id, ..)| self.check_partition(id.owner_id, id.partition).is_err());
                let output = self.trim_logs(logs);
                return if has_moved_log { ShardOutput::Moved } else { output };
            }
            ShardCommand::DropOwners { catalog_index, owners } => {
                return self.drop_owners(catalog_index, owners);
            }

            ShardCommand::RecordTruncations { truncation_counts, cluster_count } => {
                self.record_truncations(truncation_counts);
                self.record_cluster_truncation(cluster_count);
            }

            // Continuous forks
            ShardCommand::StopForks { topic_id: owner_id, stop_ids } => {
                for &(partition, _) in self.get_logs(owner_id) {
                    on_change((LogId { owner_id, partition }, None));
                }
                self.stop_forks(owner_id, &stop_ids);
            }

            // Features with their own command types
            ShardCommand::Split(command) => return self.apply_split_command(command, term),
            ShardCommand::Group { command, .. }
                if command.get_key().is_some_and(|key| self.check_group(key).is_err()) =>
            {
                return ShardOutput::Moved;
            }
            ShardCommand::Group { time_ms, command } => self.groups.apply(command, time_ms),
            ShardCommand::Link { time_ms, entry: link_entry } => {
                let batches = (term, entry.slice_ref(rest));
                return self.apply_link_entry(*link_entry, batches, time_ms, on_change);
            }
            ShardCommand::Transaction { time_ms, command } => {
                return self.apply_transaction_command(*command, (term, time_ms), on_change);
            }
            ShardCommand::Object(command) => self.apply_object_command(command),
            ShardCommand::Compaction { log_id, command } => {
                let batches = (term, entry.slice_ref(rest));
                return self.apply_compaction_command((log_id, command), batches, on_change);
            }
        }
        ShardOutput::None
    }
}
