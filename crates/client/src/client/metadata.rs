//! Metadata requests and the cache of partition leaders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use forklog_env::HashMap;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_kafka::protocol::messages::metadata_response::MetadataResponseTopic;
use forklog_kafka::protocol::messages::{BrokerId, MetadataRequest, MetadataResponse, TopicName};
use tokio::time::Instant;
use uuid::Uuid;

use super::{Client, Retry, format_address};
use crate::topic_partition::copy_string;
use crate::{ClientError, Result};

/// Cache entries are removed at this age, so that a client does not accumulate dropped forks.
const MAX_CACHE_AGE: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicMetadata {
    pub name: String,
    pub topic_id: Uuid,
    /// Indexed by partition.
    pub partitions: Vec<PartitionMetadata>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartitionMetadata {
    pub leader: Option<i32>,
    pub leader_epoch: i32,
    pub replicas: Vec<i32>,
    pub in_sync_replicas: Vec<i32>,
}

#[derive(Clone, Debug)]
pub struct ClusterMetadata {
    pub cluster_id: String,
    /// In the order of the request.
    pub topics: Vec<Result<TopicMetadata>>,
}

impl TopicMetadata {
    /// Returns the node ID of the leader of `partition`.
    pub fn get_leader(&self, partition: i32) -> Result<i32> {
        self.get_partition(partition)?.leader.ok_or_else(|| {
            let message = format!("partition {partition} of {} has no leader", self.name);
            ClientError::from_code(ResponseError::LeaderNotAvailable, message)
        })
    }

    pub fn get_partition(&self, partition: i32) -> Result<&PartitionMetadata> {
        usize::try_from(partition).ok().and_then(|index| self.partitions.get(index)).ok_or_else(
            || {
                let (name, count) = (&self.name, self.partitions.len());
                let message =
                    format!("{name} has no partition {partition}: its partition count is {count}");
                ClientError::InvalidRequest(message)
            },
        )
    }

    fn from_response(mut topic: MetadataResponseTopic) -> Result<Self> {
        let name = topic.name.unwrap_or_default().to_string();
        match ResponseError::try_from_code(topic.error_code) {
            Some(code @ ResponseError::UnknownTopicOrPartition) => {
                return Err(ClientError::from_code(code, format!("topic {name} does not exist")));
            }
            Some(code) => {
                return Err(ClientError::from_code(code, format!("no metadata for topic {name}")));
            }
            None if topic.partitions.is_empty() => {
                let message = format!("topic {name} has no partitions yet");
                return Err(ClientError::from_code(ResponseError::LeaderNotAvailable, message));
            }
            None => {}
        }
        topic.partitions.sort_by_key(|partition| partition.partition_index);
        let convert_ids = |ids: Vec<BrokerId>| ids.into_iter().map(|id| id.0).collect();
        let partitions = topic.partitions.into_iter().map(|partition| PartitionMetadata {
            leader: Some(partition.leader_id.0).filter(|node_id| *node_id >= 0),
            leader_epoch: partition.leader_epoch,
            replicas: convert_ids(partition.replica_nodes),
            in_sync_replicas: convert_ids(partition.isr_nodes),
        });
        Ok(Self { name, topic_id: topic.topic_id, partitions: partitions.collect() })
    }
}

#[derive(Default)]
pub(super) struct TopicCache {
    entries: HashMap<String, Arc<TopicEntry>>,
    /// Old entries are removed whenever the cache has doubled.
    purge_size: usize,
}

struct TopicEntry {
    creation_time: Instant,
    is_stale: AtomicBool,
    /// The result of the last refresh, and when that ended. Locked during a refresh.
    result: tokio::sync::Mutex<Option<(Result<Arc<TopicMetadata>>, Instant)>>,
}

impl TopicCache {
    fn get_entry(&mut self, topic: &str) -> Arc<TopicEntry> {
        if let Some(entry) = self.entries.get(topic) {
            return entry.clone();
        }
        if self.entries.len() >= self.purge_size {
            self.entries.retain(|_, entry| entry.creation_time.elapsed() < MAX_CACHE_AGE);
            self.purge_size = 2 * self.entries.len();
        }
        let entry = Arc::new(TopicEntry {
            creation_time: Instant::now(),
            is_stale: AtomicBool::new(false),
            result: Default::default(),
        });
        self.entries.insert(topic.into(), entry.clone());
        entry
    }
}

impl Client {
    /// Returns the metadata of `topic`, from the cache unless that was invalidated.
    pub async fn get_topic_metadata(&self, topic: &str) -> Result<Arc<TopicMetadata>> {
        Retry::new(self).run(|| self.try_get_topic_metadata(topic)).await
    }

    /// Like [`get_topic_metadata`](Self::get_topic_metadata), but with one attempt. Concurrent
    /// callers share one request.
    pub async fn try_get_topic_metadata(&self, topic: &str) -> Result<Arc<TopicMetadata>> {
        let start_time = Instant::now();
        let entry = self.0.topics.lock().get_entry(topic);
        let mut cached = entry.result.lock().await;
        let previous = match &*cached {
            Some((result, end_time)) if *end_time > start_time => return result.clone(),
            Some((Ok(metadata), _)) if !entry.is_stale.load(Ordering::Relaxed) => {
                return Ok(metadata.clone());
            }
            Some((result, _)) => Some(result.clone()),
            None => None,
        };
        let result =
            self.request_metadata(Some(&[topic])).await.and_then(|(mut response, address)| {
                let entry =
                    response.topics.pop().ok_or_else(|| ClientError::from_missing_entry(topic))?;
                let result = TopicMetadata::from_response(entry).map(Arc::new);
                if previous.as_ref() == Some(&result) {
                    self.rotate_node(&address, false);
                }
                result
            });
        entry.is_stale.store(false, Ordering::Relaxed);
        *cached = Some((result.clone(), Instant::now()));
        result
    }

    /// Asks a node, with one attempt. No error tells a client that partitions were added.
    pub async fn refresh_topic_metadata(&self, topic: &str) -> Result<Arc<TopicMetadata>> {
        self.invalidate_topic_metadata(topic);
        self.try_get_topic_metadata(topic).await
    }

    /// Asks a node, with one attempt and one request. It bypasses the cache.
    pub async fn describe_topics(&self, names: &[&str]) -> Result<ClusterMetadata> {
        let (response, _) = self.request_metadata(Some(names)).await?;
        let mut topics = BTreeMap::from_iter(response.topics.into_iter().map(|topic| {
            (
                topic.name.clone().unwrap_or_default().to_string(),
                TopicMetadata::from_response(topic),
            )
        }));
        let take_topic = |name: &&str| {
            topics.remove(*name).unwrap_or_else(|| Err(ClientError::from_missing_entry(name)))
        };
        Ok(ClusterMetadata {
            cluster_id: response.cluster_id.unwrap_or_default().to_string(),
            topics: names.iter().map(take_topic).collect(),
        })
    }

    /// Returns the leader of a partition if that takes no request.
    pub(super) fn find_cached_leader(&self, topic: &str, partition: i32) -> Option<i32> {
        let entry = self.0.topics.lock().entries.get(topic)?.clone();
        let cached = entry.result.try_lock().ok()?;
        let metadata = cached.as_ref()?.0.as_ref().ok()?;
        metadata.get_leader(partition).ok().filter(|_| !entry.is_stale.load(Ordering::Relaxed))
    }

    /// Makes the next lookup of `topic` ask a node.
    pub fn invalidate_topic_metadata(&self, topic: &str) {
        if let Some(entry) = self.0.topics.lock().entries.get(topic) {
            entry.is_stale.store(true, Ordering::Relaxed);
        }
    }

    pub(super) fn remove_topic_metadata(&self, topic: &str) {
        self.0.topics.lock().entries.remove(topic);
    }

    /// Returns the topics that the cluster lists, sorted by name, without Kafka's internal topics.
    pub async fn list_topics(&self) -> Result<Vec<TopicMetadata>> {
        let (response, _) = Retry::new(self).run(|| self.request_metadata(None)).await?;
        let topics = response.topics.into_iter().filter(|topic| !topic.is_internal);
        let mut topics = topics.map(TopicMetadata::from_response).collect::<Result<Vec<_>>>()?;
        topics.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(topics)
    }

    /// Returns the `HOST:PORT` address of each node that the cluster lists now, by node ID.
    pub async fn list_nodes(&self) -> Result<BTreeMap<i32, String>> {
        let (response, _) = Retry::new(self).run(|| self.request_metadata(Some(&[]))).await?;
        Ok(get_node_addresses(&response).collect())
    }

    /// Returns the response and the address that sent it. `None` requests all topics.
    pub(super) async fn request_metadata(
        &self,
        topics: Option<&[&str]>,
    ) -> Result<(MetadataResponse, String)> {
        let build_topic = |name: &&str| {
            MetadataRequestTopic::default().with_name(Some(TopicName(copy_string(name))))
        };
        let request = MetadataRequest::default()
            .with_topics(topics.map(|topics| topics.iter().map(build_topic).collect()))
            .with_allow_auto_topic_creation(false);
        self.call_any_node(|connection| async move {
            let response = connection.send(&request).await?;
            self.0.nodes.lock().extend(get_node_addresses(&response));
            Ok((response, connection.get_address().into()))
        })
        .await
    }
}

pub(super) fn get_node_addresses(
    response: &MetadataResponse,
) -> impl Iterator<Item = (i32, String)> {
    response.brokers.iter().map(|node| (node.node_id.0, format_address(&node.host, node.port)))
}
