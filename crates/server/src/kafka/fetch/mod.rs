//! Fetch: long polling over a connection's session.

mod session;
mod shard_read;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::FetchRequest;
use forklog_kafka::protocol::messages::fetch_response::NodeEndpoint;
use forklog_kafka::records::StoredBatch;
use forklog_kafka::wire::{FetchedPartition, encode_fetch_response};
use futures::future::RemoteHandle;
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until, timeout_at};

pub(super) use self::session::FetchSession;
use self::shard_read::{SlotRead, SlotResult, SlotState, Visit};
use super::connection::Connection;
use super::finish_fork_work;
use crate::error::{RequestError, Result};
use crate::forks::{Access, Target};
use crate::node::TrafficClass;
use crate::shards::{LogReader, ReadPlan};

/// By class.
const MAX_RESPONSE_BYTES: [usize; 2] = [16 << 20, 1 << 20];
const MAX_WAIT: Duration = Duration::from_secs(30);
/// Bounds the time that one visit takes on the production thread.
const MAX_SLOTS_PER_VISIT: usize = 256;
const MAX_CONCURRENT_READS: usize = 16;
/// Slots that have records are not watched, so a wait for `min_bytes` polls.
const MIN_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(5);

fn count_bytes(batches: &[StoredBatch]) -> usize {
    batches.iter().map(|batch| batch.bytes.len()).sum()
}

enum Content {
    /// Only the offsets.
    Empty,
    Planned(ReadPlan),
    Batches(Vec<StoredBatch>),
    Failed(RequestError),
}

/// The slots that one pass over the dirty ones has read.
#[derive(Default)]
struct Pass {
    contents: Vec<(u32, Content)>,
    byte_count: usize,
    has_failure_or_surplus: bool,
}

impl Pass {
    fn add_clean_slot(&mut self, slot_index: u32, slot: &mut session::Slot) {
        slot.is_dirty = false;
        if slot.reported_offsets.as_ref().is_none_or(|reported| *reported != slot.offsets) {
            self.contents.push((slot_index, Content::Empty));
        }
    }

    fn add_failure(&mut self, slot_index: u32, error: RequestError) {
        self.contents.push((slot_index, Content::Failed(error)));
        self.has_failure_or_surplus = true;
    }
}

impl super::Client {
    /// Work that misses its deadline goes on, so that the retry finds its blocks in the cache.
    async fn join_reader<T: 'static>(
        &self,
        (class, mut task): (TrafficClass, RemoteHandle<Result<T>>),
        fork_deadline: Instant,
    ) -> Result<T> {
        if class == TrafficClass::Production {
            return task.await;
        }
        let result = finish_fork_work(fork_deadline, &mut task).await;
        if self.has_production_traffic {
            task.forget();
        }
        result
    }
}

impl Connection {
    pub(super) async fn handle_fetch(
        &mut self,
        correlation_id: i32,
        version: i16,
        request: FetchRequest,
    ) -> io::Result<()> {
        let environment = &self.client.node.environment;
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
        let deadline =
            Instant::now() + Duration::from_millis(request.max_wait_ms.max(0) as u64).min(MAX_WAIT);
        let (max_bytes, min_bytes) =
            (request.max_bytes.max(0) as usize, request.min_bytes.max(0) as usize);
        drop(request);
        self.resolve_session_topics().await;
        let max_bytes = max_bytes.min(MAX_RESPONSE_BYTES[self.client.get_class() as usize]);

        self.fetch_session.check_leases();
        let mut pass = self.read_dirty_slots(max_bytes).await;
        while pass.byte_count < min_bytes.min(max_bytes.max(1)) && !pass.has_failure_or_surplus {
            if pass.byte_count > 0 {
                if Instant::now() >= deadline {
                    break;
                }
                sleep_until(deadline.min(Instant::now() + MIN_BYTES_POLL_INTERVAL)).await;
            } else if self.fetch_session.dirty_slots.is_empty() {
                let Ok(Some(change)) =
                    timeout_at(deadline, self.fetch_session.changes.recv()).await
                else {
                    break;
                };
                self.fetch_session.accept_change(change);
            }
            let mut unchanged = std::mem::take(&mut pass.contents);
            self.requeue_slots(&unchanged);
            pass = self.read_dirty_slots(max_bytes).await;
            // Offsets that an earlier pass learned are still news to the client.
            unchanged.retain(|(_, content)| matches!(content, Content::Empty));
            if !unchanged.is_empty() {
                let read_again: forklog_env::HashSet<_> =
                    pass.contents.iter().map(|(index, _)| *index).collect();
                unchanged.retain(|(index, _)| !read_again.contains(index));
            }
            pass.contents.append(&mut unchanged);
        }
        self.read_planned_batches(&mut pass, max_bytes).await;
        self.requeue_slots(&pass.contents);
        self.encode_fetch(correlation_id, version, is_full, pass.contents);
        Ok(())
    }

