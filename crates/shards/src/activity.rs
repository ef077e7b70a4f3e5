//! Tells a node that only follows whether production is appending.

use std::sync::Arc;
use std::time::Duration;

use forklog_replication::{Priority, Replicas};

use crate::machine::ShardMachine;
use crate::service::ShardService;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn watch_production_activity(service: Arc<ShardService>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        for host in service.router.iter_hosts() {
            let status = host.get_status();
            let take_activity = move |replicas: &mut Replicas<ShardMachine>| {
                status.keys().fold(false, |has_appended, &shard_id| {
                    let replica = replicas.get_mut(shard_id);
                    has_appended
                        | replica.is_ok_and(|r| r.get_machine_mut().shard.take_topic_activity())
                })
            };
            if host.call(Priority::Low, take_activity).await {
                service.admission.pacer.record_production_activity();
            }
        }
    }
}
