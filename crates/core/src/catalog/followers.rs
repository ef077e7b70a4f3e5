//! Decides, when a fork is dropped, what its continuous descendants may go on reading. Afterwards
//! nothing would show who could read it.

use forklog_api::{CONFIG_ADMIN_NAME, Role};

use super::{Catalog, ForkScope, UserReference};
use crate::fork::{FollowedSource, ForkDescriptor};
use crate::{Feature, TopicId};

impl Catalog {
    fn can_read_fork(&self, reader: &UserReference, fork: &ForkDescriptor) -> bool {
        match self.map.users.get(&reader.name).filter(|user| user.id == reader.id) {
            Some(user) if user.settings.role == Role::Admin => true,
            Some(_) => ForkScope::User(reader.clone()).contains_fork(fork),
            None => reader.name == CONFIG_ADMIN_NAME,
        }
    }

    /// The nearest log whose records reach `fork`, and whose permissions can still be checked.
    fn find_followed_ancestor(&self, fork: &ForkDescriptor) -> Option<TopicId> {
        let mut ancestor_ids = Vec::new();
        fork.prefixes.visit_rows(|_, prefix| {
            if prefix.is_continuous && ancestor_ids.is_empty() {
                ancestor_ids
                    .push(prefix.tails.last().map_or(fork.placement.root_id, |tail| tail.1));
                ancestor_ids.extend(prefix.merges.iter().map(|merge| merge.owner_id));
            }
        });
        ancestor_ids.into_iter().rfind(|id| {
            self.forks.contains_key(id)
                || self.map.get_topic_by_id(*id).is_some()
                || fork.followed_sources.iter().any(|source| source.source_id == *id)
        })
    }

    /// A reader without access to `dropped` never regains it. Any other needs its own permission
    /// for what `dropped` followed.
    pub(super) fn update_followers(&mut self, dropped: &ForkDescriptor) {
        let followers = self.followers.range((dropped.id, 0)..=(dropped.id, TopicId::MAX));
        let follower_ids = Vec::from_iter(followers.map(|(_, follower_id)| *follower_id));
        if follower_ids.is_empty() || !self.map.supports(Feature::FollowerUpdates) {
            return;
        }
        let ancestor_id = self.find_followed_ancestor(dropped);
        for follower_id in follower_ids {
            let mut follower = ForkDescriptor::clone(&self.forks[&follower_id].descriptor);
            let mut sources = follower.followed_sources.into_vec();
            let index = sources.iter().position(|source| source.source_id == dropped.id);
            let FollowedSource { source_id, reader } =
                sources.remove(index.expect("it is indexed"));
            if !self.can_read_fork(&reader, dropped) {
                sources.push(FollowedSource::create_revoked(source_id, reader.name));
            } else if let Some(source_id) = ancestor_id
                && !sources.iter().any(FollowedSource::is_revoked)
            {
                sources.retain(|other| other.source_id != source_id);
                sources.push(FollowedSource { source_id, reader });
            }
            sources.sort_by_key(|source| source.source_id);
            follower.followed_sources = sources.into();
            self.replace_descriptor(follower).expect("the follower exists");
        }
    }
}