    async fn resolve_session_topics(&mut self) {
        let map = self.client.node.map.load_full();
        let (mut topic_indexes, mut keys) = (SmallVec::<[usize; 4]>::new(), Vec::new());
        for (index, topic) in
            self.fetch_session.topics.iter().enumerate().filter(|(_, topic)| topic.member_count > 0)
        {
            // A topic that is still in the map still has its name.
            if !matches!(&topic.target, Ok(target @ Target::Topic(_)) if map.get_topic_by_id(target.get_id()).is_some())
            {
                topic_indexes.push(index);
                keys.push(self.client.create_key(&topic.name, topic.uuid));
            }
        }
        if !keys.is_empty() {
            for (index, target) in topic_indexes
                .into_iter()
                .zip(Box::pin(self.client.resolve_all(keys, Access::Use)).await)
            {
                self.fetch_session.set_target(index, target);
            }
        }
    }

    /// Slots that are still dirty go behind those that were not served, which is fair to all.
    fn requeue_slots(&mut self, contents: &[(u32, Content)]) {
        let session = &mut self.fetch_session;
        for (slot_index, content) in contents {
            match content {
                Content::Empty => {}
                Content::Batches(batches) if batches.is_empty() => {
                    session.dirty_slots.push_front(*slot_index)
                }
                _ => session.dirty_slots.push_back(*slot_index),
            }
        }
    }

