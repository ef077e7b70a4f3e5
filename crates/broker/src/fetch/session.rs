//! What a connection remembers of the partitions that it fetches, so that a fetch costs what
//! changed. A client without fetch sessions gets the same saving from one request to the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use forklog_cluster::{RequestError, Result};
use forklog_core::shard::LogSource;
use forklog_core::{NodeId, ShardId};
use forklog_env::HashMap;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::fetch_request::FetchPartition;
use forklog_kafka::protocol::messages::{FetchRequest, TopicName};
use forklog_kafka::records::StoredBatch;
use forklog_kafka::wire::{FIRST_FETCH_TOPIC_ID_VERSION, MAX_REQUEST_ELEMENTS};
use forklog_logs::{
    ChangeFlags, FollowerToken, Isolation, LogChange, ReadLease, Subscriber, Target,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

use super::delayed_reads::DelayedReads;
use super::redirects::Redirects;

const MAX_TAIL_BATCHES: usize = 2048;
const INITIAL_EPOCH: i32 = 0;
/// The client requests no session.
const FINAL_EPOCH: i32 = -1;
/// Slots that are no longer fetched are dropped when they outnumber the others by this many.
const MAX_SURPLUS_SLOTS: usize = 256;
/// No topic or fork has a longer name.
const MAX_NAME_LENGTH: usize = 249;
/// The longer names that a session keeps, so that their partitions get an error.
const MAX_INVALID_NAME_BYTES: usize = 64 << 10;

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
    /// From the client's metadata, or -1.
    pub leader_epoch: i32,
    /// Of the client's last batch, or -1.
    pub last_fetched_epoch: i32,
    /// The client has been told once to validate a position from before a truncation.
    pub is_validation_requested: bool,
    pub max_bytes: usize,
    /// The client currently fetches it.
    pub is_member: bool,
    /// With its shard. Built on first use, with the fork's prefix resolved.
    pub source: Option<(ShardId, Arc<LogSource>)>,
    /// The readable offsets. Unless the slot is dirty, `fetch_offset` is their end.
    pub offsets: Range<i64>,
    /// The last stable offset, unless it is the end of `offsets`. The slot then has no `tail`, and a
    /// `read_committed` one is also clean from this offset.
    pub unstable_offset: Option<i64>,
    /// See `ReadPlan::is_end_unconfirmed`.
    pub is_end_unconfirmed: bool,
    /// Where the last read of `source` ended.
    pub continuation_offset: Option<i64>,
    /// What the client was last told of `offsets`.
    pub reported_offsets: Option<Range<i64>>,
    /// The shard will notify the session of the next append.
    pub is_watched: bool,
    pub watch_token: Arc<()>,
    /// While present, `offsets` follows the batches that the shard sends, and these are the ones
    /// that the client has not passed yet.
    pub tail: Option<VecDeque<StoredBatch>>,
    /// It may have news. A dirty member is in the session's queue, or is being read.
    pub is_dirty: bool,
    /// The session's `response_count` when the slot last had records or an error.
    pub last_response_number: u64,
    /// The bytes that were sent during the current load sample, in responses that reached the end.
    pub sampled_bytes: u64,
    /// When a replica was last selected for it.
    pub redirect_time: Option<Instant>,
    /// For the next response.
    pub preferred_replica: Option<NodeId>,
}

impl Slot {
    /// Whether [`Self::read_tail`] may return a batch.
    pub fn has_pushed_batches(&self) -> bool {
        self.tail.is_some() && self.fetch_offset < self.offsets.end
    }

    fn cancel_watch(&mut self) {
        (self.is_watched, self.tail, self.watch_token) = (false, None, Arc::new(()));
    }

    /// Returns the batches from `fetch_offset` if the shard has sent them all: none at the end of the
    /// log, and otherwise at least one.
    pub fn read_tail(&mut self, max_bytes: usize) -> Option<Vec<StoredBatch>> {
        let tail = self.tail.as_mut()?;
        while tail.pop_front_if(|batch| batch.get_end_offset() <= self.fetch_offset).is_some() {}
        let first_offset = tail.front().map_or(self.offsets.end, |batch| batch.base_offset);
        if !(first_offset..=self.offsets.end).contains(&self.fetch_offset) {
            self.tail = None;
            return None;
        }
        let mut byte_count = 0;
        let is_within_limit = |batch: &&StoredBatch| {
            let is_first = byte_count == 0;
            byte_count += batch.bytes.len();
            is_first || byte_count <= max_bytes
        };
        let batches: Vec<_> = tail.iter().take_while(is_within_limit).cloned().collect();
        if batches.len() < tail.len() {
            // A reader that lags must not keep batches in memory.
            self.tail = None;
        }
        Some(batches)
    }
}

