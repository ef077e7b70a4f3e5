//! Only a leader plans uploads, sweeps and deletes. So a node that cannot use the store hands its
//! leaderships over, if another node can.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::shard::ObjectId;
use forklog_replication::Impairment;
use tokio::time::{Instant, sleep, timeout};

use super::state::Tiering;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Nodes find the end of a common outage at different times.
const HANDOVER_DELAY: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn report_store_failures(tiering: Arc<Tiering>) {
    // Since when another node has reached the store while this one has not.
    let (mut failure_time, mut is_impaired) = (None, false);
    loop {
        sleep(PASS_INTERVAL).await;
        let was_impaired = is_impaired;
        if tiering.check_ownership().is_ok() {
            (failure_time, is_impaired) = (None, false);
        } else if !is_impaired && tiering.objects.ownership.can_query_peers() {
            // The peer sends a request to the store, since its status can be 15 s old.
            let object_ids = [ObjectId::new(0, 0)];
            let probe = timeout(PROBE_TIMEOUT, tiering.read_peer_lengths(0, &object_ids, |_| true));
            let has_answered = matches!(probe.await, Ok(Ok(_)));
            failure_time = has_answered.then(|| failure_time.unwrap_or_else(Instant::now));
            is_impaired = failure_time.is_some_and(|time| time.elapsed() >= HANDOVER_DELAY);
        }
        if is_impaired != was_impaired {
            tiering.host.set_impairment(Impairment::ObjectStore, is_impaired);
        }
    }
}