    /// Runs `work` with a reader of the slot, on the worker pool of the slot's class.
    fn spawn_reader<T: Send + 'static>(
        &self,
        slot_index: u32,
        source: Arc<forklog_core::shard::LogSource>,
        work: impl for<'a> FnOnce(LogReader<'a>) -> futures::future::BoxFuture<'a, T> + Send + 'static,
    ) -> (TrafficClass, RemoteHandle<T>) {
        let session = &self.fetch_session;
        let target = session.topics[session.slots[slot_index as usize].topic_index]
            .target
            .as_ref()
            .expect("a slot with a source has a target");
        let (node, class, principal_key) = (
            self.client.node.clone(),
            self.client.principal.get_class(target),
            self.client.principal.key,
        );
        let shard_id = target.get_placement().get_shard_id(source.log_id.partition);
        let task = async move {
            work(LogReader { node: &node, class, principal_key, shard_id, source }).await
        };
        (class, self.client.node.environment.spawn_with_handle(class.get_worker_pool(), task))
    }

    /// Builds the sources that the next visit's slots lack, and returns those that have one.
    async fn prepare_reads(&mut self, slot_indexes: &[u32], pass: &mut Pass) -> Vec<SlotRead> {
        let mut resolutions = Vec::new();
        for &slot_index in slot_indexes {
            let session = &mut self.fetch_session;
            let slot = &mut session.slots[slot_index as usize];
            if slot.source.is_some() {
                continue;
            }
            let target = session.topics[slot.topic_index].target.as_ref().map_err(Clone::clone);
            match target.and_then(|target| Ok((target, target.check_partition(slot.partition)?))) {
                Err(error) => pass.add_failure(slot_index, error),
                Ok((target, partition)) => {
                    let (shard_id, source) = (
                        target.get_placement().get_shard_id(partition),
                        Arc::new(target.get_source(partition)),
                    );
                    if source.prefix.is_resolved() {
                        slot.source = Some((shard_id, source));
                    } else {
                        let task = self.spawn_reader(slot_index, source, |reader| {
                            Box::pin(async move { reader.resolve_source().await })
                        });
                        resolutions.push((slot_index, shard_id, task));
                    }
                }
            }
        }
        let fork_deadline = self.client.get_fork_deadline();
        for (slot_index, shard_id, task) in resolutions {
            match self.client.join_reader(task, fork_deadline).await {
                Ok(source) => {
                    self.fetch_session.slots[slot_index as usize].source =
                        Some((shard_id, Arc::new(source)))
                }
                Err(error) => pass.add_failure(slot_index, error),
            }
        }
        let (session, principal) = (&self.fetch_session, &self.client.principal);
        let create_read = |slot_index: u32| {
            let slot = &session.slots[slot_index as usize];
            let (shard_id, source) = slot.source.clone()?;
            let target = session.topics[slot.topic_index].target.as_ref().ok()?;
            let (catalog_index, class) = (target.get_catalog_index(), principal.get_class(target));
            let (fetch_offset, max_bytes, is_watched) =
                (slot.fetch_offset, slot.max_bytes, slot.is_watched);
            Some(SlotRead {
                slot_index,
                shard_id,
                source,
                catalog_index,
                fetch_offset,
                max_bytes,
                is_watched,
                class,
            })
        };
        slot_indexes.iter().copied().filter_map(create_read).collect()
    }

    /// Serves each dirty slot from the batches that its shard has sent, or else asks the shard.
    async fn read_dirty_slots(&mut self, max_bytes: usize) -> Pass {
        let session = &mut self.fetch_session;
        while let Ok(change) = session.changes.try_recv() {
            session.accept_change(change);
        }
        let mut visit = Visit {
            subscriber: session.subscriber.clone(),
            remaining_bytes: max_bytes,
            is_response_empty: true,
        };
        let (mut pass, mut deferred, mut unknown) = (Pass::default(), Vec::new(), Vec::new());
        while let Some(slot_index) = session.dirty_slots.pop_front() {
            let slot = &mut session.slots[slot_index as usize];
            match slot.read_tail(slot.max_bytes.min(visit.remaining_bytes)) {
                None => unknown.push(slot_index),
                Some(batches) if batches.is_empty() => pass.add_clean_slot(slot_index, slot),
                Some(batches) if visit.reserve_bytes(count_bytes(&batches)) => {
                    pass.byte_count += count_bytes(&batches);
                    pass.contents.push((slot_index, Content::Batches(batches)));
                }
                Some(_) => deferred.push(slot_index),
            }
        }
        for slot_indexes in unknown.chunks(MAX_SLOTS_PER_VISIT) {
            // Boxed, so that the common path has a small future.
            let reads = Box::pin(self.prepare_reads(slot_indexes, &mut pass)).await;
            for result in visit.read_slots(&self.client.node, self.client.get_class(), reads).await
            {
                self.accept_result(result, &mut pass, &mut deferred);
            }
        }
        pass.has_failure_or_surplus |= !deferred.is_empty();
        self.fetch_session.dirty_slots.extend(deferred);
        pass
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
        slot.offsets = offsets;
        match state {
            SlotState::AtEnd(lease) => {
                (slot.is_watched, slot.tail) = (true, Some(Default::default()));
                pass.add_clean_slot(read.slot_index, slot);
                // An earlier term's lease stays listed until its slots are read again.
                session.leases.entry(read.shard_id).or_insert(lease);
            }
            SlotState::Readable(mut plan) => {
                pass.byte_count += plan.byte_count;
                pass.contents.push((
                    read.slot_index,
                    plan.take_cached().map_or_else(|| Content::Planned(plan), Content::Batches),
                ));
            }
            SlotState::Deferred => deferred.push(read.slot_index),
        }
    }

    /// A plan only estimates sealed bytes, and a batch is never split. So reads run in windows, and
    /// those that would pass `max_bytes` are left for the next fetch.
    async fn read_planned_batches(&mut self, pass: &mut Pass, max_bytes: usize) {
        let fork_deadline = self.client.get_fork_deadline();
        let mut admission = Ok(());
        if self.client.get_class() == TrafficClass::Fork && pass.byte_count > 0 {
            let (node, byte_count) = (&self.client.node, pass.byte_count);
            let permit = async { Ok(node.admission.admit_response(byte_count).await) };
            admission = finish_fork_work(fork_deadline, permit)
                .await
                .map(|permit| self.response_permit = Some(permit));
        }
        // Cached batches do not count here, or they could crowd out a large sealed one for ever.
        let (mut plans, mut byte_count) = (std::collections::VecDeque::new(), 0);
        for (position, (_, content)) in pass.contents.iter_mut().enumerate() {
            *content = match (std::mem::replace(content, Content::Empty), &admission) {
                (Content::Planned(_) | Content::Batches(_), Err(error)) => {
                    Content::Failed(error.clone())
                }
                (Content::Planned(plan), Ok(())) => {
                    plans.push_back((position, plan));
                    Content::Batches(Vec::new())
                }

                (other, _) => other,
            };
        }
        while !plans.is_empty() && (byte_count == 0 || byte_count < max_bytes) {
            let start_read = |(position, plan): (usize, ReadPlan)| {
                let slot_index = pass.contents[position].0;
                let (_, source) = self.fetch_session.slots[slot_index as usize]
                    .source
                    .clone()
                    .expect("the slot was read");
                (
                    position,
                    self.spawn_reader(slot_index, source, |reader| {
                        Box::pin(async move { reader.read_batches(plan).await })
                    }),
                )
            };
            let reads: Vec<_> =
                plans.drain(..plans.len().min(MAX_CONCURRENT_READS)).map(start_read).collect();
            for (position, task) in reads {
                match self.client.join_reader(task, fork_deadline).await {
                    Ok(batches)
                        if byte_count > 0 && byte_count + count_bytes(&batches) > max_bytes =>
                    {
                        byte_count = max_bytes.max(byte_count)
                    }
                    Ok(batches) => {
                        byte_count += count_bytes(&batches);
                        pass.contents[position].1 = Content::Batches(batches);
                    }
                    Err(error) => pass.contents[position].1 = Content::Failed(error),
                }
            }
        }
    }

    fn describe_slot(&mut self, slot_index: u32, content: Content) -> FetchedPartition {
        let slot = &mut self.fetch_session.slots[slot_index as usize];
        let topic = &self.fetch_session.topics[slot.topic_index];
        let class = topic
            .target
            .as_ref()
            .map_or(self.client.get_class(), |target| self.client.principal.get_class(target));
        let metrics = self.client.node.metrics.get_class(class);
        let mut partition = FetchedPartition {
            topic_name: topic.name.clone(),
            topic_id: topic.uuid,
            partition: slot.partition,
            high_watermark: slot.offsets.end,
            log_start_offset: slot.offsets.start,
            ..FetchedPartition::default()
        };
        slot.reported_offsets = Some(slot.offsets.clone());
        match content {
            Content::Batches(batches) => {
                metrics.fetched_bytes.inc_by(count_bytes(&batches) as u64);
                partition.batches = batches;
            }
            Content::Failed(error) => {
                metrics.fetch_errors.inc();
                (partition.error_code, partition.high_watermark, partition.log_start_offset) =
                    (error.code, -1, -1);
                slot.reported_offsets = None;
                if let (Ok(target), Some((shard_id, _)), true) =
                    (&topic.target, &slot.source, error.is(ResponseError::NotLeaderOrFollower))
                {
                    partition.current_leader = self.client.find_other_leader(target, *shard_id);
                }
            }
            Content::Empty | Content::Planned(_) => {}
        }
        partition
    }

    /// A full response lists every partition; an incremental one, those with news.
    fn encode_fetch(
        &mut self,
        correlation_id: i32,
        version: i16,
        is_full: bool,
        mut contents: Vec<(u32, Content)>,
    ) {
        if is_full {
            let mut by_slot: forklog_env::HashMap<_, _> = contents.drain(..).collect();
            let members = self.fetch_session.full_request.iter();
            contents.extend(members.map(|slot_index| {
                (*slot_index, by_slot.remove(slot_index).unwrap_or(Content::Empty))
            }));
        } else {
            contents.sort_by_key(|(slot_index, _)| {
                self.fetch_session.slots[*slot_index as usize].topic_index
            });
        }
        let partitions: Vec<_> = contents
            .into_iter()
            .map(|(slot_index, content)| self.describe_slot(slot_index, content))
            .collect();
        let mut endpoints = Vec::new();
        if partitions.iter().any(|partition| partition.current_leader.is_some()) {
            let to_endpoint = |(id, host, port, rack): (i32, _, _, _)| {
                NodeEndpoint::default()
                    .with_node_id(id.into())
                    .with_host(host)
                    .with_port(port)
                    .with_rack(rack)
            };
            endpoints.extend(self.client.list_brokers().into_iter().map(to_endpoint));
        }
        encode_fetch_response(
            &mut self.output,
            correlation_id,
            version,
            0,
            self.fetch_session.id,
            &partitions,
            &endpoints,
        );
    }
}
