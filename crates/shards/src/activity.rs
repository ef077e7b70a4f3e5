//! Tells a node that only follows whether production is appending, and its memory account how many
//! idempotency keys its replicas hold.

use std::sync::Arc;
use std::time::Duration;

use forklog_replication::{Priority, Replicas};

use crate::machine::ShardMachine;
use crate::service::ShardService;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn watch_production_activity(service: Arc<ShardService>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let mut key_counts = [0; 2];
        for host in service.router.iter_hosts() {
            let status = host.get_status();
            let take_activity = move |replicas: &mut Replicas<ShardMachine>| {
                let mut has_appended = false;
                for &shard_id in status.keys() {
                    let Ok(replica) = replicas.get_mut(shard_id) else { continue };
                    let shard = &mut replica.get_machine_mut().shard;
                    has_appended |= shard.take_topic_activity();
                    for (total, count) in key_counts.iter_mut().zip(shard.count_overflow_keys()) {
                        *total += count;
                    }
                }
                (has_appended, key_counts)
            };
            let has_appended;
            (has_appended, key_counts) = host.call(Priority::Low, take_activity).await;
            if has_appended {
                service.admission.pacer.record_production_activity();
            }
        }
        service.admission.memory.key_overflow.record_key_counts(key_counts);
    }
}
