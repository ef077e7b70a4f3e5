//! What a connection remembers of the partitions that it fetches, so that a fetch costs what
//! changed. A client without fetch sessions gets the same saving from one request to the next.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use forklog_core::ShardId;
use forklog_core::shard::LogSource;
use forklog_env::HashMap;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{FetchRequest, TopicName};
use forklog_kafka::wire::MAX_REQUEST_ELEMENTS;
use tokio::sync::mpsc;
use uuid::Uuid;

use crate::error::{RequestError, Result};
use crate::forks::Target;

const INITIAL_EPOCH: i32 = 0;
/// The client wants no session.
const FINAL_EPOCH: i32 = -1;
/// Slots that are no longer fetched are dropped when they outnumber the others by this many.
const MAX_SURPLUS_SLOTS: usize = 256;

pub(super) struct SessionTopic {
    pub name: TopicName,
    pub uuid: Uuid,
    pub target: Result<Target>,
    pub member_count: usize,
    slot_indexes: HashMap<i32, u32>,
}

/// One partition.
pub(super) struct Slot {
    pub topic_index: usize,
    pub partition: i32,
    pub fetch_offset: i64,
    pub max_bytes: usize,
    /// The client currently fetches it.
    pub is_member: bool,
    /// With its shard. Built on first use, with the fork's prefix resolved.
    pub source: Option<(ShardId, Arc<LogSource>)>,
    /// The readable offsets. Unless the slot is dirty, `fetch_offset` is their end.
    pub offsets: Range<i64>,
    /// What the client was last told of `offsets`.
    pub reported_offsets: Option<Range<i64>>,
    /// The shard will notify the session of the next append.
    pub is_watched: bool,
    /// The shard must be asked. A dirty member is in the session's queue, or is being read.
    pub is_dirty: bool,
}

pub(crate) struct FetchSession {
    pub(super) id: i32,
    next_epoch: i32,
    pub(super) topics: Vec<SessionTopic>,
    topic_indexes: HashMap<(TopicName, Uuid), usize>,
    pub(super) slots: Vec<Slot>,
    /// The members, in the order of the last full request.
    pub(super) full_request: Vec<u32>,
    pub(super) dirty_slots: VecDeque<u32>,
    /// The term in which each shard's clean slots were read. They are current while it lasts.
    pub(super) shard_terms: BTreeMap<ShardId, u64>,
    pub(super) change_sender: mpsc::UnboundedSender<u32>,
    pub(super) changes: mpsc::UnboundedReceiver<u32>,
}

impl Default for FetchSession {
    fn default() -> Self {
        let (change_sender, changes) = mpsc::unbounded_channel();
        let (topics, topic_indexes, slots, full_request, dirty_slots, shard_terms) =
            Default::default();
        Self {
            id: 0,
            next_epoch: 1,
            topics,
            topic_indexes,
            slots,
            full_request,
            dirty_slots,
            shard_terms,
            change_sender,
            changes,
        }
    }
}

impl FetchSession {
    /// Applies `request`, and returns whether it is a full one.
    pub(super) fn update(
        &mut self,
        request: &FetchRequest,
        create_id: impl FnOnce() -> i32,
    ) -> Result<bool, ResponseError> {
        let is_full = matches!(request.session_epoch, INITIAL_EPOCH | FINAL_EPOCH);
        if is_full {
            let partition_count: usize =
                request.topics.iter().map(|topic| topic.partitions.len()).sum();
            if self.slots.len() + self.topics.len() > 4 * partition_count + MAX_SURPLUS_SLOTS {
                *self = Self::default();
            }
            // After an incremental request, `full_request` no longer lists the members.
            self.slots
                .iter_mut()
                .for_each(|slot| (slot.is_member, slot.reported_offsets) = (false, None));
            self.topics.iter_mut().for_each(|topic| topic.member_count = 0);
            self.dirty_slots.clear();
            (self.id, self.next_epoch) =
                (if request.session_epoch == INITIAL_EPOCH { create_id() } else { 0 }, 1);
        } else if self.id == 0
            || request.session_id != self.id
            || self.slots.len() + self.topics.len() > MAX_REQUEST_ELEMENTS
        {
            return Err(ResponseError::FetchSessionIdNotFound);
        } else if request.session_epoch != self.next_epoch {
            return Err(ResponseError::InvalidFetchSessionEpoch);
        } else {
            self.next_epoch = self.next_epoch.checked_add(1).unwrap_or(1);
        }
        self.full_request.clear();
        for topic in &request.topics {
            let topic_index = self.find_or_add_topic(&topic.topic, topic.topic_id);
            for partition in &topic.partitions {
                let slot_index = self.find_or_add_slot(topic_index, partition.partition);
                self.update_slot(
                    slot_index,
                    partition.fetch_offset,
                    partition.partition_max_bytes,
                    is_full,
                );
            }
        }
        for topic in request.forgotten_topics_data.iter().filter(|_| !is_full) {
            self.forget_partitions(&topic.topic, topic.topic_id, &topic.partitions);
        }
        Ok(is_full)
    }

