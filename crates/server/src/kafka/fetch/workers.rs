//! The parts of a fetch that may read the disk or re-encode a batch, and so run on worker threads.

use super::shard_read::SlotRead;
use super::{Content, Pass, count_bytes};
use crate::error::Result;
use crate::kafka::Client;
use crate::kafka::connection::Connection;
use crate::kafka::finish_fork_work;
use crate::node::TrafficClass;
use crate::shards::{LogReader, ReadPlan};
use futures::future::RemoteHandle;
use std::sync::Arc;
use tokio::time::Instant;

const MAX_CONCURRENT_READS: usize = 16;

impl Client {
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
    pub(super) async fn prepare_reads(
        &mut self,
        slot_indexes: &[u32],
        pass: &mut Pass,
    ) -> Vec<SlotRead> {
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
            let (fetch_offset, max_bytes) = (slot.fetch_offset, slot.max_bytes);
            let watch_token = (!slot.is_watched).then(|| Arc::downgrade(&slot.watch_token));
            Some(SlotRead {
                relay: source.prefix.is_continuous.then(|| self.client.node.follower_relay.clone()),
                slot_index,
                shard_id,
                source,
                catalog_index,
                fetch_offset,
                max_bytes,
                watch_token,
                class,
            })
        };
        slot_indexes.iter().copied().filter_map(create_read).collect()
    }

    /// A plan only estimates sealed bytes, and a batch is never split. So reads run in windows, and
    /// those that would pass `max_bytes` are left for the next fetch.
    pub(super) async fn read_planned_batches(&mut self, pass: &mut Pass, max_bytes: usize) {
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
}
