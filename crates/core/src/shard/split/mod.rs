//! Passes a shard's highest partitions, with all their logs, and a range of its groups to a new shard.
//! See `journal/decisions/shard-splits.md`.

mod export;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_encoding::wire_format;
use forklog_groups::GroupKey;

pub use self::export::SplitExport;
use super::checkpoint::Key;
use super::command::decode_entry;
use super::{AppendItem, Chunk, ReadError, Shard, ShardCommand, ShardOutput};
use crate::{LogId, ShardId, ShardSplit, TopicId};

/// Keys and values of a checkpoint.
pub type ImportPage = Vec<(Bytes, Bytes)>;

#[wire_format]
pub enum SplitCommand {
    /// Makes a checkpoint due, from which the child learns what to copy.
    RequestCheckpoint = 0,
    /// The parent refuses all later requests for what the split moves. A checkpoint follows.
    Freeze(ShardSplit) = 1,
    /// Gives the child a part of its state. Page 0 discards the pages of an earlier attempt.
    Import { page_index: u32, entries: ImportPage, is_last: bool } = 2,
    /// The catalog has recorded the split, so the parent deletes what has moved.
    Release(ShardSplit) = 3,
    /// The first entry of a forced recovery, whose survivor can lack any step of a split. It freezes
    /// those of `splits` that the shard does not have, and imports `origin` unless it has one.
    Recover {
        origin: Option<ImportPage>,
        splits: Vec<ShardSplit>,
        /// The cluster supports [`crate::Feature::TransactionGuards`].
        #[tag(370)]
        has_guards: bool,
    } = 4,
    /// That entry for a pending child. Until its import, it refuses the requests of nodes that still
    /// have the map from before the split was reopened. It freezes `splits`, which are its own.
    AwaitImport { splits: Vec<ShardSplit> } = 5,
}

#[wire_format]
#[derive(Default)]
pub(super) struct SplitState {
    /// Oldest first. Only the first `released_count` have all their fields.
    splits: Vec<ShardSplit>,
    released_count: usize,
    /// That of the checkpoint, while a split is not released.
    seal_index: u64,
    /// The split that created this shard.
    origin: Option<ShardSplit>,
    /// See [`Shard::get_seal_offset`].
    seal_offset: u64,
    /// See [`SplitCommand::AwaitImport`].
    #[tag(1)]
    is_awaiting_import: bool,
    #[serde(skip)]
    pub import_pages: BTreeMap<u32, ImportPage>,
    #[serde(skip)]
    is_checkpoint_requested: bool,
}

impl ShardSplit {
    /// Whether the parent's log `log_id` has moved. At the freeze, no log had a later owner.
    /// It is false for a base, which moves with the log of its topic.
    pub(super) fn has_log(&self, log_id: LogId) -> bool {
        self.has_partition(log_id.owner_id, log_id.partition)
    }
}

impl Shard {
    /// The splits that this shard has frozen or released, oldest first.
    pub fn get_splits(&self) -> &[ShardSplit] {
        &self.split_state.splits
    }

    /// For a shard cache.
    pub fn set_splits(&mut self, splits: Vec<ShardSplit>) {
        self.split_state.splits = splits;
    }

    /// The one of the catalog's `finished` splits to release next. On disks that were copied at different
    /// times, that can be one that was never frozen.
    pub fn find_releasable_split(&self, finished: &[ShardSplit]) -> Option<ShardSplit> {
        let (released, frozen) = self.get_splits().split_at(self.split_state.released_count);
        finished.iter().copied().find(|split| match frozen.first() {
            Some(frozen) => frozen.child_id == split.child_id,
            None => released.iter().all(|other| other.child_id != split.child_id),
        })
    }

    /// Whether the shard has begun to delete what it has passed to `child_id`, or will once it has
    /// applied `later_entries`.
    pub fn may_have_released(&self, child_id: ShardId, later_entries: &[Bytes]) -> bool {
        let find_split = |entry: &Bytes| match decode_entry(entry).ok()?.1 {
            ShardCommand::Split(SplitCommand::Release(split)) => Some(split),
            _ => None,
        };
        let splits = self.get_splits().iter().copied();
        // A freeze has no `term_offset`.
        let mut splits = splits.chain(later_entries.iter().filter_map(find_split));
        splits.any(|split| split.child_id == child_id && split.term_offset != 0)
    }

