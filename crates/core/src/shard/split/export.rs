//! Derives a child's first checkpoint from its parent's.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use forklog_groups::GroupStore;

use super::{ImportPage, SplitState};
use crate::shard::checkpoint::{Key, decode_extended};
use crate::shard::{Chunk, CompactionState, ObjectId, ObjectState, UploadFence};
use crate::{LogId, ShardSplit, TopicId, decode, encode};

/// What a checkpoint entry belongs to, which decides whether a split's child gets it.
enum Scope<'a> {
    Log(LogId),
    /// The child gets it with any log of this topic or fork.
    Owner(TopicId),
    Group(&'a [u8]),
    /// That of a group or a transactional ID.
    KeyHash(u32),
    BothShards,
    ParentOnly,
}

fn get_scope<'a>(key: &Key<'a>) -> Scope<'a> {
    match *key {
        Key::Log(log_id)
        | Key::Chunk(log_id, _)
        | Key::SequenceOnlyProducer(log_id, _)
        | Key::Producer(log_id, _)
        | Key::ProducerPage(log_id, _)
        | Key::MergePage(log_id, _)
        | Key::Promotions(log_id)
        | Key::Compaction(log_id)
        | Key::OpenTransaction(log_id, _)
        | Key::LastAbort(log_id, _)
        | Key::TransactionSection(log_id, _)
        | Key::PromotionFence(log_id) => Scope::Log(log_id),
        Key::DroppedOwner(owner_id) => Scope::Owner(owner_id),
        Key::Group(key) => Scope::Group(key),
        Key::StagedOffsets(ref key, _) => Scope::KeyHash(key.compute_hash()),
        Key::Coordinator(ref key) => Scope::KeyHash(key.compute_hash()),
        // A digest does not show its partition, and expires in the shard that does not need it.
        Key::Idempotency(..) | Key::Refusal(..) => Scope::BothShards,
        Key::Counters | Key::ClosedTopic(_) | Key::ClosedFork(_) | Key::Stops(_) => {
            Scope::BothShards
        }
        Key::LinkFence(_) | Key::TruncationEnds | Key::ClusterTruncationEnds => Scope::BothShards,
        Key::UploadFence
        | Key::Object(_)
        | Key::FirstEpoch
        | Key::SharedEpoch
        | Key::SplitState
        | Key::ImportPage(_) => Scope::ParentOnly,
    }
}

fn list_moved_bases(
    checkpoint: &BTreeMap<Bytes, Bytes>,
    split: &ShardSplit,
) -> io::Result<BTreeSet<TopicId>> {
    let mut base_ids = BTreeSet::new();
    for (key, value) in checkpoint {
        if matches!(forklog_encoding::decode(key), Ok(Key::Compaction(log_id)) if split.has_log(log_id))
        {
            base_ids.extend(decode::<CompactionState>(value)?.iter_bases().map(|base| base.id));
        }
    }
    Ok(base_ids)
}

pub struct SplitExport {
    /// The checkpoint follows the freeze, so `entries` have all that clients were told.
    pub is_final: bool,
    pub entries: ImportPage,
    /// By seal index: the chunks of `entries` that no object holds.
    pub segments: BTreeMap<u64, Vec<Chunk>>,
}

impl SplitExport {
    /// `checkpoint` is the parent's.
    pub fn new(checkpoint: BTreeMap<Bytes, Bytes>, pending: ShardSplit) -> io::Result<Self> {
        let find_value = |key: Key| checkpoint.get(&encode(&key)).map(|value| &value[..]);
        let parent: SplitState =
            find_value(Key::SplitState).map(decode).transpose()?.unwrap_or_default();
        let fence: Option<UploadFence> = find_value(Key::UploadFence).map(decode).transpose()?;
        let frozen = parent.splits.get(parent.released_count);
        let frozen = frozen.filter(|split| split.child_id == pending.child_id);
        let split = ShardSplit {
            last_root_id: frozen.map_or(TopicId::MAX, |split| split.last_root_id),
            first_object_epoch: fence.map_or(0, |fence| fence.epoch + 1),
            term_offset: pending.term_offset,
            // Another leader of the child can have frozen an abandoned split, or the reverse.
            ..frozen.copied().unwrap_or(pending)
        };
        let (entries, segments) = Default::default();
        let mut export = Self { is_final: frozen.is_some(), entries, segments };
        let (mut owner_ids, mut objects) = (BTreeSet::new(), BTreeMap::new());
        let base_ids = list_moved_bases(&checkpoint, &split)?;
        for (encoded_key, value) in checkpoint {
            let key = forklog_encoding::decode(&encoded_key).map_err(io::Error::other)?;
            let is_exported = match get_scope(&key) {
                Scope::Log(log_id) => (split.has_log(log_id)
                    || base_ids.contains(&log_id.owner_id))
                .then(|| owner_ids.insert(log_id.owner_id))
                .is_some(),
                Scope::Owner(owner_id) => owner_ids.contains(&owner_id),
                Scope::Group(key) => (GroupStore::decode_group_key(key)
                    .map_err(io::Error::other)?)
                .is_none_or(|key| split.has_key(key.compute_hash())),
                Scope::KeyHash(hash) => split.has_key(hash),
                Scope::BothShards => true,
                Scope::ParentOnly => false,
            };
            if is_exported {
                if let Key::Chunk(..) = key {
                    export.add_chunk(decode_extended(&value)?, &mut objects);
                }
                export.entries.push((encoded_key.clone(), value));
            }
        }
        objects.iter().for_each(|(id, state)| export.add_entry(Key::Object(*id), state));
        export.add_origin(split, fence.map_or(0, |fence| fence.time_ms), parent.seal_index);
        Ok(export)
    }

    /// The state of a child that has lost all that `split` gave it. Its seal indexes follow `seal_offset`.
    pub fn create_empty_state(split: ShardSplit, seal_offset: u64) -> ImportPage {
        let (entries, segments) = Default::default();
        let mut export = Self { is_final: true, entries, segments };
        export.add_origin(split, 0, seal_offset);
        export.entries
    }

    fn add_origin(&mut self, split: ShardSplit, fence_time_ms: i64, seal_offset: u64) {
        if let epoch @ 1.. = split.first_object_epoch {
            self.add_entry(Key::UploadFence, &UploadFence { epoch, time_ms: fence_time_ms });
            self.add_entry(Key::FirstEpoch, &epoch);
            self.add_entry(Key::SharedEpoch, &epoch);
        }
        let state = SplitState { origin: Some(split), seal_offset, ..SplitState::default() };
        self.add_entry(Key::SplitState, &state);
    }

    fn add_entry(&mut self, key: Key, value: &impl serde::Serialize) {
        self.entries.push((encode(&key), encode(value)));
    }

    fn add_chunk(&mut self, chunk: Chunk, objects: &mut BTreeMap<ObjectId, ObjectState>) {
        let Some(range) = chunk.object else {
            return self.segments.entry(chunk.seal_index).or_default().push(chunk);
        };
        let state = objects.entry(range.object_id).or_insert(match chunk.is_manifest() {
            true => ObjectState::Manifest,
            false => ObjectState::Referenced { chunk_count: 0, is_in_manifest: false },
        });
        if let ObjectState::Referenced { chunk_count, .. } = state {
            *chunk_count += 1;
        }
    }
}
