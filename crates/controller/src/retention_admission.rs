//! Refuses a topic or a higher retention that would fit on the disks only without what forks pin.
//! No fork is dropped to make room, so production would be refused once it had filled the rest.

use forklog_admission::FORK_USAGE_HINT;
use forklog_cluster::protocol::DiskForecast;
use forklog_cluster::{DiskReport, RequestError, Result};
use forklog_core::catalog::{CatalogCommand, ClusterMap, TopicConfig};
use forklog_core::{NodeId, TopicId};
use forklog_kafka::protocol::ResponseError;

use crate::controller::Controller;

/// A topic as a command leaves it.
struct ChangedTopic<'a> {
    /// `None` for a new topic.
    id: Option<TopicId>,
    partition_count: u32,
    config: &'a TopicConfig,
}

fn find_changed_topic<'a>(
    command: &'a CatalogCommand,
    map: &'a ClusterMap,
) -> Option<ChangedTopic<'a>> {
    let (id, partition_count, config) = match command {
        CatalogCommand::Audited { command, .. } | CatalogCommand::Guarded { command, .. } => {
            return find_changed_topic(command, map);
        }
        CatalogCommand::CreateTopic { name, partition_count, config, .. }
            if map.get_topic(name).is_none() =>
        {
            (None, *partition_count, config)
        }
        CatalogCommand::AlterTopic { topic_id, config, .. } => {
            let topic = map.get_topic_by_id(*topic_id)?;
            if !config.is_retention_raised(&topic.config) {
                return None;
            }
            (Some(*topic_id), topic.placement.partition_count, config)
        }
        CatalogCommand::AddPartitions { topic_id, partition_count, .. } => {
            (Some(*topic_id), *partition_count, &map.get_topic_by_id(*topic_id)?.config)
        }
        _ => return None,
    };
    Some(ChangedTopic { id, partition_count, config })
}

/// One node's disk.
struct NodeSpace<'a> {
    map: &'a ClusterMap,
    forecast: &'a DiskForecast,
    /// The part of all shards of which the node has a replica.
    shard_share: f64,
}

impl<'a> NodeSpace<'a> {
    fn new(map: &'a ClusterMap, node_id: NodeId, forecast: &'a DiskForecast) -> Self {
        let has_replica = |id: &_| map.topology.get_replicas(*id).contains(&node_id);
        let replica_count = map.iter_shards_in_use().filter(has_replica).count();
        let shard_share = replica_count as f64 / map.iter_shards_in_use().count().max(1) as f64;
        Self { map, forecast, shard_share }
    }

    /// The size of `topic` at its full retention, or `None` if nothing shows it. Its present records
    /// have arrived within its present `retention.ms`, which gives its lowest rate.
    fn estimate_full_bytes(&self, topic: &ChangedTopic) -> Option<u64> {
        let extrapolate_bytes = || {
            let retained_bytes = self.forecast.retained_bytes.get(&topic.id?)?;
            let present_ms = self.map.get_topic_by_id(topic.id?)?.config.get_retention_ms()?;
            let factor = topic.config.get_retention_ms()? as f64 / present_ms.max(1) as f64;
            (factor > 1.0).then_some((*retained_bytes as f64 * factor) as u64)
        };
        let log_count = f64::from(topic.partition_count) * self.shard_share;
        let size_limit = topic.config.get_retention_bytes();
        let size_limit = size_limit.map(|byte_count| (byte_count as f64 * log_count) as u64);
        let size_limit = size_limit.filter(|&byte_count| byte_count <= self.forecast.limit_bytes);
        size_limit.into_iter().chain(extrapolate_bytes()).min()
    }

    fn estimate_present_limit(&self, topic_id: TopicId) -> Option<u64> {
        let topic = self.map.get_topic_by_id(topic_id)?;
        let (partition_count, config) = (topic.placement.partition_count, &topic.config);
        self.estimate_full_bytes(&ChangedTopic { id: Some(topic_id), partition_count, config })
    }

    /// What all topics lack of their full retention after `change`, unless that adds nothing: by
    /// their `retention.bytes` alone, and by the node's forecast, which also has their recent rates.
    fn estimate_growth(&self, change: &ChangedTopic) -> Option<[u64; 2]> {
        let get_retained_bytes = |id| self.forecast.retained_bytes.get(&id).copied();
        let present_bytes =
            change.id.and_then(|id| self.estimate_present_limit(id).max(get_retained_bytes(id)));
        let added_bytes =
            self.estimate_full_bytes(change)?.checked_sub(present_bytes.unwrap_or(0))?;
        let (mut configured_bytes, mut forecast_bytes) = (0, self.forecast.growth_bytes);
        for topic_id in self.map.iter_topics().map(|topic| topic.placement.root_id) {
            let limit_bytes = self.estimate_present_limit(topic_id).unwrap_or(0);
            let retained_bytes = get_retained_bytes(topic_id);
            configured_bytes += limit_bytes.saturating_sub(retained_bytes.unwrap_or(0));
            // The forecast can be older than the topic.
            forecast_bytes += if retained_bytes.is_none() { limit_bytes } else { 0 };
        }
        let estimates = [configured_bytes, forecast_bytes];
        (added_bytes > 0).then(|| estimates.map(|bytes| bytes.saturating_add(added_bytes)))
    }
}

impl Controller {
    /// Returns a node on which `command` fits only without forks, and the bytes that those can pin.
    fn find_pinned_node(&self, command: &CatalogCommand) -> Option<(NodeId, u64)> {
        let (map, view) = (self.replica.cluster.map.load(), self.replica.cluster.gossip.get_view());
        // With an object store, retention needs no space on the disks.
        let change = find_changed_topic(command, &map).filter(|_| map.object_store.is_none())?;
        self.pin_budget.list_possible_pins().into_iter().find_map(
            |(node_id, forecast, pin_bytes)| {
                // A forecast can overstate the free space, to delay a stop of the continuous forks.
                let DiskReport { limit_bytes, used_bytes, .. } =
                    view.live_nodes.get(&node_id)?.disk;
                let unpinned_bytes = limit_bytes.saturating_sub(used_bytes) + forecast.held_bytes;
                let estimates =
                    NodeSpace::new(&map, node_id, &forecast).estimate_growth(&change)?;
                let mut spare_bytes =
                    estimates.into_iter().filter_map(|b| unpinned_bytes.checked_sub(b));
                spare_bytes.any(|bytes| bytes < pin_bytes).then_some((node_id, pin_bytes))
            },
        )
    }

    pub(crate) fn admit_retention(&self, command: &CatalogCommand) -> Result<()> {
        let Some((node_id, pin_bytes)) = self.find_pinned_node(command) else { return Ok(()) };
        let message = format!(
            "this retention fits on the disk of node {node_id} only without the {} MiB that forks \
             pin or can pin. Drop forks{FORK_USAGE_HINT}, choose a lower retention, or \
             add disk space",
            pin_bytes.div_ceil(1 << 20),
        );
        Err(RequestError::new(ResponseError::PolicyViolation, message))
    }
}
