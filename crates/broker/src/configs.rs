//! DescribeConfigs, AlterConfigs and IncrementalAlterConfigs.

use std::sync::Arc;

use forklog_access::{LogAccess, Permission, Principal};
use forklog_admission::{MemoryPermit, MemoryUse};
use forklog_api::{
    FORK_EXPIRES_AT_MS, FORK_LEASE_MS, FORK_MIN_CREATED_AT_MS, FORK_MODE, FORK_OFFSETS,
    FORK_PARENT, FORK_PARTITIONS, FORK_PROMOTE_ENABLE, FORK_STOPPED, LOCAL_RETENTION_MS,
    MAX_MESSAGE_BYTES, MESSAGE_TIMESTAMP_AFTER_MAX_MS, NodeConfig, PARTITIONER,
    PRODUCER_IDEMPOTENCE_REQUIRED, REQUEST_ID_TAG, RETENTION_BYTES, RETENTION_MS,
    format_fork_offsets, format_partitions,
};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::catalog::TopicConfig;
use forklog_core::fork::ForkDescriptor;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use forklog_kafka::protocol::messages::{
    AlterConfigsRequest, AlterConfigsResponse, DescribeConfigsRequest, DescribeConfigsResponse,
    IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse, alter_configs_response,
    incremental_alter_configs_response,
};
use forklog_kafka::protocol::protocol::StrBytes;
use forklog_logs::{Target, get_mode, list_inherited_partitions};
use forklog_operations::{
    alter_topic, is_kafka_config, list_kafka_configs, resolve_fork_points, summarize_fork,
};

use crate::call_memory::LISTING_BYTES;
use crate::client::Client;
use crate::responses::{split_admin_error, split_error};

/// A wide fork's `fork.offsets` has tens of kilobytes.
const MAX_DESCRIBED_RESOURCES: usize = 2000;
/// The values of one response. Those of the widest fork take under 3 MiB.
const MAX_DESCRIBED_BYTES: usize = 16 << 20;
/// Before this version, a string's length is an `i16`.
const COMPACT_STRING_VERSION: i16 = 4;
const TOPIC_RESOURCE: i8 = 2;
const BROKER_RESOURCE: i8 = 4;
const DYNAMIC_TOPIC_SOURCE: i8 = 1;
const STATIC_BROKER_SOURCE: i8 = 4;
const DEFAULT_SOURCE: i8 = 5;
const SET_OPERATION: i8 = 0;
const DELETE_OPERATION: i8 = 1;

fn create_entry(
    name: &str,
    value: impl ToString,
    is_default: bool,
    is_read_only: bool,
) -> DescribeConfigsResourceResult {
    DescribeConfigsResourceResult::default()
        .with_name(name.to_owned().into())
        .with_value(Some(value.to_string().into()))
        .with_config_source(if is_default { DEFAULT_SOURCE } else { DYNAMIC_TOPIC_SOURCE })
        .with_read_only(is_read_only)
        .with_documentation(None)
}

/// An empty list of `keys` requests all configs.
fn is_requested(keys: &[StrBytes], name: &str) -> bool {
    keys.is_empty() || keys.iter().any(|key| key.as_str() == name)
}

/// Leaves out the configs that are costly to derive and not among `keys`.
async fn describe_fork(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    fork: &ForkDescriptor,
    keys: &[StrBytes],
) -> Result<Vec<(String, String)>> {
    let (mut configs, partitions) = (fork.configs.clone(), list_inherited_partitions(fork));
    // The caller reports the values in effect.
    configs.retain(|(name, _)| {
        ![MAX_MESSAGE_BYTES, PARTITIONER, FORK_MIN_CREATED_AT_MS].contains(&name.as_str())
            && !is_kafka_config(name)
    });
    if !configs.iter().any(|(name, _)| name == FORK_PARTITIONS) {
        configs.push((FORK_PARTITIONS.into(), format_partitions(&partitions)));
    }
    let parent = (fork.parent_id, fork.parent_name.as_str());
    let parent_name =
        access.names.get_visible_parent_name(principal, (fork.id, &fork.owner), parent);
    configs.push((FORK_PARENT.into(), parent_name.await?));
    if !target.accepts_promotions() {
        configs.push((FORK_PROMOTE_ENABLE.into(), false.to_string()));
    }
    configs.push((FORK_MODE.into(), get_mode(fork).to_string()));
    if is_requested(keys, FORK_OFFSETS) {
        let offsets = resolve_fork_points(access, principal, target, partitions).await?;
        configs.push((FORK_OFFSETS.into(), format_fork_offsets(&offsets)));
    }
    if [FORK_STOPPED, FORK_LEASE_MS, FORK_EXPIRES_AT_MS].iter().any(|name| is_requested(keys, name))
    {
        let summary = summarize_fork(access, principal, fork.id).await?;
        if fork.prefixes.is_continuous() {
            configs.push((FORK_STOPPED.into(), summary.is_stopped.to_string()));
        }
        configs.push((FORK_LEASE_MS.into(), summary.lease_ms.to_string()));
        configs.push((FORK_EXPIRES_AT_MS.into(), summary.expires_at_ms.unwrap_or(-1).to_string()));
    }
    Ok(configs)
}

