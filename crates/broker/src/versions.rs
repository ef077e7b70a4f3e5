//! The APIs and versions that a node speaks: those of Kafka 3.8, and the later ones that carry topic
//! and cluster IDs.

use std::io;

use bytes::Bytes;
use forklog_cluster::Cluster;
use forklog_core::Feature;
use forklog_groups::FIRST_TOPIC_ID_VERSION;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::api_versions_response::{
    ApiVersion, FinalizedFeatureKey, SupportedFeatureKey,
};
use forklog_kafka::protocol::messages::{
    ApiKey, ApiVersionsRequest, ApiVersionsResponse, RequestHeader,
};
use forklog_kafka::wire::encode_response;

use crate::broker_aliases::is_broker_id_of;
use crate::client::Client;
use crate::decoding::decode_supported;
use crate::discovery::check_discovery;
use crate::transport::Output;

/// The version of ApiVersions that can name a cluster and a broker.
const FIRST_DESTINATION_VERSION: i16 = 5;

/// The version of ApiVersions that lists features.
const FIRST_FEATURE_VERSION: i16 = 3;

const MAX_VERSIONS: &[(ApiKey, i16)] = &[
    (ApiKey::Produce, 13),
    (ApiKey::Fetch, 16),
    (ApiKey::ListOffsets, 8),
    (ApiKey::Metadata, 13),
    (ApiKey::OffsetCommit, 10),
    (ApiKey::OffsetFetch, 10),
    (ApiKey::FindCoordinator, 5),
    (ApiKey::JoinGroup, 9),
    (ApiKey::Heartbeat, 4),
    (ApiKey::LeaveGroup, 5),
    (ApiKey::SyncGroup, 5),
    (ApiKey::DescribeGroups, 5),
    (ApiKey::ListGroups, 5),
    (ApiKey::ApiVersions, 5),
    (ApiKey::SaslHandshake, 1),
    (ApiKey::SaslAuthenticate, 2),
    (ApiKey::CreateTopics, 7),
    (ApiKey::DeleteTopics, 6),
    (ApiKey::DeleteRecords, 2),
    (ApiKey::InitProducerId, 5),
    (ApiKey::AddPartitionsToTxn, 3),
    (ApiKey::AddOffsetsToTxn, 4),
    (ApiKey::EndTxn, 5),
    (ApiKey::TxnOffsetCommit, 5),
    (ApiKey::DescribeProducers, 0),
    (ApiKey::DescribeTransactions, 0),
    (ApiKey::ListTransactions, 1),
    (ApiKey::OffsetForLeaderEpoch, 4),
    (ApiKey::DescribeConfigs, 4),
    (ApiKey::AlterConfigs, 2),
    (ApiKey::CreatePartitions, 3),
    (ApiKey::DeleteGroups, 2),
    (ApiKey::IncrementalAlterConfigs, 1),
    (ApiKey::OffsetDelete, 0),
    (ApiKey::DescribeCluster, 1),
    (ApiKey::DescribeLogDirs, 4),
    // Kafka 4.0's versions: librdkafka does not implement the preview of the consumer protocol.
    (ApiKey::ConsumerGroupHeartbeat, 1),
    (ApiKey::ConsumerGroupDescribe, 1),
];

pub(crate) fn is_supported(key: ApiKey, version: i16) -> bool {
    MAX_VERSIONS
        .iter()
        .any(|&(known, max)| known == key && (key.valid_versions().min..=max).contains(&version))
}

fn list_versions(cluster: &Cluster) -> ApiVersionsResponse {
    // Such a coordinator would decode a forwarded request, and ignore its topic IDs.
    let may_forward_to_protocol_5 =
        cluster.config.is_replay_node() && !cluster.supports(Feature::OffsetTopicIds);
    let describe = |&(key, max_version): &(ApiKey, i16)| {
        // librdkafka before 2.11.1 compresses only if Produce v0 is advertised.
        let min_version = if key == ApiKey::Produce { 0 } else { key.valid_versions().min };
        let max_version = match key {
            ApiKey::OffsetCommit | ApiKey::OffsetFetch if may_forward_to_protocol_5 => {
                FIRST_TOPIC_ID_VERSION - 1
            }
            _ => max_version,
        };
        ApiVersion::default()
            .with_api_key(key as i16)
            .with_min_version(min_version)
            .with_max_version(max_version)
    };
    ApiVersionsResponse::default().with_api_keys(MAX_VERSIONS.iter().map(describe).collect())
}

/// Selects KIP-890's transactions in the clients that have them.
fn add_transaction_feature(response: ApiVersionsResponse) -> ApiVersionsResponse {
    let (name, level) = ("transaction.version", 2);
    let supported = SupportedFeatureKey::default().with_min_version(1).with_max_version(level);
    let finalized =
        FinalizedFeatureKey::default().with_min_version_level(level).with_max_version_level(level);
    response
        .with_supported_features(vec![supported.with_name(name.into())])
        .with_finalized_features(vec![finalized.with_name(name.into())])
        .with_finalized_features_epoch(1)
}

/// KIP-1242: a client names the cluster and the broker that its metadata has at this address.
fn check_destination(cluster: &Cluster, request: &ApiVersionsRequest) -> Result<(), ResponseError> {
    let config = &cluster.config;
    match (request.cluster_id.as_deref(), request.node_id) {
        (None, -1) => Ok(()),
        (None, _) | (_, -1) => Err(ResponseError::InvalidRequest),
        (Some(cluster_id), broker_id)
            if cluster_id == cluster.format_kafka_cluster_id()
                && is_broker_id_of(config.node_id, broker_id) =>
        {
            Ok(())
        }
        _ => Err(ResponseError::RebootstrapRequired),
    }
}

/// A request of an unsupported version gets a response of version 0, with an error.
pub(crate) fn answer_api_versions(
    client: &mut Client,
    header: &RequestHeader,
    body: Bytes,
    output: &mut Output,
) -> io::Result<()> {
    let (key, version) = (ApiKey::ApiVersions, header.request_api_version);
    if !is_supported(key, version) {
        let response = list_versions(&client.access.cluster)
            .with_error_code(ResponseError::UnsupportedVersion.code());
        return encode_response(&mut output.buffer, header.correlation_id, 0, &response)
            .map_err(io::Error::other);
    }
    client.profile.record_request(key, version);
    let cluster = &client.access.cluster;
    if version >= FIRST_DESTINATION_VERSION
        && let Err(error) = check_destination(cluster, &decode_supported(key, header, body)?)
    {
        let response = ApiVersionsResponse::default().with_error_code(error.code());
        return output.push_response(header, &response);
    }
    check_discovery(client, key, version)?;
    let mut response = list_versions(cluster);
    if version >= FIRST_FEATURE_VERSION && cluster.supports(Feature::Transactions) {
        response = add_transaction_feature(response);
    }
    output.push_response(header, &response)
}
