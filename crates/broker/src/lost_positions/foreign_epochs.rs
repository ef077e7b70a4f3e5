//! Tells the epoch of an earlier log of a name from that of another log, such as a fork's grandparent.
//! Names share epoch bases, so a log's own epoch cannot show that its name is new.

use std::time::Duration;

use forklog_access::LogAccess;
use forklog_cluster::protocol::{HasOtherName, RELEASE_0_3_VERSION, TopicKey};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_groups::LogEpoch;
use forklog_logs::Target;
use tokio::time::{Instant, timeout};

use crate::deadlines::{SHARED_METADATA_TIMEOUT, finish_fork_work};

/// A topic's reader waits this long for a controller that has a leader, and must then retry.
const LIVE_CONTROLLER_TIMEOUT: Duration = Duration::from_secs(2);

/// A topic's readers must not need the controller, so the result is false while that has no leader.
async fn query_for_topic(cluster: &Cluster, query: HasOtherName) -> Result<bool> {
    let has_leader = || cluster.gossip.get_view().controller_leader.is_some();
    let duration = if has_leader() { LIVE_CONTROLLER_TIMEOUT } else { SHARED_METADATA_TIMEOUT };
    match timeout(duration, cluster.call_controller(TrafficClass::Production, query)).await {
        Ok(Ok(has_other_name)) => Ok(has_other_name),
        _ if has_leader() => Err(RequestError::not_leader(
            "the controller has not identified the log of the position's epoch; retry",
        )),
        _ => Ok(false),
    }
}

/// Whether `epoch`, which the epoch of `target` supersedes, is known to be that of a log with another name.
pub(crate) async fn is_epoch_of_other_name(
    access: &LogAccess,
    target: &Target,
    epoch: i32,
    fork_deadline: Instant,
) -> Result<bool> {
    let log_id = LogEpoch::decode_superseded_id(epoch, target.get_id());
    let key = TopicKey::Id(log_id);
    if let Some(topic) = access.directory.find_topic(&key) {
        return Ok(topic.name != target.get_name());
    }
    let has_tombstones = access.cluster.map.load().protocol_version >= RELEASE_0_3_VERSION;
    let query = HasOtherName { log_id, name: target.get_name().into() };
    match (target.is_fork(), has_tombstones) {
        (true, true) => finish_fork_work(fork_deadline, access.cluster.query_catalog(query)).await,
        (true, false) => {
            match finish_fork_work(fork_deadline, access.directory.look_up(key, None)).await {
                Ok(other) => Ok(other.get_name() != target.get_name()),
                Err(error) if error.is_not_found() => Ok(false),
                Err(error) => Err(error),
            }
        }
        (false, true) => query_for_topic(&access.cluster, query).await,
        (false, false) => Ok(false),
    }
}