    /// The first chunk of a log that ends after `offset` and that no object holds, if its segment is at
    /// most `durable_index`.
    pub fn find_segment_chunk(
        &self,
        log_id: LogId,
        offset: i64,
        durable_index: u64,
    ) -> Option<Chunk> {
        let state = self.get_log(log_id)?.get_state();
        let chunk = state.chunks.iter_from(offset).find(|chunk| chunk.object.is_none());
        chunk.filter(|chunk| chunk.seal_index <= durable_index)
    }

    pub fn is_frozen(&self) -> bool {
        self.split_state.released_count < self.split_state.splits.len()
    }

    pub fn get_origin(&self) -> Option<ShardSplit> {
        self.split_state.origin
    }

    /// A checkpoint's seal index is its Raft index plus this, so it follows those of imported chunks.
    pub fn get_seal_offset(&self) -> u64 {
        self.split_state.seal_offset
    }

    pub fn is_checkpoint_requested(&self) -> bool {
        self.split_state.is_checkpoint_requested
    }

    /// See [`SplitCommand::AwaitImport`].
    pub fn is_awaiting_import(&self) -> bool {
        self.split_state.is_awaiting_import
    }

    /// Fails if the partition has moved, since its missing logs would look like unwritten ones.
    pub fn check_partition(&self, root_id: TopicId, partition: u32) -> Result<(), ReadError> {
        self.check_not_moved(|split| split.has_partition(root_id, partition))
    }

    fn check_not_moved(&self, has_taken: impl Fn(&ShardSplit) -> bool) -> Result<(), ReadError> {
        let has_moved =
            self.split_state.is_awaiting_import || self.get_splits().iter().any(has_taken);
        if has_moved { Err(ReadError::Moved) } else { Ok(()) }
    }

    pub fn check_group(&self, key: &GroupKey) -> Result<(), ReadError> {
        self.check_key_hash(key.compute_hash())
    }

    /// Fails if the group or the transactional ID with `key_hash` has moved.
    pub fn check_key_hash(&self, key_hash: u32) -> Result<(), ReadError> {
        self.check_not_moved(|split| split.has_key(key_hash))
    }

    /// Fails unless the sender of a request for the whole shard knows all `split_count` children, and
    /// so sends it to them too. Call it after the request's command.
    pub fn check_split_count(&self, split_count: usize) -> Result<(), ReadError> {
        let is_known =
            self.get_splits().len() == split_count && !self.split_state.is_awaiting_import;
        if is_known { Ok(()) } else { Err(ReadError::Moved) }
    }

    /// Like [`Self::check_split_count`], but it also fails while the shard still stores what has moved.
    pub fn check_released_count(&self, split_count: usize) -> Result<(), ReadError> {
        if self.is_frozen() { Err(ReadError::Moved) } else { self.check_split_count(split_count) }
    }

    pub(super) fn has_moved_log(&self, item: &AppendItem) -> bool {
        self.check_partition(item.get_root_id(), item.log_id.partition).is_err()
    }

    pub(super) fn write_split_state(&mut self, seal_index: u64) {
        self.split_state.is_checkpoint_requested = false;
        if self.is_frozen() {
            self.split_state.seal_index = seal_index;
            self.changes.set(&Key::SplitState, &self.split_state);
        }
    }

    pub(super) fn apply_split_command(&mut self, command: SplitCommand, term: u64) -> ShardOutput {
        match command {
            SplitCommand::RequestCheckpoint => self.split_state.is_checkpoint_requested = true,
            SplitCommand::Freeze(split) => {
                self.mark_recovered_transactions(term);
                let last_owner_id = self
                    .owners
                    .keys()
                    .copied()
                    .rfind(|&id| !crate::fork::is_base_id(id))
                    .unwrap_or(0)
                    .max(self.transactions.get_last_owner_id());
                self.freeze_split(ShardSplit {
                    last_root_id: split.last_root_id.max(last_owner_id),
                    ..split
                });
                self.split_state.is_checkpoint_requested = true;
            }
            SplitCommand::Import { page_index, entries, is_last } => {
                return self.import_page(page_index, entries, is_last);
            }
            SplitCommand::AwaitImport { splits } => {
                splits.into_iter().for_each(|split| self.add_frozen_split(split));
                self.split_state.is_awaiting_import = self.get_origin().is_none();
                self.changes.set(&Key::SplitState, &self.split_state);
            }
            SplitCommand::Release(split) => return self.release_split(split),
            SplitCommand::Recover { origin, splits, has_guards } => {
                let output = origin.map(|entries| self.import_page(0, entries, true));
                splits.into_iter().for_each(|split| self.add_frozen_split(split));
                if has_guards {
                    self.mark_epochs_without_term();
                }
                return output.unwrap_or(ShardOutput::None);
            }
        }
        ShardOutput::None
    }

