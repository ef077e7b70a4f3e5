//! ConsumerGroupHeartbeat: admits a member, and reconciles its assignment with its target.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kafka_protocol::ResponseError;
use tokio::time::Instant;

use super::{
    Consumer, ConsumerGroup, ConsumerProfile, ConsumerRecord, ConsumerSettings, Partitions,
    SubscribedTopic,
};
use crate::limits::{MAX_MEMBERS_PER_SCOPE, MAX_PARTITIONS_PER_SCOPE, MAX_SCOPE_BYTES};
use crate::{KafkaResult, PartitionId, Scope};

pub struct Heartbeat<'a> {
    pub member_id: &'a str,
    /// The request had no member ID.
    pub is_id_generated: bool,
    /// The client's epoch, which the caller has checked.
    pub epoch: i32,
    /// Whether the client enters this scope, which it does without partitions.
    pub is_joining: bool,
    /// `None` if they have not changed since the member last reported them.
    pub owned_partitions: Option<Partitions>,
    /// `None` if the profile has not changed and was not resolved again. A join has one.
    pub update: Option<SubscriptionUpdate>,
}

pub struct SubscriptionUpdate {
    pub profile: ConsumerProfile,
    pub topics: Vec<SubscribedTopic>,
    /// See [`Consumer::topics_version`].
    pub topics_version: Option<u64>,
}

pub struct HeartbeatOutcome {
    pub record: Arc<ConsumerRecord>,
    /// Whether the member waits for partitions that others still own.
    pub is_waiting: bool,
}

impl ConsumerGroup {
    /// The caller replies once [`Self::wait_for_write`] has resolved.
    pub fn handle_heartbeat(
        &mut self,
        heartbeat: Heartbeat<'_>,
        scope: Scope,
        settings: ConsumerSettings,
        now: Instant,
    ) -> KafkaResult<HeartbeatOutcome> {
        let Heartbeat { member_id, is_id_generated, epoch, is_joining, owned_partitions, update } =
            heartbeat;
        let session_deadline = now + settings.session_timeout;
        if is_joining {
            let update = update.as_ref().ok_or(ResponseError::InvalidRequest)?;
            self.admit_member(member_id, update, scope, epoch, session_deadline)?;
        }
        if let Some(update) = update {
            self.update_subscription(member_id, update)?;
        }
        let member = self.get_member_mut(member_id);
        member.session_deadline = session_deadline;
        let was_unconfirmed = std::mem::replace(&mut member.is_unconfirmed, is_id_generated);
        if !std::mem::take(&mut member.stored_silence).is_zero() {
            self.writes.mark_changed(member_id);
        }
        self.are_targets_stale |= was_unconfirmed;
        self.update_targets();
        self.record_silences(settings, now);
        // A client with the previous epoch has not seen its assignment, so its report is outdated.
        if !is_id_generated && (is_joining || epoch == self.members[member_id].record.epoch) {
            self.reconcile_member(member_id, owned_partitions.as_ref(), epoch, now);
        }
        let member = &self.members[member_id];
        let is_waiting =
            is_id_generated || (member.record.revoking.is_empty() && !member.is_reconciled());
        Ok(HeartbeatOutcome { record: member.record.clone(), is_waiting })
    }

    /// A static member shuts down, and keeps its assignment for its replacement.
    pub fn handle_departure(&mut self, member_id: &str, now: Instant) {
        self.release_revoking(member_id, now);
        self.edit_record(member_id).has_departed = true;
    }

    /// Adds a client that owns no partition and has `client_epoch`. It inherits the target of the
    /// member that it replaces: itself after it was fenced, or a departed or unconfirmed static member.
    fn admit_member(
        &mut self,
        member_id: &str,
        update: &SubscriptionUpdate,
        scope: Scope,
        client_epoch: i32,
        session_deadline: Instant,
    ) -> KafkaResult<()> {
        let static_member = self.list_members().find(|(_, member)| {
            let profile = &member.record.profile;
            // Missing names can become forks whose consumers have separate scopes.
            profile.instance_id.is_some()
                && profile.instance_id == update.profile.instance_id
                && (scope != Scope::Unresolved || profile.has_same_subscription(&update.profile))
        });
        let replaced_id = match static_member {
            Some((id, member))
                if id == member_id || member.record.has_departed || member.is_unconfirmed =>
            {
                id.to_owned()
            }
            Some(_) => return Err(ResponseError::UnreleasedInstanceId),
            None => member_id.to_owned(),
        };
        self.check_admission(&replaced_id, update)?;
        let replaced_member = self.remove_member(&replaced_id);
        self.remove_member(member_id);

        self.epoch = self.epoch.max(client_epoch).saturating_add(1);
        let record = ConsumerRecord {
            profile: update.profile.clone(),
            topics: update.topics.clone(),
            epoch: self.epoch,
            previous_epoch: client_epoch,
            min_commit_epoch: self.epoch,
            ..ConsumerRecord::default()
        };
        let mut member = Consumer::new(Arc::new(record), session_deadline);
        member.target = replaced_member.map(|member| member.target).unwrap_or_default();
        self.members.insert(member_id.to_owned(), member);
        self.are_targets_stale = true;
        self.writes.mark_changed(member_id);
        Ok(())
    }