async fn describe_topic(
    access: Arc<LogAccess>,
    principal: Principal,
    name: String,
    keys: Vec<StrBytes>,
) -> Result<Vec<DescribeConfigsResourceResult>> {
    let target = access.names.resolve_name(&principal, &name, Permission::Inspect).await?;
    let idempotence = target.get_idempotence_override();
    let is_required = idempotence.unwrap_or(access.cluster.config.producer_idempotence_required);
    let is_set = |name: &str| match &target {
        Target::Topic(topic) if name == MAX_MESSAGE_BYTES => topic.config.max_batch_bytes.is_some(),
        Target::Topic(topic) => topic.config.explicit_defaults.contains(name),
        Target::Fork { descriptor, .. } => descriptor.configs.iter().any(|(key, _)| key == name),
    };
    let mut entries = vec![
        create_entry(
            PRODUCER_IDEMPOTENCE_REQUIRED,
            is_required,
            idempotence.is_none(),
            target.is_fork(),
        ),
        create_entry(
            MAX_MESSAGE_BYTES,
            target.get_max_batch_size(),
            !is_set(MAX_MESSAGE_BYTES),
            target.is_fork(),
        ),
    ];
    let partitioner = target.get_key_placement(&access.cluster.map.load()).partitioner;
    entries
        .extend(partitioner.map(|value| create_entry(PARTITIONER, value, false, target.is_fork())));
    let kafka_configs = match &target {
        Target::Topic(topic) => topic.config.kafka_configs.clone(),
        Target::Fork { descriptor, .. } => descriptor.configs.iter().cloned().collect(),
    };
    entries.extend(
        list_kafka_configs(&TopicConfig { kafka_configs, ..TopicConfig::default() })
            .map(|(name, value, is_set)| create_entry(name, value, !is_set, target.is_fork())),
    );
    match &target {
        Target::Topic(topic) => {
            let config = &topic.config;
            entries.push(create_entry(
                RETENTION_MS,
                config.get_configured_retention_ms(),
                config.retention_ms.is_none(),
                false,
            ));
            entries.push(create_entry(
                LOCAL_RETENTION_MS,
                config.local_retention_ms.unwrap_or(access.cluster.config.local_retention_ms),
                config.local_retention_ms.is_none(),
                false,
            ));
            entries.push(create_entry(
                MESSAGE_TIMESTAMP_AFTER_MAX_MS,
                target.get_max_timestamp_lead_ms(&access.cluster),
                config.max_timestamp_lead_ms.is_none(),
                false,
            ));
            let accepts_promotions = config.accepts_promotions;
            entries.push(create_entry(
                FORK_PROMOTE_ENABLE,
                accepts_promotions,
                !accepts_promotions && !is_set(FORK_PROMOTE_ENABLE),
                false,
            ));
            entries.push(create_entry(
                RETENTION_BYTES,
                config.retention_bytes.unwrap_or(-1),
                config.retention_bytes.is_none(),
                false,
            ));
        }
        Target::Fork { descriptor, .. } => {
            // Quix Streams needs both, also on a branch.
            entries.extend(
                [RETENTION_MS, RETENTION_BYTES].map(|name| create_entry(name, -1, true, true)),
            );
            let configs = describe_fork(&access, &principal, &target, descriptor, &keys).await?;
            entries
                .extend(configs.iter().map(|(name, value)| create_entry(name, value, false, true)));
        }
    }
    Ok(entries)
}

/// The settings that clients ask for. The Python package finds the HTTP API through these.
fn describe_broker(config: &NodeConfig, name: &str) -> Result<Vec<DescribeConfigsResourceResult>> {
    if name.is_empty() {
        // The empty name denotes the cluster-wide dynamic settings.
        return Ok(Vec::new());
    }
    if name.parse() != Ok(config.node_id) {
        let message = format!("node {} cannot describe the broker {name:.20}", config.node_id);
        return Err(RequestError::invalid_request(message));
    }
    let create_static_entry = |name, value| {
        create_entry(name, value, false, true).with_config_source(STATIC_BROKER_SOURCE)
    };
    Ok(vec![
        create_static_entry("advertised.http.address", config.get_advertised_http_address()),
        create_entry("auto.create.topics.enable", false, true, true),
        create_static_entry("broker.id", config.node_id.to_string()),
    ])
}

