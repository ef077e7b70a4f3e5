//! Encodes a shard's whole state, for a replica that has lost its checkpoint file and has no peer.

use super::Shard;
use super::checkpoint::{Key, write_chunk};
use crate::changes::ChangeList;
use crate::{Change, LogId, encode};

impl Shard {
    /// Returns all entries of the checkpoint that was just taken.
    pub fn encode_all_entries(&self) -> Vec<Change> {
        // A new field does not compile until it is listed here.
        let Self {
            owners,
            closed_topics,
            closed_forks,
            link_fences,
            counters,
            groups,
            idempotency_keys,
            refusals,
            merge_lists,
            compactions,
            stops,
            transactions,
            split_state,
            truncation_ends,
            cluster_truncation_ends,
            promotions,
            promotion_fences,
            objects,
            // The others are derived, or do not outlast a checkpoint.
            shard_id: _,
            applied_stop_count: _,
            staged: _,
            segments: _,
            segment_bytes: _,
            uploaded_bytes: _,
            upload_cursors: _,
            local_copies: _,
            chunk_count: _,
            log_count: _,
            dirty_logs: _,
            new_dirty_log_count: _,
            unpacked_log_count: _,
            changes: _,
            packable_logs: _,
            cache: _,
            shrunk_segments: _,
            collection_version: _,
            has_deleted_batches: _,
            deleted_index: _,
            has_topic_activity: _,
        } = self;
        let mut changes = ChangeList::default();
        for (&owner_id, owner) in owners {
            for &(partition, ref log) in &owner.logs {
                let (log_id, state) = (LogId { owner_id, partition }, log.get_state());
                changes.set(&Key::Log(log_id), &log.get_header());
                state.chunks.iter().for_each(|chunk| write_chunk(&mut changes, log_id, &chunk));
                state.producers.write_all(log_id, &mut changes);
            }
            if owner.is_dropped {
                changes.set(&Key::DroppedOwner(owner_id), &());
            }
        }
        changes.set(&Key::Counters, counters);
        changes.set(&Key::SplitState, split_state);
        if !cluster_truncation_ends.is_empty() {
            changes.set(&Key::ClusterTruncationEnds, cluster_truncation_ends);
        }
        if !truncation_ends.is_empty() {
            changes.set(&Key::TruncationEnds, truncation_ends);
        }
        changes.set_all(&split_state.import_pages, |&index| Key::ImportPage(index));
        closed_topics.iter().for_each(|&id| changes.set(&Key::ClosedTopic(id), &()));
        changes.set_all(closed_forks, |&id| Key::ClosedFork(id));
        changes.set_all(link_fences, |name| Key::LinkFence(name));
        changes.set_all(compactions, |&log_id| Key::Compaction(log_id));
        changes.set_all(&stops.0, |&id| Key::Stops(id));
        changes.set_all(promotions, |&log_id| Key::Promotions(log_id));
        changes.set_all(promotion_fences, |&log_id| Key::PromotionFence(log_id));
        idempotency_keys.write_all(&mut changes);
        refusals.write_all(&mut changes);
        merge_lists.write_all(&mut changes);
        transactions.write_all(&mut changes);
        objects.write_all(&mut changes);
        let group_entries = groups.encode_all_entries();
        let group_entries = group_entries.map(|(key, value)| (encode(&Key::Group(&key)), value));
        changes.take().into_iter().chain(group_entries).collect()
    }
}