    fn find_or_add_topic(&mut self, name: &TopicName, uuid: Uuid) -> usize {
        if let Some(&index) = self.topic_indexes.get(&(name.clone(), uuid)) {
            return index;
        }
        // A copy, so that the session does not keep the request's buffer alive.
        let name = TopicName(name.to_string().into());
        self.topic_indexes.insert((name.clone(), uuid), self.topics.len());
        let target = Err(RequestError::not_leader("the topic is not resolved yet"));
        self.topics.push(SessionTopic {
            name,
            uuid,
            target,
            member_count: 0,
            slot_indexes: HashMap::default(),
        });
        self.topics.len() - 1
    }

    fn find_or_add_slot(&mut self, topic_index: usize, partition: i32) -> u32 {
        *self.topics[topic_index].slot_indexes.entry(partition).or_insert_with(|| {
            self.slots.push(Slot {
                topic_index,
                partition,
                fetch_offset: -1,
                max_bytes: 0,
                is_member: false,
                source: None,
                offsets: -1..-1,
                reported_offsets: None,
                is_watched: false,
                is_dirty: true,
            });
            self.slots.len() as u32 - 1
        })
    }

    fn update_slot(&mut self, slot_index: u32, fetch_offset: i64, max_bytes: i32, is_full: bool) {
        let slot = &mut self.slots[slot_index as usize];
        let is_moved = std::mem::replace(&mut slot.fetch_offset, fetch_offset) != fetch_offset;
        slot.max_bytes = max_bytes.max(0) as usize;
        if !std::mem::replace(&mut slot.is_member, true) {
            self.topics[slot.topic_index].member_count += 1;
            if is_full {
                self.full_request.push(slot_index);
            }
            if slot.is_dirty {
                self.dirty_slots.push_back(slot_index);
            }
        }
        if is_moved {
            self.mark_dirty(slot_index);
        }
    }

    fn forget_partitions(&mut self, name: &TopicName, uuid: Uuid, partitions: &[i32]) {
        let Some(&topic_index) = self.topic_indexes.get(&(name.clone(), uuid)) else { return };
        let topic = &mut self.topics[topic_index];
        for &slot_index in
            partitions.iter().filter_map(|partition| topic.slot_indexes.get(partition))
        {
            let slot = &mut self.slots[slot_index as usize];
            topic.member_count -= usize::from(std::mem::take(&mut slot.is_member));
            slot.reported_offsets = None;
        }
        self.dirty_slots.retain(|&slot_index| self.slots[slot_index as usize].is_member);
    }

    pub(super) fn mark_dirty(&mut self, slot_index: u32) {
        let slot = &mut self.slots[slot_index as usize];
        if !std::mem::replace(&mut slot.is_dirty, true) && slot.is_member {
            self.dirty_slots.push_back(slot_index);
        }
    }

    pub(super) fn accept_change(&mut self, slot_index: u32) {
        self.slots[slot_index as usize].is_watched = false;
        self.mark_dirty(slot_index);
    }

    /// Forgets what the slots of a shard knew, since its term is over.
    pub(super) fn invalidate_shard(&mut self, shard_id: ShardId) {
        self.shard_terms.remove(&shard_id);
        for slot_index in 0..self.slots.len() {
            if self.slots[slot_index].source.as_ref().is_some_and(|(id, _)| *id == shard_id) {
                self.mark_dirty(slot_index as u32);
            }
        }
    }

    /// A name that now denotes something else, or nothing, starts over.
    pub(super) fn set_target(&mut self, topic_index: usize, target: Result<Target>) {
        let topic = &mut self.topics[topic_index];
        let get_id = |target: &Result<Target>| target.as_ref().ok().map(Target::get_id);
        let is_same = get_id(&topic.target) == get_id(&target);
        topic.target = target;
        if !is_same {
            for slot_index in topic.slot_indexes.values().copied().collect::<Vec<_>>() {
                self.slots[slot_index as usize].source = None;
                self.accept_change(slot_index);
            }
        }
    }
}