    /// Has no effect while an earlier split is not released.
    fn freeze_split(&mut self, split: ShardSplit) {
        if !self.is_frozen() {
            self.add_frozen_split(split);
        }
    }

    fn add_frozen_split(&mut self, split: ShardSplit) {
        if self.get_splits().iter().all(|other| other.child_id != split.child_id) {
            self.split_state.splits.push(split);
            self.objects.share_objects(u32::MAX, &mut self.changes);
        }
    }

    fn release_split(&mut self, split: ShardSplit) -> ShardOutput {
        self.freeze_split(split);
        let index = self.split_state.released_count;
        match self.split_state.splits.get_mut(index) {
            Some(frozen) if frozen.child_id == split.child_id => *frozen = split,
            _ => return ShardOutput::None,
        }
        let states = self.iter_compactions().filter(|(log_id, _)| split.has_log(*log_id));
        let base_ids =
            BTreeSet::from_iter(states.flat_map(|(_, s)| s.iter_bases().map(|base| base.id)));
        if !(self.groups.delete_groups(|key| split.has_key(key.compute_hash()))
            && self.delete_logs(|id| split.has_log(id) || base_ids.contains(&id.owner_id)))
        {
            return ShardOutput::DeletionIncomplete;
        }
        for (log_id, _) in self.compactions.extract_if(.., |log_id, _| split.has_log(*log_id)) {
            self.changes.remove(&Key::Compaction(log_id));
        }
        self.transactions.remove_moved_state(&split);
        self.split_state.released_count += 1;
        self.changes.set(&Key::SplitState, &self.split_state);
        if !self.is_frozen() {
            self.objects.share_objects(split.first_object_epoch, &mut self.changes);
        }
        ShardOutput::None
    }

    fn discard_import_pages(&mut self) -> BTreeMap<u32, ImportPage> {
        let pages = std::mem::take(&mut self.split_state.import_pages);
        pages.keys().for_each(|&index| self.changes.remove(&Key::ImportPage(index)));
        pages
    }

    fn import_page(&mut self, page_index: u32, entries: ImportPage, is_last: bool) -> ShardOutput {
        if page_index == 0 {
            self.discard_import_pages();
        }
        if self.get_origin().is_some() || page_index as usize != self.split_state.import_pages.len()
        {
            return ShardOutput::None;
        }
        if !is_last {
            self.changes.set(&Key::ImportPage(page_index), &entries);
            self.split_state.import_pages.insert(page_index, entries);
            return ShardOutput::None;
        }
        assert!(self.owners.is_empty(), "nothing is routed to shard {} yet", self.shard_id);
        let entries =
            BTreeMap::from_iter(self.discard_import_pages().into_values().flatten().chain(entries));
        self.changes.set_entries(entries.clone());
        let mut shard =
            Self::restore(self.shard_id, entries).expect("the entries are of a checkpoint");
        shard.changes = std::mem::take(&mut self.changes);
        // The ends that the child has recorded without logs must not return from its checkpoint.
        shard.write_truncation_ends(self.truncation_ends.len());
        shard.write_cluster_truncation_ends(self.cluster_truncation_ends.len());
        self.get_splits().iter().for_each(|split| shard.add_frozen_split(*split));
        shard.counters.next_producer_sequence = self.counters.next_producer_sequence;
        shard.collection_version = self.collection_version + 1;
        shard.split_state.is_checkpoint_requested = true;
        *self = shard;
        ShardOutput::Imported
    }
}