pub(super) struct FetchSession {
    pub id: i32,
    next_epoch: i32,
    /// Of the last full request. A topic that was added by name has no ID for a response, and vice versa.
    uses_topic_ids: bool,
    pub isolation: Isolation,
    pub sent_bytes: usize,
    pub response_count: u64,
    /// The last request was a full one, and its own `max_bytes` limited the response.
    pub follows_request_order: bool,
    pub topics: Vec<SessionTopic>,
    topic_indexes: HashMap<(TopicName, Uuid), usize>,
    invalid_name_bytes: usize,
    pub slots: Vec<Slot>,
    /// The members, in the order of the last full request.
    pub full_request: Vec<u32>,
    pub dirty_slots: VecDeque<u32>,
    pub delayed_reads: DelayedReads,
    /// The lease under which each shard's slots are watched. They are current while it holds.
    pub leases: BTreeMap<ShardId, Arc<dyn ReadLease>>,
    /// The shards that are read from a follower. `None` if this request has failed to confirm it.
    pub follower_tokens: BTreeMap<ShardId, Option<Arc<FollowerToken>>>,
    pub redirects: Redirects,
    /// By slot, for the continuous forks that are watched.
    pub change_flags: HashMap<u32, ChangeFlags>,
    /// The slots at the end of a stopped fork, and whether a fetch has been answered there.
    pub stopped_slots: BTreeMap<u32, bool>,
    pub subscriber: Arc<Subscriber>,
    pub changes: mpsc::UnboundedReceiver<LogChange>,
}

impl Default for FetchSession {
    fn default() -> Self {
        let (subscriber, changes) = Subscriber::new();
        let (topics, topic_indexes, slots, full_request, dirty_slots, leases) = Default::default();
        Self {
            id: 0,
            next_epoch: 1,
            uses_topic_ids: false,
            isolation: Isolation::default(),
            sent_bytes: 0,
            response_count: 0,
            follows_request_order: false,
            topics,
            topic_indexes,
            invalid_name_bytes: 0,
            slots,
            full_request,
            dirty_slots,
            delayed_reads: DelayedReads::default(),
            leases,
            follower_tokens: BTreeMap::new(),
            redirects: Redirects::default(),
            change_flags: HashMap::default(),
            stopped_slots: BTreeMap::new(),
            subscriber,
            changes,
        }
    }
}

impl FetchSession {
    /// Applies `request`, and returns whether it is a full one.
    pub fn update(
        &mut self,
        request: &FetchRequest,
        version: i16,
        create_id: impl FnOnce() -> i32,
    ) -> Result<bool, ResponseError> {
        let is_full = matches!(request.session_epoch, INITIAL_EPOCH | FINAL_EPOCH);
        let uses_topic_ids = version >= FIRST_FETCH_TOPIC_ID_VERSION;
        let isolation = Isolation::from_level(request.isolation_level);
        if isolation != self.isolation {
            *self = Self { isolation, ..Self::default() };
        }
        if is_full {
            let partition_count: usize =
                request.topics.iter().map(|topic| topic.partitions.len()).sum();
            if self.slots.len() + self.topics.len() > 4 * partition_count + MAX_SURPLUS_SLOTS {
                *self = Self { isolation, ..Self::default() };
            }
            // After an incremental request, `full_request` no longer lists the members.
            self.slots
                .iter_mut()
                .for_each(|slot| (slot.is_member, slot.reported_offsets) = (false, None));
            self.topics.iter_mut().for_each(|topic| topic.member_count = 0);
            self.dirty_slots.clear();
            self.uses_topic_ids = uses_topic_ids;
            (self.id, self.next_epoch) =
                (if request.session_epoch == INITIAL_EPOCH { create_id() } else { 0 }, 1);
        } else if self.id == 0
            || request.session_id != self.id
            || self.slots.len() + self.topics.len() > MAX_REQUEST_ELEMENTS
        {
            return Err(ResponseError::FetchSessionIdNotFound);
        } else if request.session_epoch != self.next_epoch {
            return Err(ResponseError::InvalidFetchSessionEpoch);
        } else if uses_topic_ids != self.uses_topic_ids {
            return Err(ResponseError::FetchSessionTopicIdError);
        } else {
            self.next_epoch = self.next_epoch.checked_add(1).unwrap_or(1);
        }
        self.full_request.clear();
        for topic in request.topics.iter().filter(|topic| !topic.partitions.is_empty()) {
            let topic_index = self.find_or_add_topic(&topic.topic, topic.topic_id);
            for partition in &topic.partitions {
                let slot_index = self.find_or_add_slot(topic_index, partition.partition);
                self.update_slot(slot_index, partition, is_full);
            }
        }
        for topic in request.forgotten_topics_data.iter().filter(|_| !is_full) {
            self.forget_partitions(&topic.topic, topic.topic_id, &topic.partitions);
        }
        Ok(is_full)
    }

