//! Creates links and changes their state. A link ends with the last of its topics.

use std::sync::Arc;

use forklog_api::{Link, LinkSettings, LinkState, LinkedTopic, SourceTopic};
use forklog_encoding::wire_format;

use super::{
    Catalog, CatalogError, CatalogResult, ClusterMap, NameRequest, NameReuse, Topic, TopicConfig,
};
use crate::TopicId;

#[wire_format]
#[derive(Clone, Debug)]
pub struct NewLink {
    pub settings: LinkSettings,
    pub topics: Vec<(SourceTopic, TopicConfig)>,
    pub name_reuse: NameReuse,
    pub highest_term: u32,
    pub created_at_ms: i64,
}

#[wire_format]
#[derive(Clone, Debug)]
pub struct LinkedTopicUpdate {
    pub link_name: String,
    pub previous: LinkedTopic,
    pub current: SourceTopic,
    pub expected_config: TopicConfig,
    pub config: TopicConfig,
    pub time_ms: i64,
}

#[wire_format]
#[derive(Clone, Debug)]
pub enum LinkCommand {
    Create(Box<NewLink>) = 0,
    UpdateTopic(Box<LinkedTopicUpdate>) = 1,
    SetState { name: String, epoch: u64, state: LinkState } = 2,
}

impl ClusterMap {
    pub(super) fn remove_linked_topic(&mut self, name: &str) {
        let has_name = |topic: &LinkedTopic| topic.source.name == name;
        self.links.retain(|_, link| {
            if link.topics.iter().any(has_name) {
                Arc::make_mut(link).topics.retain(|topic| !has_name(topic));
            }
            !link.topics.is_empty()
        });
    }
}

impl Catalog {
    pub(super) fn apply_link_command(&mut self, command: LinkCommand) -> CatalogResult {
        let link = match command {
            LinkCommand::Create(new_link) => self.create_link(*new_link),
            LinkCommand::UpdateTopic(update) => self.update_linked_topic(*update),
            LinkCommand::SetState { name, epoch, state } => {
                self.set_link_state(&name, epoch, state)
            }
        }?;
        self.get_map_mut().links.insert(link.settings.name.clone(), Arc::new(link));
        Ok(0)
    }

    fn copy_link(&self, name: &str) -> Result<Link, CatalogError> {
        self.map.links.get(name).map(|link| Link::clone(link)).ok_or(CatalogError::Conflict)
    }

    fn set_read_only(&mut self, topic_id: TopicId, is_read_only: bool) {
        let topic = self.map.get_topic_by_id(topic_id).expect("a link has only live topics");
        let topic = Topic { is_read_only, last_skipped_id: 0, ..Topic::clone(topic) };
        self.get_map_mut().insert_topic(topic);
    }

    /// Creates all topics or none.
    fn create_link(&mut self, new_link: NewLink) -> Result<Link, CatalogError> {
        let NewLink { settings, topics, name_reuse: reuse, highest_term, created_at_ms } = new_link;
        let mut link = self.copy_link(&settings.name).unwrap_or_default();
        let has_other_source = !link.topics.is_empty()
            && link.settings.source_cluster_id != settings.source_cluster_id;
        if link.state != LinkState::Following || has_other_source {
            return Err(CatalogError::Conflict);
        }
        for (SourceTopic { name, .. }, _) in &topics {
            if link.topics.iter().any(|topic| topic.source.name == *name) {
                return Err(CatalogError::Conflict);
            }
            self.check_name_is_free(name)?;
            let request = NameRequest { name, branch_id: None, owner: None, reuse, is_topic: true };
            if self.check_name_history(request)?.first_offset > 0 {
                return Err(CatalogError::LimitExceeded(format!(
                    "a linked topic has the source's offsets, so it cannot continue those of the \
                     deleted topic {name}: use --reuse-name once no client of that topic runs"
                )));
            }
        }
        for (source, config) in topics {
            let (name, count) = (source.name.clone(), source.partition_count);
            let topic_id =
                self.create_topic(name, reuse, count, config, highest_term, created_at_ms)?;
            self.set_read_only(topic_id, true);
            link.topics.push(LinkedTopic { topic_id, initial_partition_count: count, source });
        }
        if link.topics.is_empty() {
            return Err(CatalogError::Conflict);
        }
        Ok(Link { settings, epoch: self.counters.index, ..link })
    }

    fn update_linked_topic(&mut self, update: LinkedTopicUpdate) -> Result<Link, CatalogError> {
        let LinkedTopicUpdate { link_name, previous, current, expected_config, config, time_ms } =
            update;
        let mut link = self.copy_link(&link_name)?;
        let index = link.topics.iter().position(|topic| *topic == previous);
        let index = index.filter(|_| link.state == LinkState::Following);
        let index = index.ok_or(CatalogError::Conflict)?;
        self.alter_topic(previous.topic_id, expected_config, config)?;
        if current.partition_count > previous.source.partition_count {
            // A linked topic has taken no keyed append, so no retry needs its earlier counts.
            self.add_partitions(previous.topic_id, current.partition_count, (time_ms, time_ms))?;
            link.epoch = self.counters.index;
        }
        link.topics[index].source = current;
        Ok(link)
    }

    fn set_link_state(
        &mut self,
        name: &str,
        epoch: u64,
        state: LinkState,
    ) -> Result<Link, CatalogError> {
        use LinkState::*;
        let link = self.copy_link(name)?;
        let is_transition =
            matches!((link.state, state), (Following, Closed) | (Closed, Following | CutOver));
        if link.epoch != epoch || !is_transition {
            return Err(CatalogError::Conflict);
        }
        if state == CutOver {
            link.topics.iter().for_each(|topic| self.set_read_only(topic.topic_id, false));
        }
        Ok(Link { state, epoch: self.counters.index, ..link })
    }
}
