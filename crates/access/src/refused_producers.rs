//! The latest producers that were refused for lack of idempotence. Some of them report success to
//! their users, so the cluster's status lists them.

use std::collections::VecDeque;
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_cluster::protocol::{RefusalSource, RefusedProducer};
use forklog_logs::Target;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::principal::Principal;

const MAX_ENTRIES_PER_TABLE: usize = 32;
const MAX_NAME_LENGTH: usize = 249;
const MAX_AGE: Duration = Duration::from_secs(600);

struct Entry {
    source: RefusalSource,
    batch_count: u64,
    last_time: Instant,
}

/// One table for topics and one for forks, so that agents neither displace nor delay production's
/// entries. The newest entry is last.
#[derive(Default)]
pub struct RefusedProducers([Mutex<VecDeque<Entry>>; 2]);

impl RefusedProducers {
    pub fn record_refusal(
        &self,
        principal: &Principal,
        client_id: &str,
        remote_address: &str,
        target: &Target,
    ) {
        let truncate_name = |name: &str| format!("{name:.MAX_NAME_LENGTH$}");
        let source = RefusalSource {
            is_fork: target.is_fork(),
            topic_id: target.get_id(),
            topic_name: target.get_name().into(),
            client_id: truncate_name(client_id),
            host: remote_address.rsplit_once(':').map_or(remote_address, |(host, _)| host).into(),
            principal_name: truncate_name(&principal.name),
            owner_name: truncate_name(principal.get_owner_name()),
        };
        let mut table = self.0[usize::from(source.is_fork)].lock();
        let index = table.iter().position(|entry| entry.source == source);
        let earlier_count =
            index.and_then(|index| table.remove(index)).map_or(0, |e| e.batch_count);
        if table.len() == MAX_ENTRIES_PER_TABLE {
            table.pop_front();
        }
        table.push_back(Entry {
            source,
            batch_count: earlier_count + 1,
            last_time: Instant::now(),
        });
    }

    /// Omits the topics that were deleted since, or that now accept such producers.
    pub(crate) fn list_producers(&self, cluster: &Cluster) -> Vec<RefusedProducer> {
        let map = cluster.map.load();
        let is_current = |Entry { source, last_time, .. }: &&Entry| {
            let is_required = cluster.config.producer_idempotence_required;
            let topic = map.get_topic_by_id(source.topic_id);
            last_time.elapsed() < MAX_AGE
                && topic.map_or(source.is_fork, |topic| {
                    topic.config.requires_idempotence.unwrap_or(is_required)
                })
        };
        let describe_entry = |entry: &Entry| RefusedProducer {
            source: entry.source.clone(),
            batch_count: entry.batch_count,
            age: entry.last_time.elapsed(),
        };
        let mut producers = Vec::new();
        for table in &self.0 {
            producers.extend(table.lock().iter().filter(is_current).map(describe_entry));
        }
        producers
    }
}