/// Kafka refuses a null value with `error`, which depends on the API.
pub(crate) fn require_value<'a>(
    name: &str,
    value: Option<&'a str>,
    error: ResponseError,
) -> Result<&'a str> {
    value.ok_or_else(|| RequestError::new(error, format!("the value of {name:.80} is null")))
}

/// Returns the change that sets `name` to `value`.
fn parse_assignment<'a>(
    name: &'a str,
    value: Option<&'a str>,
) -> Result<(&'a str, Option<&'a str>)> {
    Ok((name, Some(require_value(name, value, ResponseError::InvalidRequest)?)))
}

fn check_topic_resource(resource_type: i8) -> Result<()> {
    if resource_type != TOPIC_RESOURCE {
        return Err(RequestError::new(
            ResponseError::InvalidRequest,
            "only topics have configs; a node's settings are in its config file",
        ));
    }
    Ok(())
}

fn get_value_length(config: &DescribeConfigsResourceResult) -> usize {
    config.value.as_ref().map_or(0, |value| value.len())
}

/// Splits a list of over `i16::MAX` bytes at commas, into the configs `NAME.0`, `NAME.1` and so on.
/// `NAME` itself is omitted, so that no client takes a part for the whole value.
fn split_long_config(config: DescribeConfigsResourceResult) -> Vec<DescribeConfigsResourceResult> {
    let (mut remainder, mut parts) = (config.value.as_deref().unwrap_or_default(), Vec::new());
    while let Some(prefix) = remainder.as_bytes().get(..=i16::MAX as usize)
        && let Some(index) = prefix.iter().rposition(|&byte| byte == b',')
    {
        parts.push(&remainder[..index]);
        remainder = &remainder[index + 1..];
    }
    if parts.is_empty() {
        return vec![config];
    }
    let create_part = |(index, part)| {
        create_entry(&format!("{}.{index}", config.name.as_str()), part, false, true)
    };
    parts.into_iter().chain([remainder]).enumerate().map(create_part).collect()
}

/// Keeps the configs among `keys`, and fails if `version` cannot encode one that `keys` names.
fn select_configs(
    mut configs: Vec<DescribeConfigsResourceResult>,
    keys: &[StrBytes],
    version: i16,
) -> Result<Vec<DescribeConfigsResourceResult>> {
    configs.retain(|config| is_requested(keys, &config.name));
    if keys.is_empty() && version < COMPACT_STRING_VERSION {
        configs = configs.into_iter().flat_map(split_long_config).collect();
    }
    match configs.iter().find(|config| get_value_length(config) > i16::MAX as usize) {
        Some(config) if version < COMPACT_STRING_VERSION => {
            Err(RequestError::invalid_request(format!(
                "{} has {} bytes, and DescribeConfigs version {version} carries at most {}: request \
                 only other configs, or use `forklog fork describe` or GET /v1/forks/NAME",
                config.name.as_str(),
                get_value_length(config),
                i16::MAX
            )))
        }
        _ => Ok(configs),
    }
}

/// An agent's response that outgrows the reservation of its call is built again, once there is
/// memory for the largest.
pub(crate) async fn describe_configs(
    client: &Client,
    version: i16,
    request: DescribeConfigsRequest,
    response_permit: &mut Option<MemoryPermit>,
) -> DescribeConfigsResponse {
    let Client { access, principal, .. } = client;
    let mut permit = None;
    if principal.is_agent() {
        let (response, byte_count) =
            describe_resources(client, version, request.clone(), LISTING_BYTES).await;
        if byte_count <= LISTING_BYTES {
            return response;
        }
        drop(response);
        let reservation =
            access.reserve_memory(principal, MemoryUse::ForkResponse, MAX_DESCRIBED_BYTES);
        permit = Some(reservation.await);
    }
    let (response, byte_count) =
        describe_resources(client, version, request, MAX_DESCRIBED_BYTES).await;
    if let Some(permit) = &mut permit {
        permit.shrink_to(byte_count);
    }
    *response_permit = permit;
    response
}

