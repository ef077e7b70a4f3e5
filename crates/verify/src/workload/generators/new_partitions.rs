//! Changes the cluster map all the time, and asks each node for the records behind the latest change.
//! A node that was cut off or paused then has an old map.

use rand::Rng;

use super::episode::{Episode, LogKind, MAXIMUM_PARTITION_COUNT};
use crate::history::{Request, RequestContext, Setting};
use crate::workload::client::Client;
use crate::workload::shared::Acknowledgement;

/// The topics that have one name in turn.
const TOPIC_COUNT: usize = 4;

pub async fn run_episodes(mut client: Client) {
    while client.wait_for_next_step().await {
        let mut episode = Episode::start(&mut client, "growing", &[LogKind::Topic]).await;
        for _ in 0..TOPIC_COUNT {
            if episode.grow_topic().await.is_none() {
                break;
            }
            episode.complete_request(&Request::Drop).await;
        }
        episode.finish().await;
    }
}

impl Episode<'_> {
    async fn grow_topic(&mut self) -> Option<()> {
        self.create_log().await?;
        for partition in 0..MAXIMUM_PARTITION_COUNT {
            if partition > 0 {
                let (setting, value) = (Setting::PartitionCount, (partition + 1).into());
                self.require_success(&Request::AlterSetting { setting, value }).await?;
            }
            let (offset, record_id) = self.append_records(partition).await?;
            let acknowledgement =
                Acknowledgement { topic: self.log.clone(), partition, end_offset: offset + 1 };
            self.client.shared.registry.lock().newest_partition =
                Some((acknowledgement, record_id));
            self.client.wait_for_next_episode().await.then_some(())?;
        }
        Some(())
    }
}

pub async fn run_prober(mut client: Client, node_index: usize) {
    while client.wait_for_next_step().await {
        let node = client.connect_to_node_at(node_index).await;
        let newest = client.shared.registry.lock().newest_partition.clone();
        let Some((node, (acknowledgement, record_id))) = node.zip(newest) else { continue };
        let Acknowledgement { topic, partition, end_offset } = acknowledgement;
        let request = match client.random.random_range(0..5) {
            0 => Request::DescribeSetting { setting: Setting::PartitionCount },
            1 | 2 => Request::Search { record_id },
            _ => Request::Read { partition, offset: end_offset - 1 },
        };
        let context = RequestContext { is_admin: true, ..RequestContext::default() };
        node.with_context(context).execute(&topic, &request).await;
    }
}
