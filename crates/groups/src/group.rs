//! One scope of a group, whose members all use the classic protocol or all the consumer protocol.

use std::collections::BTreeSet;

use tokio::time::Instant;

use crate::classic::ClassicGroup;
use crate::consumer::ConsumerGroup;
use crate::consumer_protocol::PROTOCOL_TYPE;

/// At most one of the two is in use: each admits a member only while the other is unused.
#[derive(Default)]
pub struct Group {
    pub classic: ClassicGroup,
    pub consumer: ConsumerGroup,
}

impl Group {
    pub fn has_members(&self) -> bool {
        self.classic.has_members() || self.consumer.has_members()
    }

    pub fn has_member(&self, member_id: &str) -> bool {
        self.classic.get_member(member_id).is_some()
            || self.consumer.get_member(member_id).is_some()
    }

    pub fn has_other_member(&self, member_id: &str) -> bool {
        self.classic.list_members().any(|member| member.record.member_id != member_id)
            || self.consumer.list_members().any(|(id, _)| id != member_id)
    }

    /// Returns the member ID.
    pub fn find_static_member(&self, instance_id: &str) -> Option<&str> {
        let classic_member = self.classic.find_static_member(instance_id);
        (classic_member.map(|member| member.record.member_id.as_str()))
            .or_else(|| Some(self.consumer.find_static_member(instance_id)?.0))
    }

    pub fn get_protocol_type(&self) -> &str {
        if self.consumer.has_members() { PROTOCOL_TYPE } else { self.classic.get_protocol_type() }
    }

    pub fn get_state_name(&self) -> &'static str {
        match self.consumer.has_members() {
            true => self.consumer.get_state_name(),
            false => self.classic.get_state_name(),
        }
    }

    pub fn is_subscribed_to(&self, topic_name: &str) -> bool {
        self.classic.is_subscribed_to(topic_name) || self.consumer.is_subscribed_to(topic_name)
    }

    /// A member with opaque metadata may consume any topic.
    pub fn may_consume(&self, topic_name: &str) -> bool {
        self.classic.list_members().any(|member| member.subscription.is_none())
            || self.is_subscribed_to(topic_name)
    }

    /// Whether a member other than `excluded_member_id` consumes one of the logs that have `names`
    /// and `ids`. A client fetches by name, so it continues in the next log of a name.
    pub fn is_consuming_any(
        &self,
        names: &BTreeSet<&str>,
        ids: &BTreeSet<u64>,
        excluded_member_id: &str,
    ) -> bool {
        let mut classic_names = (self.classic.list_members())
            .filter(|member| member.record.member_id != excluded_member_id)
            .flat_map(|member| member.subscription.as_deref().into_iter().flatten());
        let mut consumer_records = (self.consumer.list_members())
            .filter(|(member_id, _)| *member_id != excluded_member_id)
            .map(|(_, member)| &member.record);
        classic_names.any(|name| names.contains(name.as_str()))
            || consumer_records.any(|record| {
                let resolved_names = record.topics.iter().map(|topic| &topic.name);
                let mut own_names = resolved_names.chain(&record.profile.topic_names);
                record.list_topic_ids().any(|id| ids.contains(&id))
                    || (record.list_owned().next().is_some()
                        && own_names.any(|name| names.contains(name.as_str())))
            })
    }

    /// The IDs of the forks that the members consume in a fork scope.
    pub fn list_consumed_ids(&self) -> impl Iterator<Item = u64> {
        let classic_ids =
            self.classic.list_members().flat_map(|member| member.record.list_log_ids());
        let consumer_ids =
            self.consumer.list_members().flat_map(|(_, member)| member.record.list_topic_ids());
        classic_ids.chain(consumer_ids)
    }

    /// What the quota charges for the members.
    pub fn count_bytes(&self) -> usize {
        self.classic.count_bytes() + self.consumer.count_bytes(None)
    }

    /// The approximate size of the write that is ready to start, if there is one.
    pub fn measure_next_write(&self) -> Option<usize> {
        self.classic.measure_next_write().or_else(|| self.consumer.measure_next_write())
    }

    /// Whether dropping the group loses nothing.
    pub fn is_unused(&self) -> bool {
        self.classic.is_unused() && self.consumer.is_unused()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.classic.get_next_deadline().into_iter().chain(self.consumer.get_next_deadline()).min()
    }

    pub fn handle_timeouts(&mut self, now: Instant) {
        self.classic.handle_timeouts(now);
        self.consumer.handle_timeouts(now);
    }
}