    pub fn check_name_bytes(&self) -> Result<(), String> {
        if self.invalid_name_bytes > MAX_INVALID_NAME_BYTES {
            return Err(format!(
                "fetches have {} bytes of topic names that exceed {MAX_NAME_LENGTH} bytes",
                self.invalid_name_bytes
            ));
        }
        Ok(())
    }

    fn find_or_add_topic(&mut self, name: &TopicName, uuid: Uuid) -> usize {
        // Most sessions have one topic, and this saves them the cache misses of the hash table.
        if self.topics.first().is_some_and(|topic| topic.uuid == uuid && topic.name == *name) {
            return 0;
        }
        if let Some(&index) = self.topic_indexes.get(&(name.clone(), uuid)) {
            return index;
        }
        if name.len() > MAX_NAME_LENGTH {
            self.invalid_name_bytes += name.len();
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
                leader_epoch: -1,
                last_fetched_epoch: -1,
                is_validation_requested: false,
                max_bytes: 0,
                is_member: false,
                source: None,
                offsets: -1..-1,
                unstable_offset: None,
                is_end_unconfirmed: false,
                continuation_offset: None,
                reported_offsets: None,
                is_watched: false,
                watch_token: Arc::new(()),
                tail: None,
                is_dirty: true,
                last_response_number: 0,
                sampled_bytes: 0,
                redirect_time: None,
                preferred_replica: None,
            });
            self.slots.len() as u32 - 1
        })
    }

    fn update_slot(&mut self, slot_index: u32, request: &FetchPartition, is_full: bool) {
        let (slot, fetch_offset) = (&mut self.slots[slot_index as usize], request.fetch_offset);
        let is_moved = std::mem::replace(&mut slot.fetch_offset, fetch_offset) != fetch_offset;
        slot.max_bytes = request.partition_max_bytes.max(0) as usize;
        slot.leader_epoch = request.current_leader_epoch;
        slot.last_fetched_epoch = request.last_fetched_epoch;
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

    /// A client rotates the partitions of its full requests as its own `max_bytes` requires. It cannot
    /// know of a lower limit of the node, under which the least recently served slots come first.
    pub fn order_dirty_slots(&mut self, is_full: bool, has_node_limit: bool) {
        self.follows_request_order = is_full && !has_node_limit;
        if is_full && has_node_limit {
            let get_number = |&index: &u32| self.slots[index as usize].last_response_number;
            self.dirty_slots.make_contiguous().sort_by_key(get_number);
        }
    }

    pub fn mark_dirty(&mut self, slot_index: u32) {
        let slot = &mut self.slots[slot_index as usize];
        if !std::mem::replace(&mut slot.is_dirty, true) && slot.is_member {
            self.dirty_slots.push_back(slot_index);
        }
    }

    /// Returns the next change of a watched log, or `None` at `deadline`.
    pub async fn wait_for_change(&mut self, deadline: Instant) -> Option<LogChange> {
        timeout_at(deadline, self.changes.recv()).await.ok()?
    }

    pub fn accept_changes(&mut self) {
        while let Ok(change) = self.changes.try_recv() {
            self.accept_change(change);
        }
    }

    pub fn accept_change(&mut self, change: LogChange) {
        self.subscriber.release_change(&change);
        let LogChange { slot_index, log_id, batch, .. } = change;
        let slot = &mut self.slots[slot_index as usize];
        if slot.source.as_ref().is_none_or(|(_, source)| source.log_id != log_id) {
            return;
        }
        match (batch, &mut slot.tail) {
            // A retry, or a batch that a read of the shard has already covered.
            (Some(batch), Some(_)) if batch.base_offset < slot.offsets.end => return,
            // Only the shard knows the last stable offset after a transactional batch.
            (Some(batch), Some(tail))
                if batch.base_offset == slot.offsets.end
                    && !batch.is_transactional()
                    && slot.is_member
                    && tail.len() < MAX_TAIL_BATCHES =>
            {
                slot.offsets.end = batch.get_end_offset();
                tail.push_back(batch);
            }
            _ => slot.cancel_watch(),
        }
        self.mark_dirty(slot_index);
    }

    /// Afterwards, every append that was acknowledged before this call shows in a dirty slot: it was
    /// sent before its acknowledgement, and no other node can acknowledge one under the lease.
    pub fn check_leases(&mut self, environment: &forklog_env::Environment) {
        let now = environment.get_time_since_boot();
        let lapsed: Vec<_> = self
            .leases
            .extract_if(.., |_, lease| !lease.is_valid(now))
            .map(|(shard_id, _)| shard_id)
            .collect();
        self.unwatch_shards(&lapsed);
    }

    /// The shards of the members that are at their end.
    pub fn list_watched_shards(&self) -> Vec<ShardId> {
        let clean_slots = self.slots.iter().filter(|slot| slot.is_member && !slot.is_dirty);
        let shard_ids = clean_slots.filter_map(|slot| Some(slot.source.as_ref()?.0));
        Vec::from_iter(BTreeSet::from_iter(shard_ids))
    }

    /// Makes the next pass ask `shard_ids` about all their slots.
    pub fn unwatch_shards(&mut self, shard_ids: &[ShardId]) {
        for slot_index in 0..if shard_ids.is_empty() { 0 } else { self.slots.len() } {
            let slot = &mut self.slots[slot_index];
            if slot.source.as_ref().is_some_and(|(shard_id, _)| shard_ids.contains(shard_id)) {
                slot.tail = None;
                self.mark_dirty(slot_index as u32);
            }
        }
    }

    /// Like [`Self::unwatch_shards`], for watchers that can have ended without a notification.
    pub fn cancel_shard_watches(&mut self, shard_id: ShardId) {
        self.leases.remove(&shard_id);
        for slot_index in 0..self.slots.len() {
            let slot = &mut self.slots[slot_index];
            if slot.source.as_ref().is_some_and(|(id, _)| *id == shard_id) {
                slot.cancel_watch();
                self.mark_dirty(slot_index as u32);
            }
        }
    }

    /// Gives continuous forks the promise of [`Self::check_leases`]. Their notifications are relayed,
    /// and so can arrive after the acknowledgement.
    pub fn check_change_flags(&mut self) {
        let raised: Vec<_> = self.change_flags.extract_if(|_, flags| flags.is_raised()).collect();
        for (slot_index, _) in raised {
            self.slots[slot_index as usize].cancel_watch();
            self.mark_dirty(slot_index);
        }
    }

    /// The partitions of which the session keeps any state. A topic takes as much memory as one.
    pub fn count_partitions(&self) -> usize {
        self.slots.len() + self.topics.len()
    }

    /// A name that now denotes something else, or nothing, starts over.
    pub fn set_target(&mut self, topic_index: usize, target: Result<Target>) {
        let topic = &mut self.topics[topic_index];
        let get_id = |target: &Result<Target>| target.as_ref().ok().map(Target::get_id);
        let is_same = get_id(&topic.target) == get_id(&target);
        topic.target = target;
        if !is_same {
            for slot_index in topic.slot_indexes.values().copied().collect::<Vec<_>>() {
                let slot = &mut self.slots[slot_index as usize];
                (slot.source, slot.continuation_offset) = (None, None);
                slot.cancel_watch();
                self.mark_dirty(slot_index);
            }
        }
    }
}
