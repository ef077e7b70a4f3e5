//! The catalog's checkpoint.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use forklog_encoding::wire_format;

use super::Catalog;
use super::audit::AuditPageKey;
use super::baselines::{BaselineKey, get_columns_mut};
use super::retired_names::{Digest, PageId};
use crate::changes::ChangeList;
use crate::fork::ForkDescriptor;
use crate::{Change, TopicId, branch_point, decode, encode};

#[wire_format]
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    Counters = 0,
    Map = 1,
    StartOffsets(TopicId) = 2,
    EpochFloor(u32) = 3,
    /// Apart from the descriptor, so that a renewal does not write that again.
    Lease(TopicId) = 4,
    Baseline(BaselineKey) = 5,
    Branch(TopicId) = 6,
    /// The descriptor without its baselines, and their IDs.
    Fork(TopicId) = 7,
    TailUsage(TopicId) = 8,
    AuditPage(AuditPageKey) = 9,
    ReservedNames = 10,
    /// By catalog index.
    AppliedRequest(u64) = 11,
    /// By the digest of its subject.
    RequestHistory(u64) = 12,
    Stops = 13,
    AuditShares = 14,
    /// By fork. Since protocol version 5.
    Promotion(TopicId) = 15,
    /// Since protocol version 5.
    Tombstone(TopicId) = 16,
    /// Since protocol version 5.
    IdSkipTerm = 17,
    /// By fork. Since protocol version 5.
    FirstAncestor(TopicId) = 18,
    RetiredPage(PageId) = 50,
    LastRetiredPageId = 51,
    TopicEnd(Digest) = 52,
    ClosingFork(TopicId) = 53,
    BranchPoint(branch_point::EntryKey) = 80,
    /// By node of the fork tree. Since protocol version 6.
    TreeParent(TopicId) = 100,
    EditReservation(TopicId) = 116,
    BaseFences(TopicId) = 120,
}

fn encode_fork(descriptor: &ForkDescriptor) -> Bytes {
    let mut fork = descriptor.clone();
    let baseline_ids = get_columns_mut(&mut fork).map(|column| Some(column.detach_baseline()?.id));
    encode(&(fork, baseline_ids))
}

impl Catalog {
    /// Returns all entries of the checkpoint that was just taken.
    pub fn encode_all_entries(&mut self) -> Vec<Change> {
        self.retired_names.mark_all_changed();
        self.dirty_keys.append(&mut self.stored_keys);
        self.take_checkpoint()
    }

    pub fn take_checkpoint(&mut self) -> Vec<Change> {
        self.dirty_keys.insert(Key::Counters);
        self.dirty_keys.extend(self.branch_points.take_dirty_keys().map(Key::BranchPoint));
        let mut changes = ChangeList::default();
        let mut retired_pages = self.retired_names.take_changes();
        self.dirty_keys.extend(retired_pages.keys().copied().map(Key::RetiredPage));
        for key in std::mem::take(&mut self.dirty_keys) {
            let value = match &key {
                Key::Counters => Some(encode(&self.counters)),
                Key::ReservedNames => Some(encode(&self.reserved_names)),
                Key::AppliedRequest(index) => {
                    self.applied_requests.get(*index).as_ref().map(encode)
                }
                Key::RequestHistory(key) => self.request_history.get_entry(*key).map(encode),
                Key::Stops => Some(encode(&self.stops)),
                Key::Promotion(id) => self.get_started_promotion(*id).map(encode),
                Key::RetiredPage(id) => retired_pages.remove(id).flatten(),
                Key::LastRetiredPageId => Some(encode(&self.retired_names.last_page_id)),
                Key::TopicEnd(digest) => self.topic_ends.get_entry(*digest).map(encode),
                Key::ClosingFork(id) => self.closing_forks.get(id).map(encode),
                Key::Tombstone(id) => self.tombstones.get_entry(*id).map(encode),
                Key::IdSkipTerm => Some(encode(&self.id_skip_term)),
                Key::FirstAncestor(id) => self
                    .forks
                    .get(id)
                    .and_then(|fork| fork.stored_first_ancestor_id.as_ref())
                    .map(encode),
                Key::TreeParent(id) => self.tree.stored_parent_ids.get(id).map(encode),
                Key::EditReservation(id) => self.edit_reservations.get(id).map(encode),
                Key::Map => Some(encode(&self.map)),
                Key::StartOffsets(topic_id) => self.start_offsets.get(topic_id).map(encode),
                Key::BaseFences(topic_id) => self.base_fences.0.get(topic_id).map(encode),
                Key::EpochFloor(bucket) => self.epoch_floors.get(bucket).map(encode),
                Key::Lease(id) => {
                    let fork_lease = self.forks.get(id).map(|fork| &fork.lease);
                    fork_lease.or_else(|| Some(&self.branches.get(id)?.lease)).map(encode)
                }
                Key::Branch(id) => self
                    .branches
                    .get(id)
                    .map(|entry| encode(&(&entry.branch, &entry.copied_offsets))),
                Key::TailUsage(id) => self.get_tail_usage(*id).map(encode),
                Key::BranchPoint(key) => self.branch_points.get_entry(key).cloned(),
                Key::AuditShares => Some(encode(&self.audit_shares)),
                Key::AuditPage(key) => self.audit_pages.get(key).map(encode),
                Key::Baseline(key) => self.baselines.get(key).map(|(baseline, _)| encode(baseline)),
                Key::Fork(fork_id) => {
                    self.forks.get(fork_id).map(|fork| encode_fork(&fork.descriptor))
                }
            };
            match value {
                Some(_) => self.stored_keys.insert(key),
                None => self.stored_keys.remove(&key),
            };
            changes.set_encoded(&key, value);
        }
        changes.take()
    }

