//! Metadata and DescribeCluster, from this node's map and view.

use std::io;

use bytes::{BufMut, Bytes, BytesMut};
use forklog_admission::{ForkWork, MemoryPermit, MemoryUse};
use forklog_cluster::{ClientRoutes, Cluster, FreshMap, Freshness, TrafficClass};
use forklog_core::compute_digest;
use forklog_core::{LogId, NodeId};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::describe_cluster_response::DescribeClusterBroker;
use forklog_kafka::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_kafka::protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use forklog_kafka::protocol::messages::{
    BrokerId, DescribeClusterRequest, DescribeClusterResponse, MetadataRequest, MetadataResponse,
    TopicName,
};
use forklog_kafka::protocol::protocol::Encodable;
use forklog_kafka::wire::OutputBuffer;
use forklog_logs::Target;

use crate::authorized_operations::{get_cluster_operations, get_topic_operations};
use crate::broker_aliases::{get_alias_count, get_alias_id, select_alias};
use crate::client::Client;
use crate::deadlines::finish_fork_work;
use crate::discovery::is_rebootstrap_due;
use crate::responses::describe_brokers;
use crate::transactions::{hides_leaders, record_metadata};
use crate::unresolved_names::{describe_unresolved_name, is_unresolved, resolve_metadata_keys};

/// A larger response is built away from the production threads.
const MAX_INLINE_PARTITIONS: u32 = 64;
const MAX_RESPONSE_PARTITIONS: u32 = 1_000_000;
/// A partition's entry with its lists of replicas, and its encoding.
const DESCRIBED_PARTITION_BYTES: usize = 256;
const ENCODED_PARTITION_BYTES: usize = 48;
/// A socket's buffer takes a smaller response, which therefore does not wait behind replays.
const MIN_RESERVED_RESPONSE_BYTES: usize = 256 << 10;
const FIRST_ERROR_CODE_VERSION: i16 = 13;
const BROKER_ENDPOINT_TYPE: i8 = 1;

/// Where the partitions of a response's topic come from.
enum PartitionSource {
    Resolved(Target),
    /// The name could not be resolved, so its partitions have no leader.
    LastKnown {
        partition_count: u32,
    },
}

/// Each source of partitions with the index of its entry, and the entries of the response.
type Resolution = (Vec<(usize, PartitionSource)>, Vec<MetadataResponseTopic>);

impl PartitionSource {
    fn get_partition_count(&self) -> u32 {
        match self {
            Self::Resolved(target) => target.get_placement().partition_count,
            Self::LastKnown { partition_count } => *partition_count,
        }
    }

    fn lacks_leader(&self, routes: &ClientRoutes) -> bool {
        let Self::Resolved(target) = self else { return true };
        let (placement, owner_id) = (target.get_placement(), target.get_id());
        (0..placement.partition_count).any(|partition| {
            routes.find_leader(&placement, LogId { owner_id, partition }).is_none()
        })
    }

    fn list_partitions(
        &self,
        routes: &ClientRoutes,
        alias_count: i32,
    ) -> Vec<MetadataResponsePartition> {
        let describe_leaderless = |partition: u32| {
            MetadataResponsePartition::default()
                .with_partition_index(partition as i32)
                .with_error_code(ResponseError::LeaderNotAvailable.code())
                .with_leader_id(BrokerId(-1))
        };
        match self {
            Self::Resolved(target) => {
                let mut partitions = describe_partitions(target, routes);
                for partition in
                    partitions.iter_mut().filter(|_| alias_count > 1 && !target.is_fork())
                {
                    apply_alias(
                        partition,
                        select_alias(target.get_id(), partition.partition_index, alias_count),
                    );
                }
                partitions
            }
            Self::LastKnown { partition_count } => {
                (0..*partition_count).map(describe_leaderless).collect()
            }
        }
    }
}

fn describe_partitions(target: &Target, routes: &ClientRoutes) -> Vec<MetadataResponsePartition> {
    let (placement, ClientRoutes { map, view, .. }) = (target.get_placement(), routes);
    let to_brokers = |node_ids: &mut dyn Iterator<Item = &u32>| {
        node_ids.map(|&id| BrokerId(id as i32)).collect()
    };
    let describe = |partition: u32| {
        let shard_id = map.shard_table.get_shard_id(&placement, partition);
        let leader = routes.find_leader(&placement, LogId { owner_id: target.get_id(), partition });
        let entry = MetadataResponsePartition::default()
            .with_partition_index(partition as i32)
            .with_error_code(leader.map_or(ResponseError::LeaderNotAvailable.code(), |_| 0))
            .with_leader_id(BrokerId(leader.map_or(-1, |leader| leader as i32)))
            .with_leader_epoch(target.get_leader_epoch(routes.get_leader_version(shard_id)));
        if routes.are_to_replay_nodes() {
            return entry
                .with_replica_nodes(to_brokers(&mut leader.iter()))
                .with_isr_nodes(to_brokers(&mut leader.iter()));
        }
        let replicas = map.topology.get_replicas(shard_id);
        entry
            .with_replica_nodes(to_brokers(&mut replicas.iter()))
            .with_isr_nodes(to_brokers(&mut view.get_shard(shard_id).in_sync_replicas.iter()))
            .with_offline_replicas(to_brokers(
                &mut replicas.iter().filter(|id| !view.live_nodes.contains_key(id)),
            ))
    };
    (0..placement.partition_count).map(describe).collect()
}

