//! Wakes a librdkafka producer that waits for a group coordinator which it has discarded.
//!
//! Since 2.10, it discards a broker that one Metadata response lacks, but keeps it in its cache of
//! coordinators. After AddOffsetsToTxn it then waits until any of its connections opens or closes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_access::LogAccess;
use forklog_cluster::protocol::HasStagedOffsets;
use forklog_cluster::{TrafficClass, find_group_shard};
use forklog_groups::GroupKey;
use tokio::time::sleep;

/// TxnOffsetCommit usually follows within milliseconds. The client ignores a wake-up within 1 s of its
/// last lookup, and that often follows AddOffsetsToTxn.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The TxnOffsetCommit that follows a connection's last AddOffsetsToTxn, on another connection.
pub(crate) struct ExpectedOffsets {
    pub access: Arc<LogAccess>,
    pub class: TrafficClass,
    pub key: GroupKey,
    pub producer_id: i64,
}

impl ExpectedOffsets {
    /// Fails if the offsets do not arrive, which ends the connection. That wakes the client only once,
    /// so it waits until the group has a coordinator to find. Cancel-safe.
    pub async fn check_arrival(&self) -> io::Result<()> {
        let (cluster, class, producer_id) = (&self.access.cluster, self.class, self.producer_id);
        loop {
            sleep(COMMIT_TIMEOUT).await;
            let shard_id = find_group_shard(&cluster.map.load(), &self.key).unwrap_or_default();
            let request = HasStagedOffsets { shard_id, class, key: self.key.clone(), producer_id };
            match cluster.call_shard_leader(class, shard_id, request).await {
                Ok(true) => return Ok(()),
                Ok(false) => {
                    return Err(io::Error::other(
                        "no TxnOffsetCommit has followed AddOffsetsToTxn",
                    ));
                }
                Err(_) => {}
            }
        }
    }
}
