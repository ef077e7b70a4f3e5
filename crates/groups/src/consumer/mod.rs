//! The state machine of one scope under the consumer protocol (KIP-848).
//!
//! An assignor computes a target for each member. Each heartbeat moves its sender towards that
//! target: it first gives up the partitions outside it, and then gets those without an owner.
//! Only the members' records are replicated. A new coordinator computes the targets again.

mod assignor;
mod epoch_floor;
mod heartbeat;
mod record;
mod writes;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use tokio::time::Instant;

pub use epoch_floor::EpochFloor;
pub use heartbeat::{Heartbeat, HeartbeatOutcome, SubscriptionUpdate};
pub use record::{Assignor, ConsumerProfile, ConsumerRecord, Partitions, SubscribedTopic};

use self::assignor::Subscriber;
use self::writes::WriteQueue;
use crate::limits::{ASSIGNED_PARTITION_BYTES, MEMBER_BYTES};
use crate::{ConsumerChanges, HeldReply, KafkaResult, PartitionId, Silences};

/// The consumer protocol leaves these to the broker.
#[derive(Clone, Copy, Debug)]
pub struct ConsumerSettings {
    pub heartbeat_interval: Duration,
    pub session_timeout: Duration,
}

pub struct Consumer {
    pub record: Arc<ConsumerRecord>,
    pub target: Partitions,
    /// The version of the production topics from which `record.topics` was resolved, if known.
    pub topics_version: Option<u64>,
    /// Whether `target` assumes the topics that another member has resolved since.
    is_target_provisional: bool,
    /// Whether the client may have missed the member ID that the coordinator generated, and so may
    /// join again under another one. It owns no partition.
    is_unconfirmed: bool,
    session_deadline: Instant,
    /// The part of its session that a new coordinator deducts.
    stored_silence: Duration,
    /// Set while `record.revoking` has partitions.
    revocation_deadline: Option<Instant>,
}

impl Consumer {
    fn new(record: Arc<ConsumerRecord>, session_deadline: Instant) -> Self {
        let target = record.assigned.clone();
        Self {
            record,
            target,
            topics_version: None,
            is_target_provisional: false,
            is_unconfirmed: false,
            session_deadline,
            stored_silence: Duration::ZERO,
            revocation_deadline: None,
        }
    }

    fn get_deadline(&self) -> Instant {
        self.revocation_deadline
            .map_or(self.session_deadline, |time| time.min(self.session_deadline))
    }

    fn start_revocation_timer(&mut self, now: Instant) {
        let timeout = Duration::from_millis(self.record.profile.rebalance_timeout_ms.into());
        self.revocation_deadline = (!self.record.revoking.is_empty()).then(|| now + timeout);
    }

    fn is_reconciled(&self) -> bool {
        self.record.revoking.is_empty() && self.record.assigned == self.target
    }
}

#[derive(Default)]
pub struct ConsumerGroup {
    /// No member has been given a higher epoch.
    epoch: i32,
    members: BTreeMap<String, Consumer>,
    /// The union of the members' assigned and revoking partitions.
    owned_partitions: Partitions,
    are_targets_stale: bool,
    writes: WriteQueue,
}

impl ConsumerGroup {
    pub fn new(EpochFloor(epoch): EpochFloor) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// Resumes a stored member, whose revocation starts at `now`, and its session `silence` earlier.
    pub fn restore_member(
        &mut self,
        member_id: String,
        record: Arc<ConsumerRecord>,
        silence: Duration,
        settings: ConsumerSettings,
        now: Instant,
    ) {
        self.epoch = self.epoch.max(record.epoch);
        self.owned_partitions.extend(record.list_owned());
        self.are_targets_stale = true;
        let is_unconfirmed = record.previous_epoch == 0 && record.list_owned().next().is_none();
        let session_deadline = now + settings.session_timeout.saturating_sub(silence);
        let mut member = Consumer::new(record, session_deadline);
        (member.is_unconfirmed, member.stored_silence) = (is_unconfirmed, silence);
        member.start_revocation_timer(now);
        self.members.insert(member_id, member);
    }

    pub fn get_epoch(&self) -> i32 {
        self.epoch
    }