fn apply_alias(partition: &mut MetadataResponsePartition, alias_index: i32) {
    let MetadataResponsePartition { leader_id, replica_nodes, isr_nodes, offline_replicas, .. } =
        partition;
    let replicas = [replica_nodes, isr_nodes, offline_replicas].into_iter().flatten();
    for BrokerId(id) in replicas.chain([leader_id]).filter(|id| id.0 >= 0) {
        *id = get_alias_id(*id, alias_index);
    }
}

/// Every node accepts the requests that clients send to the controller. All nodes name the same one to a
/// client, so that its changes take one connection, where none makes the next look late.
pub(crate) fn select_controller(routes: &ClientRoutes, client: &Client) -> BrokerId {
    let host = client.remote_address.rsplit_once(':').map(|(host, _)| host);
    let compute_rank =
        |node_id: &NodeId| u64::from_le_bytes(compute_digest(&(&*client.client_id, host, node_id)));
    let node_ids = routes.list_brokers().into_iter().map(|broker| broker.node_id);
    let own_id = client.access.cluster.config.node_id;
    BrokerId(node_ids.max_by_key(compute_rank).unwrap_or(own_id) as i32)
}

/// Encodes `response` with the partitions that `describe` returns for the index of each topic. They
/// take five times their encoded size, so only one topic's exist at a time.
fn encode_metadata(
    correlation_id: i32,
    version: i16,
    mut response: MetadataResponse,
    mut describe: impl FnMut(usize) -> Vec<MetadataResponsePartition>,
) -> io::Result<OutputBuffer> {
    fn encode_value(value: &impl Encodable, version: i16) -> io::Result<Bytes> {
        let mut bytes =
            BytesMut::with_capacity(value.compute_size(version).map_err(io::Error::other)?);
        value.encode(&mut bytes, version).map_err(io::Error::other)?;
        Ok(bytes.freeze())
    }
    let placeholder = MetadataResponseTopic::default();
    let placeholders_size = encode_value(&placeholder, version)?.len() * response.topics.len();
    let placeholders = vec![placeholder; response.topics.len()];
    let topics = std::mem::replace(&mut response.topics, placeholders);
    let tag_count_size = usize::from(version >= 9);
    let authorized_operations_size = if (8..=10).contains(&version) { 4 } else { 0 };
    let error_code_size = if version >= FIRST_ERROR_CODE_VERSION { 2 } else { 0 };
    let mut prefix = encode_value(&response, version)?;
    let suffix_size = authorized_operations_size + error_code_size + tag_count_size;
    let suffix = prefix.split_off(prefix.len() - suffix_size);
    prefix.truncate(prefix.len() - placeholders_size);
    let (mut body, mut frame) = (OutputBuffer::default(), OutputBuffer::default());
    body.put_i32(correlation_id);
    body.put_bytes(0, tag_count_size);
    body.push_bytes(prefix);
    for (index, topic) in topics.into_iter().enumerate() {
        body.push_bytes(encode_value(&topic.with_partitions(describe(index)), version)?);
    }
    body.push_bytes(suffix);
    frame.put_u32(body.len() as u32);
    frame.append(body);
    Ok(frame)
}

/// A failure closes the connection, which makes the client select another node.
async fn read_leased_map(cluster: &Cluster) -> io::Result<FreshMap> {
    cluster.read_map(Freshness::Leased).await.map_err(|error| io::Error::other(error.message))
}

/// The topics that the principal has a grant for, and an agent's own forks. Other forks are left
/// out, so that a pattern subscription never picks one up.
///
/// Fails instead of returning a part, since clients take a missing entry for a deleted topic.
async fn list_visible_targets(client: &mut Client) -> io::Result<Vec<Target>> {
    if client.access.cluster.map.load().version == 0 {
        return Err(io::Error::other(client.broker.operations.control.explain_missing_map()));
    }
    let map = read_leased_map(&client.access.cluster).await?;
    let mut targets = client.access.names.list_visible_topics(&client.principal, &map);
    if client.principal.is_agent() {
        let forks = client.access.names.list_own_forks(&client.principal);
        let forks = finish_fork_work(client.get_fork_deadline(), forks).await;
        targets.extend(forks.map_err(|error| io::Error::other(error.message))?);
    }
    Ok(targets)
}