    fn check_admission(&self, member_id: &str, update: &SubscriptionUpdate) -> KafkaResult<()> {
        let (member_count, byte_count, partition_count) =
            self.measure_members(Some((member_id, update)));
        let is_within_limits = member_count <= MAX_MEMBERS_PER_SCOPE
            && byte_count <= MAX_SCOPE_BYTES
            && partition_count <= MAX_PARTITIONS_PER_SCOPE;
        is_within_limits.then_some(()).ok_or(ResponseError::GroupMaxSizeReached)
    }

    fn update_subscription(
        &mut self,
        member_id: &str,
        update: SubscriptionUpdate,
    ) -> KafkaResult<()> {
        let record = &self.members[member_id].record;
        if record.profile != update.profile || record.topics != update.topics {
            self.check_admission(member_id, &update)?;
            let record = self.edit_record(member_id);
            (record.profile, record.topics) = (update.profile, update.topics);
            self.are_targets_stale = true;
        }
        let member = self.get_member_mut(member_id);
        member.topics_version = update.topics_version;
        self.are_targets_stale |= member.is_target_provisional;
        Ok(())
    }

    /// A member gains nothing until it has given up every partition outside its target.
    fn reconcile_member(
        &mut self,
        member_id: &str,
        reported: Option<&Partitions>,
        client_epoch: i32,
        now: Instant,
    ) {
        let member = &self.members[member_id];
        if member.record.revoking.is_empty() && !member.record.assigned.is_subset(&member.target) {
            let excess = &member.record.assigned - &member.target;
            let record = self.edit_record(member_id);
            record.assigned.retain(|partition| !excess.contains(partition));
            record.revoking = excess;
            self.get_member_mut(member_id).start_revocation_timer(now);
        }
        let revoking = &self.members[member_id].record.revoking;
        let has_revoked = !revoking.is_empty();
        if has_revoked {
            if reported.is_none_or(|reported| !reported.is_disjoint(revoking)) {
                return;
            }
            self.release_revoking(member_id, now);
        }

        let member = &self.members[member_id];
        let mut gained = &member.target - &member.record.assigned;
        // The target may have changed again during the revocation.
        let has_excess = !member.record.assigned.is_subset(&member.target);
        gained.retain(|partition| !has_excess && !self.owned_partitions.contains(partition));
        if !gained.is_empty() {
            self.withhold_namesakes(&member.record, &mut gained);
        }
        if !has_revoked && gained.is_empty() {
            return;
        }
        self.owned_partitions.extend(&gained);
        // A joining client has not seen the epoch of its admission, which can serve again.
        if client_epoch == member.record.epoch {
            self.epoch = self.epoch.saturating_add(1);
        }
        let epoch = self.epoch;
        let record = self.edit_record(member_id);
        record.assigned.append(&mut gained);
        (record.previous_epoch, record.epoch) = (client_epoch, epoch);
        if has_revoked {
            record.min_commit_epoch = epoch;
        }
    }

    /// Removes from `gained` each partition whose name and index a member owns in another log. A
    /// client fetches and commits by name, so that member continues in this log until it revokes it.
    fn withhold_namesakes(&self, record: &ConsumerRecord, gained: &mut Partitions) {
        let find_topic_id = |first_id| {
            let first = PartitionId { topic_id: first_id, index: 0 };
            self.owned_partitions.range(first..).next().map(|partition| partition.topic_id)
        };
        let own_names =
            BTreeMap::from_iter(record.topics.iter().map(|t| (t.reference.id, &t.name)));
        let owned_ids = std::iter::successors(find_topic_id(0), |id| find_topic_id(id + 1));
        let mut other_names = BTreeMap::from_iter(
            owned_ids.filter(|id| !own_names.contains_key(id)).map(|id| (id, None)),
        );
        if other_names.is_empty() {
            return;
        }
        // A member keeps no name of a topic that it only revokes, so that can be any older one.
        for topic in self.list_records().flat_map(|record| &record.topics) {
            other_names.entry(topic.reference.id).and_modify(|name| *name = Some(&topic.name));
        }
        let names = BTreeSet::from_iter(own_names.values().copied());
        other_names.retain(|_, name| name.is_none_or(|name| names.contains(name)));
        gained.retain(|partition| {
            !other_names.iter().any(|(&topic_id, name)| {
                let is_namesake = name.map_or(topic_id < partition.topic_id, |name| {
                    own_names.get(&partition.topic_id) == Some(&name)
                });
                is_namesake
                    && self.owned_partitions.contains(&PartitionId { topic_id, ..*partition })
            })
        });
    }

    fn release_revoking(&mut self, member_id: &str, now: Instant) {
        for partition in std::mem::take(&mut self.edit_record(member_id).revoking) {
            self.owned_partitions.remove(&partition);
        }
        self.get_member_mut(member_id).start_revocation_timer(now);
    }

    fn get_member_mut(&mut self, member_id: &str) -> &mut Consumer {
        self.members.get_mut(member_id).expect("the member was checked")
    }

    fn edit_record(&mut self, member_id: &str) -> &mut ConsumerRecord {
        self.writes.mark_changed(member_id);
        Arc::make_mut(&mut self.get_member_mut(member_id).record)
    }
}
