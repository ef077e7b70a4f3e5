//! The APIs and versions that a node speaks: those of Kafka 3.8, as far as the codec has them.

use std::io;

use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::api_versions_response::ApiVersion;
use forklog_kafka::protocol::messages::{ApiKey, ApiVersionsResponse, RequestHeader};
use forklog_kafka::wire::encode_response;

use crate::client::Client;
use crate::discovery::check_discovery;
use crate::transport::Output;

const MAX_VERSIONS: &[(ApiKey, i16)] = &[
    (ApiKey::Produce, 11),
    (ApiKey::Fetch, 16),
    (ApiKey::ListOffsets, 8),
    (ApiKey::Metadata, 12),
    (ApiKey::OffsetCommit, 9),
    (ApiKey::OffsetFetch, 9),
    (ApiKey::FindCoordinator, 5),
    (ApiKey::JoinGroup, 9),
    (ApiKey::Heartbeat, 4),
    (ApiKey::LeaveGroup, 5),
    (ApiKey::SyncGroup, 5),
    (ApiKey::DescribeGroups, 5),
    (ApiKey::ListGroups, 5),
    (ApiKey::ApiVersions, 3),
    (ApiKey::SaslHandshake, 1),
    (ApiKey::SaslAuthenticate, 2),
    (ApiKey::CreateTopics, 7),
    (ApiKey::DeleteTopics, 6),
    (ApiKey::DeleteRecords, 2),
    (ApiKey::InitProducerId, 5),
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

fn list_versions() -> ApiVersionsResponse {
    let describe = |&(key, max_version): &(ApiKey, i16)| {
        // librdkafka before 2.11.1 compresses only if Produce v0 is advertised.
        let min_version = if key == ApiKey::Produce { 0 } else { key.valid_versions().min };
        ApiVersion::default()
            .with_api_key(key as i16)
            .with_min_version(min_version)
            .with_max_version(max_version)
    };
    ApiVersionsResponse::default().with_api_keys(MAX_VERSIONS.iter().map(describe).collect())
}

/// A request of an unsupported version gets a response of version 0, with an error.
pub(crate) fn answer_api_versions(
    client: &mut Client,
    header: &RequestHeader,
    output: &mut Output,
) -> io::Result<()> {
    let (key, version) = (ApiKey::ApiVersions, header.request_api_version);
    if !is_supported(key, version) {
        let response = list_versions().with_error_code(ResponseError::UnsupportedVersion.code());
        return encode_response(&mut output.buffer, header.correlation_id, 0, &response)
            .map_err(io::Error::other);
    }
    client.profile.record_request(key, version);
    check_discovery(client, key)?;
    output.push_response(header, &list_versions())
}
