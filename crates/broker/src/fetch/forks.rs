//! What a fetch does only for forks: it keeps their leases alive, authorizes them again after its
//! wait, and reports that they are stopped.

use forklog_cluster::protocol::ForkUse;
use forklog_cluster::{RequestError, create_stopped_error};
use forklog_env::HashSet;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{Target, UseGuard};

use super::pass::{Content, Pass};
use super::session::{FetchSession, SessionTopic};
use super::sources::resolve_session_topics;
use crate::client::Client;
use crate::client_profile::ClientLibrary;

/// A fetch can wait for longer than a lease.
pub(super) fn track_fetched_forks(client: &Client, session: &FetchSession) -> Vec<UseGuard> {
    let topics = session.topics.iter().filter(|topic| topic.member_count > 0);
    let forks = topics.flat_map(|topic| &topic.target).filter(|target| target.is_fork());
    let uses = &client.access.directory.uses;
    forks.map(|fork| uses.track_request(ForkUse::from_id(fork.get_id()))).collect()
}

pub(super) fn has_fork_records(client: &Client, session: &FetchSession, pass: &Pass) -> bool {
    client.has_fork_traffic
        && pass.contents.iter().any(|(slot_index, content)| {
            let topic = &session.topics[session.slots[*slot_index as usize].topic_index];
            content.count_bytes() > 0 && topic.target.as_ref().is_ok_and(Target::is_fork)
        })
}

/// Fails the slots whose fork was dropped or became unreadable since the request arrived, because
/// their records can have been appended after that.
pub(super) async fn reauthorize_contents(
    client: &mut Client,
    session: &mut FetchSession,
    pass: &mut Pass,
) {
    let get_id = |topic: &SessionTopic| topic.target.as_ref().ok().map(Target::get_id);
    let read_ids = Vec::from_iter(session.topics.iter().map(get_id));
    resolve_session_topics(client, session).await;
    let mut failed_indexes = HashSet::default();
    for (slot_index, content) in &mut pass.contents {
        let topic_index = session.slots[*slot_index as usize].topic_index;
        let topic = &session.topics[topic_index];
        if get_id(topic) != read_ids[topic_index] && !matches!(content, Content::Failed(_)) {
            let error = topic.target.as_ref().err().cloned();
            *content = Content::Failed(error.unwrap_or_else(|| {
                RequestError::not_leader("the name now denotes another topic or fork")
            }));
            pass.has_failure_or_surplus = true;
            failed_indexes.insert(*slot_index);
        }
    }
    // A failed slot is queued again with the response.
    session.dirty_slots.retain(|slot_index| !failed_indexes.contains(slot_index));
}

/// The first fetch at the end of a stopped fork is empty, because librdkafka needs that to report
/// the end of a partition. Each later one fails after its wait, which paces the client's retries.
pub(super) fn report_stopped_forks(client: &Client, session: &mut FetchSession, pass: &mut Pass) {
    let mut failed_indexes = Vec::new();
    for (&slot_index, was_end_reported) in &mut session.stopped_slots {
        let slot = &session.slots[slot_index as usize];
        if slot.is_member && !slot.is_dirty && std::mem::replace(was_end_reported, true) {
            failed_indexes.push(slot_index);
        }
    }
    if !failed_indexes.is_empty() {
        pass.contents.retain(|(index, _)| failed_indexes.binary_search(index).is_err());
        let mut error = create_stopped_error();
        // Java's client logs this code, and goes on with the partitions that have records.
        if client.profile.get_library() == ClientLibrary::Java {
            error = RequestError::new(ResponseError::UnknownServerError, error.message);
        }
        failed_indexes.into_iter().for_each(|index| pass.add_failure(index, error.clone()));
    }
}
