//! What a fetch does only for forks: it keeps their leases alive, and reports that they are stopped.

use forklog_cluster::create_stopped_error;
use forklog_cluster::protocol::ForkUse;
use forklog_logs::UseGuard;

use super::pass::Pass;
use crate::connection::Connection;

impl Connection {
    /// A fetch can wait for longer than a lease.
    pub(crate) fn track_fetched_forks(&self) -> Vec<UseGuard> {
        let topics = self.fetch_session.topics.iter().filter(|topic| topic.member_count > 0);
        let forks = topics.flat_map(|topic| &topic.target).filter(|target| target.is_fork());
        let uses = &self.client.access.directory.uses;
        forks.map(|fork| uses.track_request(ForkUse::from_id(fork.get_id()))).collect()
    }

    /// The first fetch at the end of a stopped fork is empty, because librdkafka needs that to report
    /// the end of a partition. Each later one fails after its wait, which paces the client's retries.
    pub(crate) fn report_stopped_forks(&mut self, pass: &mut Pass) {
        let (session, mut failed_indexes) = (&mut self.fetch_session, Vec::new());
        for (&slot_index, was_end_reported) in &mut session.stopped_slots {
            let slot = &session.slots[slot_index as usize];
            if slot.is_member && !slot.is_dirty && std::mem::replace(was_end_reported, true) {
                failed_indexes.push(slot_index);
            }
        }
        if !failed_indexes.is_empty() {
            pass.contents.retain(|(index, _)| failed_indexes.binary_search(index).is_err());
            failed_indexes
                .into_iter()
                .for_each(|index| pass.add_failure(index, create_stopped_error()));
        }
    }
}
