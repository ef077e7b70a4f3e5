//! Fetch: long polling over a connection's session.

use std::io;
use std::time::Duration;

use forklog_access::Permission;
use forklog_cluster::TrafficClass;
use forklog_kafka::protocol::messages::FetchRequest;
use forklog_kafka::wire::encode_fetch_response;
use forklog_logs::{FetchContext, LogChange, SlotResult, SlotState, Target};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::pass::{Content, Pass, count_bytes};
use crate::connection::{Connection, create_protocol_error};

const MAX_PRODUCTION_RESPONSE_BYTES: usize = 16 << 20;
const MAX_WAIT: Duration = Duration::from_secs(30);
/// Bounds the time that one read of slots takes on the replication thread.
const MAX_SLOTS_PER_READ: usize = 256;
/// Slots that have records are not watched, so a wait for `min_bytes` polls.
const MIN_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Connection {
    pub(crate) async fn handle_fetch(
        &mut self,
        correlation_id: i32,
        version: i16,
        request: FetchRequest,
    ) -> io::Result<()> {
        let environment = &self.client.access.cluster.environment;
        let is_full = match self
            .fetch_session
            .update(&request, || (environment.generate_random_u64() >> 33) as i32 | 1)
        {
            Ok(is_full) => is_full,
            Err(error) => {
                encode_fetch_response(
                    &mut self.output,
                    correlation_id,
                    version,
                    error.code(),
                    0,
                    &[],
                    &[],
                );
                return Ok(());
            }
        };
        self.fetch_session.check_name_bytes().map_err(create_protocol_error)?;
        let deadline =
            Instant::now() + Duration::from_millis(request.max_wait_ms.max(0) as u64).min(MAX_WAIT);
        let (requested_bytes, mut min_bytes) =
            (request.max_bytes.max(0) as usize, request.min_bytes.max(0) as usize);
        drop(request);
        let pool_class = self.client.get_class();
        let ticket = self.client.access.reader.create_ticket();
        self.resolve_session_topics().await;
        let _uses = self.track_fetched_forks();
        if self.client.get_class() == TrafficClass::Fork {
            self.reserve_memory(self.fetch_session.count_partitions())?;
        }
        let mut max_bytes = requested_bytes.min(match self.client.get_class() {
            TrafficClass::Production => MAX_PRODUCTION_RESPONSE_BYTES,
            TrafficClass::Fork => self.choose_fork_response_bytes(),
        });

        self.fetch_session.check_leases(&self.client.access.cluster.environment);
        self.fetch_session.check_change_flags();
        self.fetch_session.order_dirty_slots(is_full, max_bytes < requested_bytes);
        let mut context = FetchContext {
            subscriber: self.fetch_session.subscriber.clone(),
            remaining_bytes: max_bytes,
            is_response_empty: true,
            ticket,
            is_final: false,
        };
        let mut pass = self.read_dirty_slots(context.clone()).await;
        loop {
            let mut has_waited = false;
            while pass.byte_count < min_bytes.min(max_bytes.max(1)) && !pass.has_failure_or_surplus
            {
                if pass.byte_count > 0 {
                    if Instant::now() >= deadline {
                        break;
                    }
                    sleep_until(deadline.min(Instant::now() + MIN_BYTES_POLL_INTERVAL)).await;
                } else if self.fetch_session.has_only_delayed_slots() {
                    Box::pin(self.wait_for_delayed_reads(deadline, &mut pass)).await;
                } else if self.fetch_session.dirty_slots.is_empty() {
                    has_waited |= Instant::now() < deadline;
                    match self.wait_for_change(deadline).await {
                        Some(change) => self.fetch_session.accept_change(change),
                        _ if std::mem::take(&mut has_waited) => {
                            // After a wait that is longer than a lease, a valid lease shows a quorum
                            // round since the request, even if this machine's clocks were frozen before.
                            self.fetch_session
                                .check_leases(&self.client.access.cluster.environment);
                        }
                        _ => break,
                    }
                }
                pass = self.repeat_pass(pass, context.clone()).await;
            }
            if let Some(ticket) = ticket
                && Box::pin(self.confirm_watched_slots(ticket)).await
            {
                context.is_final = true;
                pass = self.repeat_pass(pass, context.clone()).await;
            }
            if [pool_class, self.client.get_class()] == [TrafficClass::Fork; 2]
                && !Box::pin(self.wait_for_replay_turn(&pass)).await
            {
                // After an error a client asks for metadata, and it can take an empty response for the
                // end of the log. So a replay that still waits gets one batch.
                (max_bytes, context.remaining_bytes, context.is_final) = (1, 1, true);
                pass = Box::pin(self.repeat_pass(pass, context.clone())).await;
            }
            self.read_planned_batches(&mut pass, max_bytes).await;
            if !self.release_if_delayed(&pass) {
                break;
            }
            // With `min_bytes` of 0, the next pass would not wait for the delayed reads.
            (min_bytes, context.is_final) = (min_bytes.max(1), false);
            pass = Box::pin(self.repeat_pass(pass, context.clone())).await;
        }
        if ticket.is_some() {
            Box::pin(self.confirm_reached_ends(&mut pass)).await;
        }
        if self.has_fork_records(&pass) {
            Box::pin(self.reauthorize_contents(&mut pass)).await;
        }
        self.client.check_principal().await?;
        self.fetch_session.sent_bytes += pass.byte_count;
        self.requeue_slots(&pass.contents);
        self.report_stopped_forks(&mut pass);
        self.encode_fetch(correlation_id, version, is_full, pass.contents);
        self.read_ahead = None;
        if pass.has_failure_or_surplus && pool_class == TrafficClass::Fork {
            self.start_read_ahead(max_bytes);
        }
        Ok(())
    }

    /// Returns the next change of a watched log, or `None` at `deadline`.
    pub(super) async fn wait_for_change(&mut self, deadline: Instant) -> Option<LogChange> {
        timeout_at(deadline, self.fetch_session.changes.recv()).await.ok()?
    }

    /// Failed slots keep their errors.
    async fn repeat_pass(&mut self, mut pass: Pass, context: FetchContext) -> Pass {
        let mut unchanged = std::mem::take(&mut pass.contents);
        let failed = Vec::from_iter(
            unchanged.extract_if(.., |(_, content)| matches!(content, Content::Failed(_))),
        );
        // Their records were not sent, so they stay ahead of the deferred slots.
        for (slot_index, content) in unchanged.iter().rev() {
            if !matches!(content, Content::Empty) {
                self.fetch_session.dirty_slots.push_front(*slot_index);
            }
        }
        pass = self.read_dirty_slots(context).await;
        // Offsets that an earlier pass learned are still news to the client.
        unchanged.retain(|(_, content)| matches!(content, Content::Empty));
        if !unchanged.is_empty() {
            let read_again: forklog_env::HashSet<_> =
                pass.contents.iter().map(|(index, _)| *index).collect();
            unchanged.retain(|(index, _)| !read_again.contains(index));
        }
        pass.has_failure_or_surplus |= !failed.is_empty();
        pass.contents.extend(unchanged.into_iter().chain(failed));
        pass
    }

    pub(super) async fn resolve_session_topics(&mut self) {
        let map = self.client.access.cluster.map.load_full();
        let (mut topic_indexes, mut keys) = (SmallVec::<[usize; 4]>::new(), Vec::new());
        for (index, topic) in
            self.fetch_session.topics.iter().enumerate().filter(|(_, topic)| topic.member_count > 0)
        {
            // A topic that is still in the map still has its name, but can have more partitions.
            if !matches!(&topic.target, Ok(Target::Topic(known)) if map.get_topic_by_id(known.placement.root_id).is_some_and(|current| current.placement == known.placement))
            {
                topic_indexes.push(index);
                keys.push(self.client.create_key(&topic.name, topic.uuid));
            }
        }
        if !keys.is_empty() {
            for (index, target) in topic_indexes
                .into_iter()
                .zip(Box::pin(self.client.resolve_all(keys, Permission::Use)).await)
            {
                let authorize =
                    |target| self.client.principal.authorize_consumer(&target).map(|()| target);
                let target = target.and_then(authorize);
                self.fetch_session.set_target(index, target);
            }
        }
    }

    /// Slots that are still dirty go behind those that were not served, which is fair to all.
    fn requeue_slots(&mut self, contents: &[(u32, Content)]) {
        let session = &mut self.fetch_session;
        session.response_count += 1;
        for (slot_index, content) in contents {
            match content {
                Content::Empty => {}
                Content::Batches(batches) if batches.is_empty() => {
                    session.dirty_slots.push_front(*slot_index)
                }
                _ => {
                    session.slots[*slot_index as usize].last_response_number =
                        session.response_count;
                    session.dirty_slots.push_back(*slot_index)
                }
            }
        }
    }

    /// Serves each dirty slot from the batches that its shard has sent, or else asks the shard. The
    /// first slot of the queue that has records gets a batch, and deferred slots keep their order.
    async fn read_dirty_slots(&mut self, mut context: FetchContext) -> Pass {
        self.fetch_session.accept_changes();
        let (mut pass, mut deferred, mut unknown) = (Pass::default(), Vec::new(), Vec::new());
        let (mut postponed, mut delayed) = (Vec::new(), Vec::new());
        while let Some(slot_index) = self.fetch_session.dirty_slots.pop_front() {
            if self.fetch_session.is_slot_delayed(slot_index) {
                delayed.push(slot_index);
                continue;
            }
            if context.is_response_empty
                && self.fetch_session.slots[slot_index as usize].has_pushed_batches()
            {
                self.read_from_shards(&unknown, &mut context, &mut pass, &mut deferred).await;
                unknown.clear();
            }
            let slot = &mut self.fetch_session.slots[slot_index as usize];
            match slot.read_tail(slot.max_bytes.min(context.remaining_bytes)) {
                None => {
                    unknown.push(slot_index);
                    postponed.push(slot_index);
                }
                Some(batches) if batches.is_empty() => pass.add_clean_slot(slot_index, slot),
                Some(batches) if context.reserve_bytes(count_bytes(&batches)) => {
                    pass.byte_count += count_bytes(&batches);
                    // A tail that does not fit is dropped.
                    pass.has_failure_or_surplus |= slot.tail.is_none();
                    pass.contents.push((slot_index, Content::Batches(batches)));
                }
                Some(_) => {
                    deferred.push(slot_index);
                    postponed.push(slot_index);
                }
            }
        }
        self.read_from_shards(&unknown, &mut context, &mut pass, &mut deferred).await;
        pass.has_failure_or_surplus |= !deferred.is_empty();
        deferred.sort_unstable();
        postponed.retain(|slot_index| deferred.binary_search(slot_index).is_ok());
        self.fetch_session.dirty_slots.extend(postponed.into_iter().chain(delayed));
        pass
    }

    async fn read_from_shards(
        &mut self,
        slot_indexes: &[u32],
        context: &mut FetchContext,
        pass: &mut Pass,
        deferred: &mut Vec<u32>,
    ) {
        for slot_indexes in slot_indexes.chunks(MAX_SLOTS_PER_READ) {
            // Boxed, so that the common path has a small future.
            let reads = Box::pin(self.prepare_reads(slot_indexes, pass)).await;
            let (reader, class) = (&self.client.access.reader, self.client.get_class());
            let results = reader.read_slots(class, context, reads).await;
            for result in results {
                if let (read, Err(error)) = &result {
                    Box::pin(self.client.access.cluster.delay_refusal(
                        read.address.class,
                        read.address.shard_id,
                        error,
                    ))
                    .await;
                }
                self.accept_result(result, pass, deferred);
            }
        }
    }

    fn accept_result(
        &mut self,
        (read, result): SlotResult,
        pass: &mut Pass,
        deferred: &mut Vec<u32>,
    ) {
        let (offsets, state) = match result {
            Ok(outcome) => outcome,
            Err(error) => return pass.add_failure(read.slot_index, error),
        };
        let session = &mut self.fetch_session;
        let slot = &mut session.slots[read.slot_index as usize];
        slot.fetch_offset = read.address.source.find_read_offset(read.fetch_offset, offsets.start);
        (slot.offsets, slot.continuation_offset) = (offsets, Some(slot.fetch_offset));
        let was_end_reported = session.stopped_slots.remove(&read.slot_index) == Some(true);
        match state {
            SlotState::AtEnd { lease, flags, is_stopped } => {
                if is_stopped {
                    session.stopped_slots.insert(read.slot_index, was_end_reported);
                }
                session.change_flags.extend(flags.map(|flags| (read.slot_index, flags)));
                (slot.is_watched, slot.tail) = (true, Some(Default::default()));
                pass.add_clean_slot(read.slot_index, slot);
                // An earlier term's lease stays listed until its slots are read again.
                session.leases.entry(read.address.shard_id).or_insert(lease);
            }
            SlotState::Readable(mut plan) => {
                slot.is_end_unconfirmed = plan.is_end_unconfirmed;
                pass.byte_count += plan.byte_count;
                pass.has_failure_or_surplus |= plan.is_full;
                pass.contents.push((
                    read.slot_index,
                    plan.take_cached().map_or_else(|| Content::Planned(plan), Content::Batches),
                ));
            }
            SlotState::Deferred => deferred.push(read.slot_index),
        }
    }
}