    pub fn restore(entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        // A key starts with its variant number, so leases, baselines and branches come before forks.
        let (mut catalog, mut leases) = (Self::default(), BTreeMap::new());
        for (key, value) in entries {
            let key = decode(&key)?;
            catalog.stored_keys.insert(key);
            match key {
                Key::Counters => catalog.counters = decode(&value)?,
                Key::ReservedNames => catalog.reserved_names = decode(&value)?,
                Key::AppliedRequest(index) => {
                    catalog.applied_requests.insert(index, decode(&value)?)
                }
                Key::RequestHistory(key) => {
                    catalog.request_history.insert_entry(key, decode(&value)?)
                }
                Key::BranchPoint(key) => catalog.branch_points.restore_entry(key, &value)?,
                Key::AuditShares => catalog.audit_shares = decode(&value)?,
                Key::Stops => catalog.stops = decode(&value)?,
                Key::Promotion(_) => catalog.insert_promotion(decode(&value)?),
                Key::RetiredPage(id) => catalog.retired_names.insert_page(id, decode(&value)?),
                Key::LastRetiredPageId => catalog.retired_names.last_page_id = decode(&value)?,
                Key::TopicEnd(digest) => {
                    _ = catalog.topic_ends.insert_entry(digest, decode(&value)?)
                }
                Key::ClosingFork(id) => catalog.closing_forks.extend([(id, decode(&value)?)]),
                Key::Tombstone(id) => catalog.tombstones.insert_entry(id, decode(&value)?),
                Key::IdSkipTerm => catalog.id_skip_term = decode(&value)?,
                Key::FirstAncestor(id) => catalog.store_first_ancestor_id(id, decode(&value)?),
                Key::TreeParent(id) => catalog.set_tree_parent(id, decode(&value)?),
                Key::EditReservation(id) => {
                    catalog.edit_reservations.extend([(id, decode(&value)?)])
                }
                Key::Map => catalog.map = decode(&value)?,
                Key::StartOffsets(topic_id) => {
                    drop(catalog.start_offsets.insert(topic_id, decode(&value)?))
                }
                Key::BaseFences(id) => catalog.base_fences.0.extend([(id, decode(&value)?)]),
                Key::EpochFloor(bucket) => catalog.epoch_floors.extend([(bucket, decode(&value)?)]),
                Key::Lease(fork_id) => leases.extend([(fork_id, decode(&value)?)]),
                Key::Baseline(key) => catalog.baselines.extend([(key, (decode(&value)?, 0))]),
                Key::Branch(id) => {
                    let (branch, copied_offsets) = decode(&value)?;
                    let lease = leases.remove(&id).ok_or_else(|| {
                        io::Error::other(format!("the checkpoint lacks the lease of branch {id}"))
                    })?;
                    catalog.insert_branch(branch, copied_offsets, lease);
                }
                Key::TailUsage(fork_id) => catalog.charge_tails(fork_id, decode(&value)?),
                Key::AuditPage(key) => catalog.audit_pages.extend([(key, decode(&value)?)]),
                Key::Fork(fork_id) => {
                    let create_error = |part| {
                        io::Error::other(format!("the checkpoint lacks {part} of fork {fork_id}"))
                    };
                    let (mut fork, baseline_ids): (ForkDescriptor, [Option<u64>; 2]) =
                        decode(&value)?;
                    let root_id = fork.placement.root_id;
                    for (column, id) in get_columns_mut(&mut fork).into_iter().zip(baseline_ids) {
                        let Some(id) = id else { continue };
                        let entry = catalog.baselines.get(&(root_id, id));
                        column.attach_baseline(
                            entry.ok_or_else(|| create_error("a baseline"))?.0.clone(),
                        );
                    }
                    let lease = leases.remove(&fork_id).ok_or_else(|| create_error("the lease"))?;
                    catalog.insert_fork(fork, lease);
                }
            }
        }
        catalog.dirty_keys.clear();
        catalog.min_change_index = catalog.counters.index;
        catalog.release_index = catalog.counters.index;
        catalog.rewind_index = catalog.counters.index;
        Ok(catalog)
    }
}