pub(crate) async fn describe_metadata(
    client: &mut Client,
    correlation_id: i32,
    version: i16,
    request: MetadataRequest,
    response_permit: &mut Option<MemoryPermit>,
) -> io::Result<OutputBuffer> {
    let requested = request.topics.filter(|topics| version > 0 || !topics.is_empty());
    let named_count = requested.as_ref().map(Vec::len);
    let (mut sources, mut topics) = resolve_on_leased_map(client, version, requested).await?;
    let mut partition_count = 0;
    sources.retain(|(index, source)| {
        let topic = &mut topics[*index];
        if let PartitionSource::Resolved(target) = source {
            (topic.name, topic.topic_id) = (
                Some(TopicName(client.principal.get_visible_name(target).to_owned().into())),
                client.encode_topic_id(target.get_id()),
            );
            if request.include_topic_authorized_operations {
                topic.topic_authorized_operations = get_topic_operations(&client.principal, target);
            }
        }
        partition_count = MAX_RESPONSE_PARTITIONS
            .saturating_add(1)
            .min(partition_count + source.get_partition_count());
        if partition_count > MAX_RESPONSE_PARTITIONS {
            topic.error_code = ResponseError::PolicyViolation.code();
        }
        topic.error_code == 0
    });
    let routes = client.create_routes();
    record_metadata(client, version, named_count, || {
        topics.iter().any(hides_leaders)
            || sources.iter().any(|(_, source)| source.lacks_leader(&routes))
    });
    let mut response = MetadataResponse::default()
        .with_brokers(describe_brokers!(routes, MetadataResponseBroker, with_node_id))
        .with_cluster_id(Some(client.access.cluster.format_kafka_cluster_id().into()))
        .with_controller_id(select_controller(&routes, client))
        .with_topics(topics);
    let controller_id = response.controller_id.0 as NodeId;
    client.named_controller.record_metadata(client.profile.get_library(), controller_id);
    if version >= FIRST_ERROR_CODE_VERSION && is_rebootstrap_due(client) {
        response.error_code = ResponseError::RebootstrapRequired.code();
    }
    let (alias_count, node_count) = (get_alias_count(client), response.brokers.len());
    for alias_index in 1..alias_count {
        response.brokers.extend_from_within(..node_count);
        for broker in response.brokers.iter_mut().rev().take(node_count) {
            broker.node_id.0 = get_alias_id(broker.node_id.0, alias_index);
        }
    }
    if request.include_cluster_authorized_operations {
        response.cluster_authorized_operations = get_cluster_operations(&client.principal);
    }
    let partition_counts = sources.iter().map(|(_, source)| source.get_partition_count());
    let max_partition_count = partition_counts.max().unwrap_or(0) as usize;
    let encode = async move {
        let mut sources = sources.iter().peekable();
        encode_metadata(correlation_id, version, response, |topic_index| {
            let source = sources.next_if(|(index, _)| *index == topic_index);
            source.map_or(Vec::new(), |(_, source)| source.list_partitions(&routes, alias_count))
        })
    };
    if client.get_class() == TrafficClass::Fork {
        let (access, principal, count) =
            (&client.access, &client.principal, partition_count as usize);
        access.admission.pacer.charge_work(principal.key, ForkWork::Partitions { count });
        let byte_count = count * ENCODED_PARTITION_BYTES;
        if byte_count >= MIN_RESERVED_RESPONSE_BYTES {
            *response_permit =
                Some(access.reserve_memory(principal, MemoryUse::ForkResponse, byte_count).await);
        }
        let byte_count = max_partition_count * DESCRIBED_PARTITION_BYTES;
        let _permit =
            access.reserve_memory_if_large(principal, MemoryUse::PartitionQuery, byte_count).await;
        return encode.await;
    }
    if partition_count <= MAX_INLINE_PARTITIONS {
        return encode.await;
    }
    client
        .access
        .cluster
        .environment
        .spawn_with_handle(TrafficClass::Production.get_worker_pool(), encode)
        .await
}

/// Topics come from the map, which then needs a lease. A fork has its descriptor's.
async fn resolve_on_leased_map(
    client: &mut Client,
    version: i16,
    requested: Option<Vec<MetadataRequestTopic>>,
) -> io::Result<Resolution> {
    let cached_version = client.access.cluster.map.load().version;
    let resolution = resolve_metadata_topics(client, version, requested.clone()).await?;
    let is_topic = |(_, source): &_| matches!(source, PartitionSource::Resolved(Target::Topic(_)));
    // A list of all topics has taken the lease itself.
    if requested.is_some()
        && resolution.0.iter().any(is_topic)
        && read_leased_map(&client.access.cluster).await?.version != cached_version
    {
        return resolve_metadata_topics(client, version, requested).await;
    }
    Ok(resolution)
}

