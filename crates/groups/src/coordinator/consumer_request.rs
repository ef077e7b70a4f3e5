//! Validates a ConsumerGroupHeartbeat request, and copies it out of the receive buffer.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ConsumerGroupHeartbeatRequest;
use kafka_protocol::protocol::StrBytes;

use crate::limits::{
    MAX_IDENTIFIER_BYTES, MAX_MEMBER_METADATA_BYTES, MAX_MEMBERS_PER_SCOPE,
    MAX_PARTITIONS_PER_SCOPE, MAX_REBALANCE_TIMEOUT_MS, MAX_SCOPE_BYTES,
};
use crate::{Assignor, ConsumerProfile, PartitionId, Partitions, RequestContext};

pub(super) const JOIN_EPOCH: i32 = 0;
/// A static member that leaves with this epoch will be replaced. Other members leave with -1.
pub(super) const STATIC_LEAVE_EPOCH: i32 = -2;

/// The error of a heartbeat, whose response has a message.
pub(super) struct Rejection {
    pub error: ResponseError,
    pub message: Option<String>,
}

impl Rejection {
    pub fn new(error: ResponseError, message: impl Into<String>) -> Self {
        Self { error, message: Some(message.into()) }
    }

    /// Explains an error of `select_scope`.
    pub fn from_scope_error(error: ResponseError) -> Self {
        match error {
            ResponseError::InconsistentGroupProtocol => Self::new(
                ResponseError::InvalidRequest,
                "the subscription mixes forks with production topics, or with forks that other \
                 members of the group consume separately",
            ),
            ResponseError::UnknownTopicOrPartition => Self::new(
                error,
                "the subscription adds a name that does not exist to a production group",
            ),
            _ => error.into(),
        }
    }
}

impl From<ResponseError> for Rejection {
    fn from(error: ResponseError) -> Self {
        let message = match error {
            ResponseError::GroupMaxSizeReached => Some(format!(
                "a group has at most {MAX_MEMBERS_PER_SCOPE} members, {MAX_PARTITIONS_PER_SCOPE} \
                 partitions and {MAX_SCOPE_BYTES} bytes of subscriptions, or its shard has too \
                 many active groups"
            )),
            ResponseError::UnreleasedInstanceId => {
                Some("a member with this group.instance.id has not left, nor timed out".into())
            }
            _ => None,
        };
        Self { error, message }
    }
}

pub(super) fn validate_heartbeat(
    version: i16,
    request: &ConsumerGroupHeartbeatRequest,
) -> Result<(), Rejection> {
    let is_join = request.member_epoch == JOIN_EPOCH;
    let may_omit_member_id = is_join && version == 0 && request.member_id.is_empty();
    let identifiers = [
        ("GroupId", Some(&request.group_id.0)),
        ("MemberId", (!may_omit_member_id).then_some(&request.member_id)),
        ("InstanceId", request.instance_id.as_ref()),
        ("RackId", request.rack_id.as_ref().filter(|rack_id| !rack_id.is_empty())),
    ];
    let is_invalid = |value: &StrBytes| !(1..=MAX_IDENTIFIER_BYTES).contains(&value.len());
    let message = if let Some((field, _)) =
        identifiers.iter().find(|(_, v)| v.is_some_and(is_invalid))
    {
        format!("{field} must have 1 to {MAX_IDENTIFIER_BYTES} bytes")
    } else if request.member_epoch < STATIC_LEAVE_EPOCH {
        format!("MemberEpoch {} is below {STATIC_LEAVE_EPOCH}", request.member_epoch)
    } else if !is_join {
        return Ok(());
    } else if request.rebalance_timeout_ms < 0 {
        "a joining member must set RebalanceTimeoutMs".into()
    } else if request.subscribed_topic_names.is_none() && request.subscribed_topic_regex.is_none() {
        "a joining member must set SubscribedTopicNames or SubscribedTopicRegex".into()
    } else if request.topic_partitions.iter().flatten().any(|topic| !topic.partitions.is_empty()) {
        "a joining member must own no TopicPartitions".into()
    } else {
        return Ok(());
    };
    Err(Rejection::new(ResponseError::InvalidRequest, message))
}

/// Applies the fields that `request` sets to `previous`, which is `None` for a join.
pub(super) fn merge_profile(
    context: &RequestContext<impl Sized>,
    request: &ConsumerGroupHeartbeatRequest,
    previous: Option<&ConsumerProfile>,
) -> Result<ConsumerProfile, Rejection> {
    let mut profile = previous.cloned().unwrap_or_else(|| ConsumerProfile {
        instance_id: request.instance_id.as_deref().map(str::to_owned),
        client_id: context.get_stored_client_id().to_owned(),
        client_host: context.client_host.clone(),
        ..ConsumerProfile::default()
    });
    let copy_nonempty = |value: &StrBytes| (!value.is_empty()).then(|| value.to_string());
    if let Some(rack_id) = &request.rack_id {
        profile.rack_id = copy_nonempty(rack_id);
    }
    if let Ok(timeout_ms) = u32::try_from(request.rebalance_timeout_ms) {
        profile.rebalance_timeout_ms = timeout_ms.min(MAX_REBALANCE_TIMEOUT_MS);
    }
    if let Some(name) = &request.server_assignor {
        profile.assignor = Some(parse_assignor(name)?);
    }
    if let Some(names) = &request.subscribed_topic_names {
        profile.topic_names = names.iter().map(|name| name.to_string()).collect();
    }
    if let Some(pattern) = &request.subscribed_topic_regex {
        profile.topic_pattern = copy_nonempty(pattern);
    }
    if profile.count_bytes(&[]) > MAX_MEMBER_METADATA_BYTES {
        let message = format!("a subscription has at most {MAX_MEMBER_METADATA_BYTES} bytes");
        return Err(Rejection::new(ResponseError::InvalidRequest, message));
    }
    Ok(profile)
}

fn parse_assignor(name: &str) -> Result<Assignor, Rejection> {
    Assignor::ALL.into_iter().find(|assignor| assignor.get_name() == name).ok_or_else(|| {
        let message = format!("the assignor {name:.80} is not supported; use uniform or range");
        Rejection::new(ResponseError::UnsupportedAssignor, message)
    })
}

pub(super) fn parse_owned_partitions(
    request: &ConsumerGroupHeartbeatRequest,
) -> Option<Partitions> {
    let partitions = request.topic_partitions.as_ref()?.iter().flat_map(|topic| {
        let (_, topic_id) = topic.topic_id.as_u64_pair();
        topic.partitions.iter().map(move |i| PartitionId { topic_id, index: i.cast_unsigned() })
    });
    Some(partitions.collect())
}