/// Also returns the bytes of the values. The resources after those that exceed `max_bytes` fail.
async fn describe_resources(
    client: &Client,
    version: i16,
    request: DescribeConfigsRequest,
    max_bytes: usize,
) -> (DescribeConfigsResponse, usize) {
    let (mut response, mut byte_count) = (DescribeConfigsResponse::default(), 0);
    let has_topic = request.resources.iter().any(|r| r.resource_type == TOPIC_RESOURCE);
    let confirmation = if has_topic {
        client.access.confirmer.confirm_map(&client.principal).await.map(drop)
    } else {
        Ok(())
    };
    for (index, resource) in request.resources.into_iter().enumerate() {
        let keys = resource.configuration_keys.unwrap_or_default();
        let result = match check_topic_resource(resource.resource_type) {
            _ if index >= MAX_DESCRIBED_RESOURCES => {
                let message =
                    format!("a request describes at most {MAX_DESCRIBED_RESOURCES} resources");
                Err(RequestError::new(ResponseError::InvalidRequest, message))
            }
            _ if byte_count > max_bytes => Err(RequestError::invalid_request(format!(
                "the earlier resources' configs exceed {max_bytes} bytes: describe fewer at once"
            ))),
            Ok(()) if confirmation.is_err() => confirmation.clone().map(|()| Vec::new()),
            Ok(()) => {
                let name = resource.resource_name.to_string();
                let class = if client.access.cluster.map.load().get_topic(&name).is_some() {
                    client.get_class()
                } else {
                    TrafficClass::Fork
                };
                let description = describe_topic(
                    client.access.clone(),
                    client.principal.clone(),
                    name,
                    keys.clone(),
                );
                client
                    .access
                    .cluster
                    .environment
                    .spawn_with_handle(class.get_worker_pool(), description)
                    .await
            }
            Err(_) if resource.resource_type == BROKER_RESOURCE => {
                describe_broker(&client.access.cluster.config, &resource.resource_name)
            }
            Err(error) => Err(error),
        };
        let result = result.and_then(|configs| select_configs(configs, &keys, version));
        let mut entry = DescribeConfigsResult::default()
            .with_resource_type(resource.resource_type)
            .with_resource_name(resource.resource_name);
        (entry.error_code, entry.error_message) = split_error(&result);
        entry.configs = result.unwrap_or_default();
        byte_count += entry.configs.iter().map(get_value_length).sum::<usize>();
        response.results.push(entry);
    }
    (response, byte_count)
}

pub(crate) async fn replace_configs(
    client: &Client,
    request: AlterConfigsRequest,
) -> AlterConfigsResponse {
    let mut response = AlterConfigsResponse::default();
    for resource in request.resources {
        let alter = async {
            check_topic_resource(resource.resource_type)?;
            let changes = resource
                .configs
                .iter()
                .map(|config| parse_assignment(&config.name, config.value.as_deref()));
            let changes = changes.collect::<Result<Vec<_>>>()?;
            alter_topic(
                &client.access,
                &client.principal,
                &resource.resource_name,
                &changes,
                false,
                request.validate_only,
            )
            .await
        };
        let mut entry = alter_configs_response::AlterConfigsResourceResponse::default()
            .with_resource_type(resource.resource_type);
        let result = client.handle_late_refusal(alter.await);
        (entry.error_code, entry.error_message) = split_admin_error(&result);
        response.responses.push(entry.with_resource_name(resource.resource_name));
    }
    response
}

pub(crate) async fn update_configs(
    client: &Client,
    request: IncrementalAlterConfigsRequest,
) -> IncrementalAlterConfigsResponse {
    let mut response = IncrementalAlterConfigsResponse::default();
    for resource in request.resources {
        let alter = async {
            check_topic_resource(resource.resource_type)?;
            let changes = resource.configs.iter().map(|config| match config.config_operation {
                SET_OPERATION => parse_assignment(&config.name, config.value.as_deref()),
                DELETE_OPERATION => Ok((config.name.as_str(), None)),
                _ => Err(RequestError::invalid_config(
                    "APPEND and SUBTRACT are not supported; SET the whole list",
                )),
            });
            let changes = changes.collect::<Result<Vec<_>>>()?;
            let request_id = resource.unknown_tagged_fields.get(&REQUEST_ID_TAG);
            let identity = request_id.map(|id| ("alter", id, resource.resource_name.as_str()));
            alter_topic(
                &client.access,
                &client.principal.for_attempt_of(identity),
                &resource.resource_name,
                &changes,
                true,
                request.validate_only,
            )
            .await
        };
        let mut entry = incremental_alter_configs_response::AlterConfigsResourceResponse::default()
            .with_resource_type(resource.resource_type);
        let result = client.handle_late_refusal(alter.await);
        (entry.error_code, entry.error_message) = split_admin_error(&result);
        response.responses.push(entry.with_resource_name(resource.resource_name));
    }
    response
}
