//! The parts of a fetch that may read the disk or re-encode a batch, and so run on worker threads.

use std::collections::VecDeque;
use std::sync::Arc;

use forklog_admission::{ForkWork, MemoryUse};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::shard::LogSource;
use forklog_env::Pool;
use forklog_groups::LogEpoch;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{MAX_BATCH_BYTES, PartitionReader, ReadPlan, SlotRead};
use forklog_storage::DELAYED_READ_THRESHOLD;
use futures::future::RemoteHandle;
use tokio::time::{Instant, timeout_at};

use super::delayed_reads::ReadTask;
use super::pass::{Content, Pass, count_bytes};
use crate::client::Client;
use crate::connection::Connection;
use crate::deadlines::{FORK_ADMISSION_TIMEOUT, finish_fork_work};

pub(super) const MAX_CONCURRENT_READS: usize = 16;
/// A production response takes this part of the memory that is free for such responses.
const AVAILABLE_MEMORY_DIVISOR: usize = 4;

impl Client {
    /// Work that misses its deadline goes on, so that the retry finds its blocks in the cache.
    pub(crate) async fn join_reader<T: 'static>(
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
    /// Runs `work` with a reader of the slot, on the worker pool of the slot's class.
    fn spawn_reader<T: Send + 'static>(
        &self,
        slot_index: u32,
        source: Arc<LogSource>,
        work: impl for<'a> FnOnce(PartitionReader<'a>) -> futures::future::BoxFuture<'a, T>
        + Send
        + 'static,
    ) -> (TrafficClass, RemoteHandle<T>) {
        let session = &self.fetch_session;
        let target = session.topics[session.slots[slot_index as usize].topic_index]
            .target
            .as_ref()
            .expect("a slot with a source has a target");
        let (access, address) =
            (self.client.access.clone(), self.client.principal.create_address(target, source));
        let class = address.class;
        let task = async move { work(access.open_partition(address)).await };
        (
            class,
            self.client.access.cluster.environment.spawn_with_handle(class.get_worker_pool(), task),
        )
    }

    /// Fails if the client may mean an earlier log of the slot's name.
    fn build_source(&self, slot_index: u32) -> Result<(ShardId, Arc<LogSource>)> {
        let session = &self.fetch_session;
        let slot = &session.slots[slot_index as usize];
        let target = session.topics[slot.topic_index].target.as_ref().map_err(Clone::clone)?;
        let partition = target.check_partition(slot.partition)?;
        let (shard_id, source) =
            (target.get_placement().get_shard_id(partition), target.get_source(partition));
        if !target.may_repeat_offsets() {
            return Ok((shard_id, Arc::new(source)));
        }
        let routes = self.client.create_routes();
        let leader_version = routes.get_leader_version(shard_id);
        let has_old_metadata = LogEpoch::identifies_log(slot.leader_epoch)
            && slot.leader_epoch < target.get_leader_epoch(leader_version);
        // kafka-python can fetch before it has validated its position.
        if slot.fetch_offset > 0 && target.get_log_epoch().supersedes(slot.last_fetched_epoch) {
            let message = "the offset belongs to a topic or fork that was dropped";
            return Err(RequestError::new(ResponseError::OffsetOutOfRange, message));
        }
        if has_old_metadata {
            // The client then refreshes its metadata, and validates its position.
            return Err(RequestError::new(
                ResponseError::FencedLeaderEpoch,
                "the metadata is outdated",
            ));
        }
        Ok((shard_id, Arc::new(source)))
    }

    /// Builds the sources that `slot_indexes` lack, and returns the reads of the slots that have one.
    pub(crate) async fn prepare_reads(
        &mut self,
        slot_indexes: &[u32],
        pass: &mut Pass,
    ) -> Vec<SlotRead> {
        let mut resolutions = Vec::new();
        for &slot_index in slot_indexes {
            if self.fetch_session.slots[slot_index as usize].source.is_some() {
                continue;
            }
            match self.build_source(slot_index) {
                Err(error) => pass.add_failure(slot_index, error),
                Ok((shard_id, source)) if source.prefix.is_resolved() => {
                    self.fetch_session.slots[slot_index as usize].source = Some((shard_id, source));
                }
                Ok((shard_id, source)) => {
                    let task = self.spawn_reader(slot_index, source, |reader| {
                        Box::pin(async move { Ok(reader.resolve_source().await?.address.source) })
                    });
                    resolutions.push((slot_index, shard_id, task));
                }
            }
        }
        let fork_deadline = self.client.get_fork_deadline();
        for (slot_index, shard_id, task) in resolutions {
            match self.client.join_reader(task, fork_deadline).await {
                Ok(source) => {
                    self.fetch_session.slots[slot_index as usize].source = Some((shard_id, source))
                }
                Err(error) => pass.add_failure(slot_index, error),
            }
        }
        let (session, principal) = (&self.fetch_session, &self.client.principal);
        let create_read = |slot_index: u32| {
            let slot = &session.slots[slot_index as usize];
            let (_, source) = slot.source.clone()?;
            let target = session.topics[slot.topic_index].target.as_ref().ok()?;
            let address = principal.create_address(target, source);
            let (fetch_offset, max_bytes) =
                (slot.fetch_offset, session.get_max_read_bytes(slot_index));
            let watch_token = (!slot.is_watched).then(|| Arc::downgrade(&slot.watch_token));
            let is_continuation = slot.continuation_offset == Some(fetch_offset);
            Some(SlotRead {
                slot_index,
                address,
                fetch_offset,
                max_bytes,
                is_continuation,
                watch_token,
            })
        };
        slot_indexes.iter().copied().filter_map(create_read).collect()
    }

    /// Reserves memory for the records of the fork class, or replaces them with a retriable error.
    async fn admit_fork_contents(&mut self, pass: &mut Pass, fork_deadline: Instant) {
        let (session, client) = (&self.fetch_session, &self.client);
        let is_fork_work = |slot_index: u32| {
            let topic = &session.topics[session.slots[slot_index as usize].topic_index];
            topic
                .target
                .as_ref()
                .is_ok_and(|target| client.principal.get_class(target) == TrafficClass::Fork)
        };
        let contents: Vec<_> = pass
            .contents
            .iter_mut()
            .filter(|(slot_index, content)| content.count_bytes() > 0 && is_fork_work(*slot_index))
            .map(|(_, content)| content)
            .collect();
        let byte_count = contents.iter().map(|content| content.count_bytes()).sum();
        if byte_count == 0 {
            return;
        }
        let (access, principal_key, is_shared) = (
            client.access.clone(),
            client.principal.key,
            client.get_class() == TrafficClass::Production,
        );
        let principal = client.principal.clone();
        let admission =
            client.access.cluster.environment.spawn_with_handle(Pool::Fork, async move {
                // Clients retry a partition only after an error that they know from Kafka's fetches.
                let within_quota = access.security.admit_replay(&principal, fork_deadline).await;
                within_quota.map_err(|error| RequestError::not_leader(error.message))?;
                if is_shared {
                    // Production's records must not wait between slices, so the cost is paid in advance.
                    access
                        .admission
                        .pacer
                        .admit_work(principal_key, ForkWork::Response { byte_count })
                        .await;
                }
                Ok(access.reserve_memory(&principal, MemoryUse::ForkResponse, byte_count).await)
            });
        match finish_fork_work(fork_deadline, admission).await {
            // A production consumer that stalls keeps its connection, so it must hold no fork memory.
            Ok(permit) => self.response_permit = (!is_shared).then_some(permit),
            Err(error) => {
                contents.into_iter().for_each(|content| *content = Content::Failed(error.clone()))
            }
        }
    }

    /// Reserves memory for the first of `plans` that read segments, and leaves the others for the next
    /// fetch. So responses shrink as more consumers rewind, and wait only if one partition does not fit.
    async fn admit_production_reads(&mut self, plans: &mut VecDeque<(usize, ReadPlan)>) {
        let (access, memory_use) = (&self.client.access, MemoryUse::ProductionResponse);
        let max_bytes = access.admission.memory.get_budget(memory_use).get_available_bytes()
            / AVAILABLE_MEMORY_DIVISOR;
        let max_batch_bytes = self.max_read_batch_bytes.unwrap_or(MAX_BATCH_BYTES as usize);
        let mut byte_count = 0;
        plans.retain(|(_, plan)| {
            let read_bytes = plan.estimate_read_bytes(max_batch_bytes);
            let is_admitted =
                read_bytes == 0 || byte_count == 0 || byte_count + read_bytes <= max_bytes;
            byte_count += if is_admitted { read_bytes } else { 0 };
            is_admitted
        });
        self.response_permit =
            access.reserve_memory_if_large(&self.client.principal, memory_use, byte_count).await;
    }

    /// Also returns whether the read can be delayed. It returns `None` if the slot needs no read in
    /// this pass: its delayed read has failed, or it is delayed at once.
    fn start_planned_read(
        &mut self,
        (slot_index, content): &mut (u32, Content),
        mut plan: ReadPlan,
    ) -> Option<(ReadTask, bool)> {
        let session = &mut self.fetch_session;
        let may_need_store = match session.take_delayed_outcome(*slot_index) {
            Some(Err(error)) => {
                *content = Content::Failed(error);
                return None;
            }
            // Its blocks are cached, and it must make progress if they no longer are.
            Some(Ok(_)) => false,
            None => plan.may_need_store(&self.client.access.cluster),
        };
        // Further reads would each hold the fetch up, and together overflow the block cache.
        let is_delayed =
            may_need_store && session.delayed_reads.has_pending_count(MAX_CONCURRENT_READS);
        if is_delayed {
            plan.limit_to_first_batch();
        }
        let (_, source) =
            session.slots[*slot_index as usize].source.clone().expect("the slot was read");
        let task = self.spawn_reader(*slot_index, source, |reader| {
            Box::pin(async move { reader.read_batches(plan).await })
        });
        // Fork work beside production has a shorter deadline.
        let is_shared = task.0 == TrafficClass::Fork && self.client.has_production_traffic;
        if is_delayed && !is_shared {
            self.delay_read(*slot_index, task, true);
            return None;
        }
        Some((task, may_need_store && !is_shared))
    }

    /// Whether `pass` has nothing to send because its reads were delayed. It then frees what the
    /// fetch has reserved for them.
    pub(super) fn release_if_delayed(&mut self, pass: &Pass) -> bool {
        let has_news = |(_, content): &(u32, Content)| {
            content.count_bytes() > 0 || matches!(content, Content::Failed(_))
        };
        let is_delayed = pass.has_delayed_read && !pass.contents.iter().any(has_news);
        if is_delayed {
            (self.response_permit, self.replay_turn) = (None, None);
        }
        is_delayed
    }

    /// A plan only estimates sealed bytes, and a batch is never split. So reads run in windows, and
    /// those that would pass `max_bytes` are left for the next fetch.
    pub(crate) async fn read_planned_batches(&mut self, pass: &mut Pass, max_bytes: usize) {
        let mut fork_deadline = self.client.get_fork_deadline();
        if pass.byte_count > 0 && (self.client.has_fork_traffic || self.client.principal.is_agent())
        {
            let admission_deadline = fork_deadline.min(Instant::now() + FORK_ADMISSION_TIMEOUT);
            Box::pin(self.admit_fork_contents(pass, admission_deadline)).await;
        }
        // Cached batches do not count here, or they could starve a large sealed one.
        let (mut plans, mut byte_count) = (VecDeque::new(), 0);
        for (position, (_, content)) in pass.contents.iter_mut().enumerate() {
            *content = match std::mem::replace(content, Content::Empty) {
                Content::Planned(plan) => {
                    plans.push_back((position, plan));
                    Content::Batches(Vec::new())
                }

                other => other,
            };
        }
        if plans.is_empty() {
            return;
        }
        if self.client.get_class() == TrafficClass::Production {
            Box::pin(self.admit_production_reads(&mut plans)).await;
            fork_deadline = self.client.get_fork_deadline();
        }
        self.max_read_batch_bytes = None;
        while !plans.is_empty() && (byte_count == 0 || byte_count < max_bytes) {
            let (mut reads, delay_time) = (Vec::new(), Instant::now() + DELAYED_READ_THRESHOLD);
            for (position, plan) in plans.drain(..plans.len().min(MAX_CONCURRENT_READS)) {
                match self.start_planned_read(&mut pass.contents[position], plan) {
                    Some(read) => reads.push((position, read)),
                    None => pass.has_delayed_read = true,
                }
            }
            for (position, (mut task, can_be_delayed)) in reads {
                let result = if !can_be_delayed {
                    self.client.join_reader(task, fork_deadline).await
                } else if let Ok(result) = timeout_at(delay_time, &mut task.1).await {
                    result
                } else {
                    self.delay_read(pass.contents[position].0, task, false);
                    pass.has_delayed_read = true;
                    continue;
                };
                let batch_sizes = result.iter().flatten().map(|batch| batch.bytes.len());
                self.max_read_batch_bytes = self.max_read_batch_bytes.max(batch_sizes.max());
                match result {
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
}