/// `requested` is `None` for all topics.
async fn resolve_metadata_topics(
    client: &mut Client,
    version: i16,
    requested: Option<Vec<MetadataRequestTopic>>,
) -> io::Result<Resolution> {
    let (mut sources, mut topics) = (Vec::new(), Vec::new());
    match requested {
        None => {
            let targets = list_visible_targets(client).await?;
            sources.extend(targets.into_iter().map(PartitionSource::Resolved).enumerate());
        }
        Some(mut requested) => {
            let mut seen = forklog_env::HashSet::default();
            requested.retain(|topic| seen.insert((topic.name.clone(), topic.topic_id)));
            let create_key = |topic: &MetadataRequestTopic| match &topic.name {
                Some(name) if !name.is_empty() => client.create_key(name, uuid::Uuid::nil()),
                _ => client.create_key("", topic.topic_id),
            };
            let keys: Vec<_> = requested.iter().map(create_key).collect();
            let (targets, unconfirmed) = resolve_metadata_keys(client, version, keys.clone()).await;
            let is_production = client.has_production_traffic
                || (targets.iter().flatten())
                    .any(|target| client.principal.get_class(target) == TrafficClass::Production);
            for ((topic, target), key) in requested.into_iter().zip(targets).zip(keys) {
                let mut entry = MetadataResponseTopic::default().with_topic_id(topic.topic_id);
                entry.name = topic.name.or_else(|| (version < 12).then(TopicName::default));
                match (is_unresolved(&target), target, key) {
                    (_, Ok(target), _) => {
                        sources.push((topics.len(), PartitionSource::Resolved(target)))
                    }
                    (true, Err(error), Ok(key)) => {
                        let failure = (&key, error);
                        match describe_unresolved_name(
                            client,
                            version,
                            failure,
                            is_production,
                            &unconfirmed,
                        )? {
                            Some(partition_count) => sources.push((
                                topics.len(),
                                PartitionSource::LastKnown { partition_count },
                            )),
                            None => entry.error_code = ResponseError::LeaderNotAvailable.code(),
                        }
                    }
                    (true, Err(error), Err(_)) => return Err(io::Error::other(error.message)),
                    (false, Err(error), _) => entry.error_code = error.code,
                }
                topics.push(entry);
            }
        }
    }
    topics.resize(topics.len().max(sources.len()), MetadataResponseTopic::default());
    Ok((sources, topics))
}

pub(crate) fn describe_cluster(
    client: &Client,
    request: DescribeClusterRequest,
) -> DescribeClusterResponse {
    if request.endpoint_type != BROKER_ENDPOINT_TYPE {
        return DescribeClusterResponse::default()
            .with_error_code(ResponseError::MismatchedEndpointType.code())
            .with_error_message(Some(
                "the controller has no listener; use bootstrap.servers".into(),
            ));
    }
    let (routes, mut response) = (client.create_routes(), DescribeClusterResponse::default());
    if request.include_cluster_authorized_operations {
        response.cluster_authorized_operations = get_cluster_operations(&client.principal);
    }
    response
        .with_cluster_id(client.access.cluster.format_kafka_cluster_id().into())
        .with_controller_id(select_controller(&routes, client))
        .with_brokers(describe_brokers!(routes, DescribeClusterBroker, with_broker_id))
}

#[cfg(test)]
mod tests {
    use forklog_kafka::wire::encode_response;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn encoding_by_topic_equals_that_of_the_whole_response() {
        let collect_bytes = |mut output: OutputBuffer| {
            let mut bytes = Vec::new();
            output.write_to(&mut bytes).now_or_never().unwrap().unwrap();
            bytes
        };
        let describe = |index| vec![MetadataResponsePartition::default(); index];
        for (version, topic_count) in (0..=13).flat_map(|version| [(version, 0), (version, 200)]) {
            let create_topic = |code| MetadataResponseTopic::default().with_error_code(code);
            let mut response = MetadataResponse::default()
                .with_brokers(vec![MetadataResponseBroker::default()])
                .with_topics((0..topic_count).map(create_topic).collect());
            let actual = encode_metadata(7, version, response.clone(), describe).unwrap();
            for (index, topic) in response.topics.iter_mut().enumerate() {
                topic.partitions = describe(index);
            }
            let mut expected = OutputBuffer::default();
            encode_response(&mut expected, 7, version, &response).unwrap();
            assert!(collect_bytes(actual) == collect_bytes(expected), "version {version}");
        }
    }
}
