//! Resolves the timestamps of the fork prefixes that a Produce request appends to. Without a tail,
//! each takes a cold read, and a request can name hundreds of partitions.

use std::sync::Arc;

use forklog_admission::check_replica_capacity;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{Result, TrafficClass};
use forklog_core::LogId;
use forklog_core::shard::LogSource;
use forklog_env::{HashMap, Pool};
use forklog_kafka::protocol::messages::ProduceRequest;
use forklog_logs::Target;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::outcome::ResolvedTopic;
use crate::client::Client;
use crate::deadlines::create_delay_error;

/// A lookup is up to three reads in a row. With many at once on a busy disk, none would finish in time.
const MAX_CONCURRENT_LOOKUPS: usize = 4;

pub(super) struct ResolvedSources(HashMap<LogId, Result<LogSource>>);

impl ResolvedSources {
    pub async fn look_up(
        client: &Client,
        request: &ProduceRequest,
        topics: &[ResolvedTopic],
        deadline: Instant,
    ) -> Self {
        let (mut sources, mut results) = (Vec::new(), HashMap::default());
        for (topic, (_, target)) in request.topic_data.iter().zip(topics) {
            let Ok(target @ Target::Fork { .. }) = target else { continue };
            for partition in
                topic.partition_data.iter().flat_map(|data| target.check_partition(data.index))
            {
                let source = target.get_source(partition);
                if source.prefix.is_resolved() {
                    continue;
                }
                // The lookup of an append that is then refused would be repeated by each retry.
                let shard_id = target.get_shard_id(&client.access.cluster, partition);
                match check_replica_capacity(&client.access.cluster, TrafficClass::Fork, shard_id) {
                    Ok(()) => sources.push(client.principal.create_address(
                        target,
                        shard_id,
                        source.into(),
                    )),
                    Err(error) => results.extend([(source.log_id, Err(error))]),
                }
            }
        }
        if sources.is_empty() {
            return Self(results);
        }
        let access = client.access.clone();
        let (sender, mut receiver) = mpsc::unbounded_channel();
        // Lookups in progress at the deadline go on, so that a retry finds their blocks in the cache.
        client.access.cluster.environment.spawn(Pool::Fork, async move {
            let (access, sender) = (&access, &sender);
            let resolve_source = |address: PartitionAddress| async move {
                if !sender.is_closed() {
                    let log_id = address.source.log_id;
                    let reader = access.open_partition(address).resolve_source().await;
                    let source = reader.map(|reader| Arc::unwrap_or_clone(reader.address.source));
                    let _ = sender.send((log_id, source));
                }
            };
            stream::iter(sources).for_each_concurrent(MAX_CONCURRENT_LOOKUPS, resolve_source).await;
        });
        let lookups = stream::poll_fn(|context| receiver.poll_recv(context));
        results.extend(lookups.take_until(sleep_until(deadline)).collect::<Vec<_>>().await);
        Self(results)
    }

    /// Fails with a retriable error if the lookup did not finish.
    pub fn get_source(&self, target: &Target, partition: u32) -> Result<LogSource> {
        let source = target.get_source(partition);
        if source.prefix.is_resolved() {
            return Ok(source);
        }
        self.0.get(&source.log_id).cloned().unwrap_or_else(|| Err(create_delay_error()))
    }
}
