//! Finds a request that may have been sent before another connection's request for the same offsets
//! or member. Groups work without the catalog, so their coordinator keeps this history in memory.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use forklog_env::HashMap;
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{GroupKey, KafkaResult, Scope};

/// For each of the two generations of a table. It fills a hash table of 32,768 buckets.
const MAX_ENTRY_COUNT: usize = 28_672;
/// Above the retry backoff of clients.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The IDs of connections are random.
const NO_CONNECTION_ID: u64 = 0;

/// The connection of a request, and a time before which the request was not sent.
#[derive(Clone, Copy, Debug)]
pub struct SendOrigin {
    pub connection_id: u64,
    pub min_send_instant: Instant,
    /// The sender has closed the connection, so it no longer waits for the response.
    pub is_abandoned: bool,
}

/// A part of one group's state.
#[derive(Clone, Copy, Hash)]
enum Subject<'a> {
    AnyOffset,
    GroupDeletion,
    OffsetDeletion,
    /// The offsets of a topic, as members commit them.
    MemberOffsets(&'a str),
    /// The offsets of a topic, as other senders commit or delete them.
    StandaloneOffsets(&'a str),
    Partition(&'a str, i32),
    MemberCommits(&'a str),
    Member(&'a str),
    Instance(Scope, &'a str),
    /// The LeaveGroup of a connection ID.
    Leave(u64),
    /// A client ID and a host.
    Client(&'a str, &'a str),
    /// The transactions of a producer ID and epoch. Without those, the start of any epoch.
    Transactions(Option<(i64, i16)>),
}

/// What a request changes, and which other changes it must not follow.
pub struct RequestEffects {
    /// Each subject's table index and hash.
    checked: Vec<(usize, u64)>,
    changed: Vec<(usize, u64)>,
    /// Of the group's [`Subject::AnyOffset`], which each change of a partition also changes.
    any_offset_hash: u64,
    /// Whether a request that may precede the term is late.
    pub(crate) checks_earlier_terms: bool,
}

fn compute_hash(value: impl Hash) -> u64 {
    HashMap::<(), ()>::default().hasher().hash_one(value)
}

impl RequestEffects {
    /// The request checks and changes `exclusive`.
    fn new<'a>(
        key: &GroupKey,
        exclusive: impl IntoIterator<Item = Subject<'a>>,
        checked: impl IntoIterator<Item = Subject<'a>>,
        changed: impl IntoIterator<Item = Subject<'a>>,
    ) -> Self {
        let group_hash = compute_hash(key);
        let locate_subject = |subject| {
            let table_index = usize::from(matches!(subject, Subject::Partition(..)));
            (table_index, compute_hash((group_hash, subject)))
        };
        let exclusive = Vec::from_iter(exclusive.into_iter().map(locate_subject));
        Self {
            any_offset_hash: locate_subject(Subject::AnyOffset).1,
            checks_earlier_terms: true,
            checked: checked.into_iter().map(locate_subject).chain(exclusive.clone()).collect(),
            changed: changed.into_iter().map(locate_subject).chain(exclusive).collect(),
        }
    }

    /// Without `tolerates_refusal`, only another deletion makes it late. See
    /// [`crate::RequestContext::tolerates_refusal`].
    pub fn for_group_deletion(key: &GroupKey, tolerates_refusal: bool) -> Self {
        let checked = tolerates_refusal.then_some(Subject::AnyOffset);
        Self::new(key, [Subject::GroupDeletion], checked, [Subject::AnyOffset])
    }

    /// The generation or the epoch orders it with the commits of other members.
    pub fn for_member_commit(key: &GroupKey, member_id: &str, names: &[&str]) -> Self {
        let checked = names.iter().copied().map(Subject::StandaloneOffsets);
        let changed = names.iter().copied().map(Subject::MemberOffsets).chain([Subject::AnyOffset]);
        Self::new(key, [Subject::MemberCommits(member_id)], checked, changed)
    }

    /// An OffsetCommit without a generation. Without `tolerates_refusal`, no member's commit makes it late.
    pub fn for_standalone_commit<'a>(
        key: &GroupKey,
        names: &[&'a str],
        partitions: impl Iterator<Item = (&'a str, i32)>,
        tolerates_refusal: bool,
    ) -> Self {
        let list_names = || names.iter().copied();
        let member_offsets = list_names().filter(|_| tolerates_refusal).map(Subject::MemberOffsets);
        Self::new(
            key,
            partitions.map(|(name, index)| Subject::Partition(name, index)),
            member_offsets.chain([Subject::GroupDeletion]),
            list_names().map(Subject::StandaloneOffsets).chain([Subject::AnyOffset]),
        )
    }

    /// Without `tolerates_refusal`, only another OffsetDelete makes it late.
    pub fn for_offset_deletion<'a>(
        key: &GroupKey,
        names: &[&'a str],
        partitions: impl Iterator<Item = (&'a str, i32)>,
        tolerates_refusal: bool,
    ) -> Self {
        let commit = Self::for_standalone_commit(key, names, partitions, tolerates_refusal);
        let mut effects = Self::new(key, [Subject::OffsetDeletion], [], []);
        effects.checked.extend(commit.checked.into_iter().filter(|_| tolerates_refusal));
        effects.changed.extend(commit.changed);
        effects
    }

    /// A request to the coordinator of the transactional ID in `key`, or for its offsets in a group.
    pub fn for_transaction(key: &GroupKey, producer: Option<(i64, i16)>) -> Self {
        Self::new(key, [Subject::Transactions(producer)], [], [])
    }

    /// A request that adds, changes or removes a member. `member_id` is empty if it has none.
    pub fn for_member(key: &GroupKey, member_id: &str, instance: Option<(Scope, &str)>) -> Self {
        let member = (!member_id.is_empty()).then_some(Subject::Member(member_id));
        let instance = instance.map(|(scope, instance_id)| Subject::Instance(scope, instance_id));
        Self::new(key, member.into_iter().chain(instance), [], [])
    }

    /// A LeaveGroup that names static members by their instance IDs alone.
    pub fn for_instance_removal<'a>(
        key: &GroupKey,
        instances: impl Iterator<Item = (Scope, &'a str)>,
    ) -> Self {
        Self::new(key, [], instances.map(|(scope, id)| Subject::Instance(scope, id)), [])
    }

    /// A join under the consumer protocol, after which the member's epochs can repeat. Without a
    /// `member_id`, only `client`, a client ID and a host, relates it to its retry.
    pub fn for_consumer_join(
        key: &GroupKey,
        member_id: &str,
        instance: Option<(Scope, &str)>,
        client: (&str, &str),
    ) -> Self {
        let member = match member_id {
            "" => Subject::Client(client.0, client.1),
            _ => Subject::Member(member_id),
        };
        let instance = instance.map(|(scope, instance_id)| Subject::Instance(scope, instance_id));
        Self::new(
            key,
            [member].into_iter().chain(instance),
            [],
            [Subject::MemberCommits(member_id)],
        )
    }
}

/// The last request for a subject.
#[derive(Clone, Copy)]
struct Entry {
    connection_id: u64,
    time: Instant,
    /// The last request of any other connection.
    other_time: Option<Instant>,
}

#[derive(Default)]
struct Table {
    /// By the hash of a subject. The newer generation is first.
    generations: [HashMap<u64, Entry>; 2],
    /// When each generation began. No evicted entry is later than the start of the older one.
    start_times: [Option<Instant>; 2],
}

impl Table {
    fn find_entry(&self, hash: u64) -> Option<&Entry> {
        self.generations.iter().find_map(|generation| generation.get(&hash))
    }

    /// The latest time at which a connection other than `connection_id` can have changed the subject.
    fn find_other_change(&self, hash: u64, connection_id: u64) -> Option<Instant> {
        match self.find_entry(hash) {
            Some(entry) if entry.connection_id == connection_id => entry.other_time,
            Some(entry) => Some(entry.time),
            None => self.start_times[1],
        }
    }

    fn insert_entry(&mut self, hash: u64, connection_id: u64, time: Instant) {
        let other_time = self.find_other_change(hash, connection_id);
        if self.generations[0].len() >= MAX_ENTRY_COUNT {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.start_times = [Some(time), self.start_times[0]];
        }
        self.generations[0].insert(hash, Entry { connection_id, time, other_time });
    }
}

/// Partitions have the second table, so that wide commits evict no member.
#[derive(Default)]
pub struct RequestHistory(Mutex<[Table; 2]>);

impl RequestHistory {
    /// Records a change that the requests of every connection must follow.
    pub fn record_change(&self, effects: &RequestEffects) {
        let mut tables = self.0.lock();
        for &(index, hash) in &effects.changed {
            tables[index].insert_entry(hash, NO_CONNECTION_ID, Instant::now());
        }
    }

    /// Whether any connection can have changed what `effects` checks at `instant` or later.
    pub fn has_change_since(&self, effects: &RequestEffects, instant: Instant) -> bool {
        let tables = self.0.lock();
        effects.checked.iter().any(|&(index, hash)| {
            let entry_time = tables[index].find_entry(hash).map(|entry| entry.time);
            entry_time.or(tables[index].start_times[1]) >= Some(instant)
        })
    }

    pub(crate) fn record_leave(&self, key: &GroupKey, connection_id: u64) {
        let effects = RequestEffects::new(key, [], [], [Subject::Leave(connection_id)]);
        self.0.lock()[0].insert_entry(effects.changed[0].1, connection_id, Instant::now());
    }

    /// Whether no other connection has changed what `effects` checks since this one's LeaveGroup. False
    /// if that leave is unknown, or precedes `term_start`.
    pub(crate) fn is_unchanged_since_leave(
        &self,
        key: &GroupKey,
        effects: &RequestEffects,
        connection_id: u64,
        term_start: Instant,
    ) -> bool {
        let leave_effects = RequestEffects::new(key, [], [Subject::Leave(connection_id)], []);
        let tables = self.0.lock();
        let Some(leave) = tables[0].find_entry(leave_effects.checked[0].1) else { return false };
        let is_unchanged = |&(index, hash): &(usize, u64)| {
            tables[index].find_other_change(hash, connection_id) < Some(leave.time)
        };
        leave.time >= term_start
            && (is_unchanged(&(0, effects.any_offset_hash))
                || effects.checked.iter().all(is_unchanged))
    }

    /// Records the request, or fails with a retriable error if it may be late. Requests before
    /// `term_start` are unknown, since another node can have been the coordinator.
    pub fn admit_request(
        &self,
        origin: SendOrigin,
        effects: &RequestEffects,
        term_start: Instant,
    ) -> KafkaResult<()> {
        let SendOrigin { connection_id, min_send_instant, is_abandoned } = origin;
        let refusal_hash = compute_hash((&effects.checked, connection_id));
        let mut tables = self.0.lock();
        let now = Instant::now();
        let is_changed = |index: usize, hash| {
            tables[index].find_other_change(hash, connection_id) >= Some(min_send_instant)
        };
        // A partition's evicted entry cannot matter if no other connection has changed the group.
        let has_other_writer = is_changed(0, effects.any_offset_hash);
        let is_late = effects.checked.iter().any(|&(index, hash)| {
            (effects.checks_earlier_terms && term_start > min_send_instant)
                || ((index == 0 || has_other_writer) && is_changed(index, hash))
        });
        // A prompt answer to a refusal passes, so that a busier connection cannot starve this one.
        let is_confirmed = tables[0].find_entry(refusal_hash).is_some_and(|refusal| {
            refusal.time <= min_send_instant && now - refusal.time < CONFIRMATION_TIMEOUT
        });
        if is_late && (is_abandoned || !is_confirmed) {
            tables[0].insert_entry(refusal_hash, connection_id, now);
            return Err(ResponseError::CoordinatorLoadInProgress);
        }
        for &(index, hash) in &effects.changed {
            tables[index].insert_entry(hash, connection_id, now);
        }
        Ok(())
    }
}