    pub fn get_state_name(&self) -> &'static str {
        if self.are_targets_stale {
            "Assigning"
        } else if self.members.values().all(Consumer::is_reconciled) {
            "Stable"
        } else {
            "Reconciling"
        }
    }

    /// The assignor that most members name. `uniform` breaks a tie.
    pub fn select_assignor(&self) -> Assignor {
        let count_votes = |assignor| {
            self.list_records().filter(|record| record.profile.assignor == Some(assignor)).count()
        };
        let candidates = Assignor::ALL.into_iter();
        candidates.min_by_key(|assignor| Reverse(count_votes(*assignor))).expect("there are two")
    }

    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn get_member(&self, member_id: &str) -> Option<&Consumer> {
        self.members.get(member_id)
    }

    pub fn list_members(&self) -> impl Iterator<Item = (&str, &Consumer)> {
        self.members.iter().map(|(member_id, member)| (member_id.as_str(), member))
    }

    pub fn find_static_member(&self, instance_id: &str) -> Option<(&str, &Consumer)> {
        self.list_members()
            .find(|(_, member)| member.record.profile.instance_id.as_deref() == Some(instance_id))
    }

    pub fn is_subscribed_to(&self, topic_name: &str) -> bool {
        self.list_records().any(|record| {
            record.profile.topic_names.contains(topic_name)
                || record.topics.iter().any(|topic| topic.name == topic_name)
        })
    }

    /// What the quota charges for the members, once the member of `change` has made that update.
    pub fn count_bytes(&self, change: Option<(&str, &SubscriptionUpdate)>) -> usize {
        let (member_count, byte_count, partition_count) = self.measure_members(change);
        member_count * MEMBER_BYTES + byte_count + partition_count * ASSIGNED_PARTITION_BYTES
    }

    /// The number of members, the bytes of their fields and the number of their partitions.
    fn measure_members(
        &self,
        change: Option<(&str, &SubscriptionUpdate)>,
    ) -> (usize, usize, usize) {
        let (changed_id, update) = change.unzip();
        let others = self.list_members().filter(|(id, _)| Some(*id) != changed_id);
        let others = others.map(|(_, member)| (&member.record.profile, &member.record.topics));
        let (mut member_count, mut byte_count) = (0, 0);
        let mut partition_counts = BTreeMap::new();
        for (profile, topics) in
            others.chain(update.map(|update| (&update.profile, &update.topics)))
        {
            member_count += 1;
            byte_count += profile.count_bytes(topics);
            let references = topics.iter().map(|topic| topic.reference);
            partition_counts.extend(references.map(|t| (t.id, t.partition_count as usize)));
        }
        (member_count, byte_count, partition_counts.values().sum())
    }

    /// Whether dropping the group loses nothing.
    pub fn is_unused(&self) -> bool {
        !self.has_members() && self.writes.is_idle()
    }

    /// Checks that the member may commit offsets with `epoch`.
    pub fn check_commit_epoch(&self, member_id: &str, epoch: i32) -> KafkaResult<()> {
        let member = self.get_member(member_id).ok_or(ResponseError::UnknownMemberId)?;
        let record = &member.record;
        let is_valid = (record.min_commit_epoch..=record.epoch).contains(&epoch);
        (is_valid && !record.has_departed).then_some(()).ok_or(ResponseError::StaleMemberEpoch)
    }

    /// Releases the member's partitions.
    pub fn remove_member(&mut self, member_id: &str) -> Option<Consumer> {
        let member = self.members.remove(member_id)?;
        for partition in member.record.list_owned() {
            self.owned_partitions.remove(partition);
        }
        self.are_targets_stale = true;
        self.writes.mark_changed(member_id);
        Some(member)
    }

    /// Resolves once the member's current record, or its removal, is replicated.
    pub fn wait_for_write(&mut self, member_id: &str) -> Option<HeldReply<()>> {
        self.writes.wait_for_member(member_id)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.members.values().map(Consumer::get_deadline).chain(self.writes.get_retry_time()).min()
    }

    /// Afterwards every deadline is later than `now`.
    pub fn handle_timeouts(&mut self, now: Instant) {
        self.writes.handle_timeout(now);
        let expired = self.list_members().filter(|(_, member)| member.get_deadline() <= now);
        for member_id in Vec::from_iter(expired.map(|(member_id, _)| member_id.to_owned())) {
            self.remove_member(&member_id);
        }
    }

    /// Stores for how long members have missed their heartbeats, in steps of a tenth of a session, so
    /// that repeated failovers do not keep a dead member's partitions from the others.
    fn record_silences(&mut self, settings: ConsumerSettings, now: Instant) {
        for (member_id, member) in &mut self.members {
            let silence = settings.session_timeout.saturating_sub(member.session_deadline - now);
            if silence > 2 * settings.heartbeat_interval
                && silence >= member.stored_silence + settings.session_timeout / 10
            {
                member.stored_silence = silence;
                self.writes.mark_changed(member_id);
            }
        }
    }

    /// See [`crate::group::Group::measure_next_write`].
    pub fn measure_next_write(&self) -> Option<usize> {
        let measure_member = |member_id: &String| {
            let record_bytes = self.members.get(member_id).map(|Consumer { record, .. }| {
                let partition_count = record.assigned.len() + record.revoking.len();
                record.profile.count_bytes(&record.topics)
                    + partition_count * size_of::<PartitionId>()
            });
            member_id.len() + record_bytes.unwrap_or(0)
        };
        Some(self.writes.peek_write()?.iter().map(measure_member).sum())
    }

    /// Returns the changes that the caller must replicate and report to [`Self::finish_write`].
    pub fn start_write(&mut self) -> Option<(ConsumerChanges, Silences)> {
        let get_change = |member_id: &String| {
            (member_id.clone(), self.members.get(member_id).map(|member| member.record.clone()))
        };
        let changes = self.writes.start_write()?.iter().map(get_change).collect();
        let silent = self.members.iter().filter(|(_, member)| !member.stored_silence.is_zero());
        let silences =
            silent.map(|(id, member)| (id.clone(), member.stored_silence.as_millis() as u32));
        Some((changes, silences.collect()))
    }

    pub fn finish_write(&mut self, result: KafkaResult<()>, now: Instant) {
        self.writes.finish_write(result, now);
    }

    fn list_records(&self) -> impl Iterator<Item = &ConsumerRecord> {
        self.members.values().map(|member| &*member.record)
    }

    fn update_targets(&mut self) {
        if !std::mem::take(&mut self.are_targets_stale) {
            return;
        }
        let assignor = self.select_assignor();
        // The instance ID orders a static member, so that its range survives a restart.
        let mut members = Vec::from_iter(self.members.values_mut());
        // The retry of a static member's join replaces it, and inherits its target.
        members.retain(|m| !m.is_unconfirmed || m.record.profile.instance_id.is_some());
        members.sort_by(|a, b| a.record.profile.instance_id.cmp(&b.record.profile.instance_id));
        let sources = find_topic_sources(&members);
        let subscribers = members.iter().zip(&sources).map(|(member, &source)| Subscriber {
            topics: &members[source].record.topics,
            previous_target: &member.target,
        });
        let targets = assignor.assign_partitions(&Vec::from_iter(subscribers));
        for (index, (member, target)) in members.into_iter().zip(targets).enumerate() {
            member.target = target;
            member.is_target_provisional = sources[index] != index;
        }
    }
}

/// For each member, the index of the member with the latest resolution of the same subscription.
/// Without this, the first member to notice a new topic would get all of it, and then lose most.
fn find_topic_sources(members: &[&mut Consumer]) -> Vec<usize> {
    let get_version = |index: usize| members[index].topics_version;
    let mut latest_indexes = BTreeMap::new();
    for (index, member) in members.iter().enumerate() {
        let latest =
            latest_indexes.entry(member.record.profile.get_subscription()).or_insert(index);
        if get_version(*latest) < get_version(index) {
            *latest = index;
        }
    }
    let sources = members.iter().enumerate().map(|(index, member)| {
        let latest = latest_indexes[&member.record.profile.get_subscription()];
        let is_outdated = get_version(index).is_some() && get_version(index) < get_version(latest);
        if is_outdated { latest } else { index }
    });
    sources.collect()
}
