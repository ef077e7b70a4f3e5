//! Tells the epoch of an earlier log of a name from that of another log, such as a fork's grandparent.
//! Names share epoch bases, so a log's own epoch cannot show that its name is new.

use forklog_access::LogAccess;
use forklog_cluster::Result;
use forklog_cluster::protocol::TopicKey;
use forklog_groups::LogEpoch;
use forklog_logs::Target;

/// Whether `epoch`, which the epoch of `target` supersedes, is that of a live log with another name.
pub(crate) async fn is_epoch_of_other_name(
    access: &LogAccess,
    target: &Target,
    epoch: i32,
) -> Result<bool> {
    let key = TopicKey::Id(LogEpoch::decode_log_id(epoch, target.get_id()));
    if !target.is_fork() {
        // A topic's readers must not need the controller.
        return Ok(access
            .directory
            .find_topic(&key)
            .is_some_and(|topic| topic.name != target.get_name()));
    }
    match access.directory.look_up(key, None).await {
        Ok(other) => Ok(other.get_name() != target.get_name()),
        Err(error) if error.is_not_found() => Ok(false),
        Err(error) => Err(error),
    }
}
