//! The lag of the linked partitions that this node leads.

use std::sync::Arc;

use arc_swap::ArcSwap;
use forklog_access::{Permission, Principal};
use forklog_api::{LinkState, LinkStatus, LinkedTopicStatus};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::copies::{READ_TIMEOUT, find_shard};
use super::status::describe_link;
use crate::operations::Operations;

type Measurement = fn(&LinkedTopicStatus) -> Option<i64>;

const GAUGES: [(&str, &str, Measurement); 4] = [
    ("link_lag_records", "Offsets that the copy lacked when its source was last read", |topic| {
        Some(topic.lag)
    }),
    (
        "link_lag_seconds",
        "After its first copy, a linked topic has all that its source had this long ago",
        |topic| Some(topic.lag_ms? / 1000),
    ),
    ("link_copied_records", "Offsets that the link has copied", |topic| Some(topic.copied_count)),
    ("link_stopped_partitions", "Linked partitions that wait for the operator", |topic| {
        Some(topic.partitions.iter().filter(|p| p.stop_reason.is_some()).count() as i64)
    }),
];

#[derive(Default)]
pub(crate) struct LinkMetrics(ArcSwap<Vec<LinkStatus>>);

impl LinkMetrics {
    /// The series name only the topics that `principal` may see.
    pub fn register_metrics(&self, registry: &mut Registry, principal: &Principal) {
        let links = self.0.load();
        let topics = links.iter().flat_map(|link| link.topics.iter().map(move |t| (link, t)));
        let topics = topics.filter(|(_, topic)| {
            !topic.partitions.is_empty()
                && principal.authorize_topic(Permission::Inspect, &topic.name).is_ok()
        });
        for (name, help, measure) in GAUGES {
            let family = Family::<[(&str, String); 2], Gauge>::default();
            for (link, topic) in topics.clone() {
                if let Some(value) = measure(topic) {
                    let labels = [("link", link.name.clone()), ("topic", topic.name.clone())];
                    family.get_or_create(&labels).set(value);
                }
            }
            registry.register(name, help, family);
        }
    }
}

impl Operations {
    pub async fn update_link_metrics(&self) {
        let (cluster, mut statuses) = (&*self.access.cluster, Vec::new());
        let is_local = |id| {
            let leader =
                find_shard(cluster, id).map(|id| cluster.gossip.get_view().get_shard(id).leader);
            leader == Ok(Some(cluster.config.node_id))
        };
        for link in cluster.map.load_full().links.values() {
            if link.state != LinkState::CutOver {
                statuses.push(describe_link(cluster, link, is_local, READ_TIMEOUT).await);
            }
        }
        self.link_metrics.0.store(Arc::new(statuses));
    }
}
