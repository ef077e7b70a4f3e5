//! The names of the logs that were dropped last under protocol version 5. Each replica must have the
//! same ones when the version rises, since they then become retired names.

use std::collections::{BTreeMap, BTreeSet};

use forklog_kafka::LogEpoch;
use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::names::UNKNOWN_OWNER;
use super::retired_names::Digest;
use super::{Catalog, CatalogCommand, CatalogError};
use crate::{Feature, TopicId, compute_digest};

const MAX_TOMBSTONE_COUNT: usize = 65_536;

#[derive(Serialize, Deserialize)]
pub(super) struct Tombstone {
    drop_index: u64,
    name_digest: Digest,
}

#[derive(Default)]
pub(super) struct Tombstones {
    entries: BTreeMap<TopicId, Tombstone>,
    /// (name digest, log)
    names: BTreeSet<(Digest, TopicId)>,
    /// (drop index, log)
    eviction_queue: BTreeSet<(u64, TopicId)>,
}

impl Tombstones {
    pub fn get_entry(&self, log_id: TopicId) -> Option<&Tombstone> {
        self.entries.get(&log_id)
    }

    pub fn insert_entry(&mut self, log_id: TopicId, tombstone: Tombstone) {
        self.eviction_queue.insert((tombstone.drop_index, log_id));
        self.names.insert((tombstone.name_digest, log_id));
        self.entries.insert(log_id, tombstone);
    }
}

impl Catalog {
    pub(super) fn record_tombstone(&mut self, log_id: TopicId, name: &str) {
        if !self.map.supports(Feature::Tombstones) {
            return;
        }
        let (drop_index, name_digest) = (self.counters.index, compute_digest(&name));
        self.tombstones.insert_entry(log_id, Tombstone { drop_index, name_digest });
        self.dirty_keys.insert(Key::Tombstone(log_id));
        if self.tombstones.eviction_queue.len() > MAX_TOMBSTONE_COUNT
            && let Some((_, evicted_id)) = self.tombstones.eviction_queue.pop_first()
            && let Some(evicted) = self.tombstones.entries.remove(&evicted_id)
        {
            self.tombstones.names.remove(&(evicted.name_digest, evicted_id));
            self.dirty_keys.insert(Key::Tombstone(evicted_id));
        }
    }

    pub(super) fn convert_tombstones(&mut self) {
        if self.map.supports(Feature::RetiredNames) {
            for (log_id, tombstone) in std::mem::take(&mut self.tombstones).entries {
                self.retire_name(tombstone.name_digest, UNKNOWN_OWNER);
                self.dirty_keys.insert(Key::Tombstone(log_id));
            }
        }
    }

    /// Whether `command` would give a new log the name of a tombstone. Apply accepts that, so the
    /// leader must refuse it.
    pub fn reuses_tombstone(&self, command: &CatalogCommand) -> bool {
        let has_tombstone = |name: &String| {
            let digest = compute_digest(name);
            self.tombstones.names.range((digest, 0)..=(digest, TopicId::MAX)).next().is_some()
                && self.check_name_is_free(name) != Err(CatalogError::AlreadyExists)
        };
        match command {
            CatalogCommand::Audited { command, .. } | CatalogCommand::Guarded { command, .. } => {
                self.reuses_tombstone(command)
            }
            CatalogCommand::CreateTopic { name, .. } => has_tombstone(name),
            _ => command.list_new_forks().iter().any(|fork| has_tombstone(&fork.name)),
        }
    }

    fn find_name_digest(&self, log_id: TopicId) -> Option<Digest> {
        let mut deleted_topics = self.map.deleted_topics.iter();
        let topic = (self.map.get_topic_by_id(log_id))
            .or_else(|| deleted_topics.find(|topic| topic.placement.root_id == log_id));
        let name = (topic.map(|topic| &topic.name))
            .or_else(|| Some(&self.forks.get(&log_id)?.descriptor.name));
        name.map(compute_digest).or_else(|| Some(self.tombstones.get_entry(log_id)?.name_digest))
    }

    /// Whether the live or dropped log `log_id` is known to have another name than `name`. Only
    /// release 0.3 asks.
    pub fn has_other_name(&self, log_id: TopicId, name: &str) -> bool {
        self.find_name_digest(log_id).is_some_and(|digest| digest != compute_digest(&name))
    }

    /// Whether an earlier log that is live or has a tombstone has the same epoch as `log_id`.
    pub(super) fn is_epoch_in_use(&self, log_id: TopicId) -> bool {
        self.map.supports(Feature::Tombstones)
            && LogEpoch::iter_colliding_ids(log_id).any(|id| self.find_name_digest(id).is_some())
    }
}
