//! Appends records as one batch, so that a retry cannot append them twice.

use std::time::Duration;

use bytes::Bytes;
use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::{
    AdminError, AdminErrorKind, AppendReceipt, AppendRequest, MAX_IDEMPOTENCY_KEY_LENGTH, NewRecord,
};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::catalog::ClusterMap;
use forklog_core::shard::{AppendCondition, AppendError, IdempotencyKey, KeyOwner, KeyRouting};
use forklog_core::{Feature, compute_digest};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, RecordHeader};
use forklog_logs::Target;
use tokio::time::sleep;

use super::key_routing::KeyRouter;
use super::keyed_append::SHARD_SCOPE;
use crate::forks::retry_on_target;

/// A fenced attempt is repeated until its node has learned the new partition count or partitioner.
const FENCED_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_FENCED_ATTEMPT_COUNT: usize = 20;

/// The message starts with the name of the field.
pub(crate) fn describe_invalid_fields(
    timestamp_ms: Option<i64>,
    headers: &[forklog_api::Header],
) -> Option<String> {
    if timestamp_ms.is_some_and(i64::is_negative) {
        return Some("timestamp_ms is negative".into());
    }
    // Kafka's format defines it as a string, and some consumers cannot read past any other.
    // librdkafka's consumers cut it at U+0000.
    headers.iter().enumerate().find_map(|(header_index, header)| {
        let problem = match str::from_utf8(&header.key) {
            Ok(key) => key.contains('\0').then_some("contains U+0000")?,
            Err(_) => "is not valid UTF-8",
        };
        Some(format!("headers[{header_index}].key {problem}"))
    })
}

fn describe_invalid_record((index, record): (usize, &NewRecord)) -> Option<String> {
    let problem = describe_invalid_fields(record.timestamp_ms, &record.headers)?;
    Some(format!("records[{index}].{problem}"))
}

fn check_request(request: &AppendRequest) -> Result<()> {
    let key_length = request.idempotency_key.as_ref().map(String::len);
    let message = match (key_length, request.expected_offset) {
        (None, None) => {
            "an append needs an idempotency key or an expected_offset, so that a retry \
                         cannot append twice; the HTTP header Idempotency-Key takes a unique text"
                .to_owned()
        }
        (Some(length), _) if !(1..=MAX_IDEMPOTENCY_KEY_LENGTH).contains(&length) => {
            format!("an idempotency key has 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} bytes, not {length}")
        }
        (_, Some(offset @ ..0)) => format!("expected_offset must not be negative, but is {offset}"),
        _ if request.partition.is_some() && request.partitioner.is_some() => {
            "give a partition or a partitioner, not both".to_owned()
        }
        _ if request.records.is_empty() => "records is empty".to_owned(),
        _ => match (0..).zip(&request.records).find_map(describe_invalid_record) {
            Some(message) => message,
            None => return Ok(()),
        },
    };
    Err(RequestError::invalid_request(message))
}

pub(crate) fn build_batch<'a>(
    records: impl IntoIterator<Item = &'a NewRecord>,
    now_ms: i64,
) -> Bytes {
    let mut builder = BatchBuilder::new();
    for NewRecord { key, value, headers, timestamp_ms } in records {
        let headers: Vec<_> = headers
            .iter()
            .map(|h| RecordHeader { key: &h.key, value: h.value.as_deref() })
            .collect();
        let timestamp_ms = timestamp_ms.unwrap_or(now_ms);
        builder.append_record(timestamp_ms, key.as_deref(), value.as_deref(), &headers);
    }
    builder.finish(Compression::None, ProducerStamp::NONE)
}

/// For a condition that never appends.
pub(super) fn build_placeholder_batch() -> Bytes {
    let record = NewRecord {
        key: Some(Default::default()),
        value: None,
        headers: Vec::new(),
        timestamp_ms: None,
    };
    build_batch(&[record], -1)
}

pub(super) fn convert_refusal(error: AppendError) -> AdminError {
    let kind = match error {
        AppendError::UnexpectedOffset { end_offset, .. } => {
            let error = AdminError::new(AdminErrorKind::Conflict, error.to_string());
            return AdminError { end_offset: Some(end_offset), ..error };
        }
        AppendError::IdempotencyKeyReused => AdminErrorKind::IdempotencyKeyReused,
        error => return RequestError::from(error).into(),
    };
    AdminError::new(kind, error.to_string())
}

/// Whether the topic maps keys otherwise than when `condition` selected its partition.
fn is_selection_outdated(cluster: &Cluster, target: &Target, condition: AppendCondition) -> bool {
    let routing = condition.idempotency_key.map(|key| key.routing);
    let (Target::Topic(_), Some(KeyRouting::Selected { version })) = (target, routing) else {
        return false;
    };
    cluster.map.load().get_topic_by_id(target.get_id()).is_some_and(|topic| {
        topic.config.key_placement.get_version(topic.placement.partition_count) > version
    })
}

/// Returns the batch's offset, or the shard's refusal. Without `batch`, `condition` must be one that
/// never appends, and no config can refuse it.
async fn append_with_retries(
    access: &LogAccess,
    principal: &Principal,
    (target, partition): (&Target, u32),
    batch: Option<&Bytes>,
    condition: AppendCondition,
    other_key_digest: Option<[u8; 16]>,
) -> Result<Result<i64, AppendError>> {
    let append = |target: Target| async move {
        if is_selection_outdated(&access.cluster, &target, condition) {
            return Ok(Ok(Err(AppendError::KeyFenced)));
        }
        let batch = match batch {
            Some(batch) => access.prepare_batch(&target, batch.clone())?,
            None => target.check_writable().map(|()| build_placeholder_batch())?,
        };
        let append = access.append_trusted_batch(
            principal,
            &target,
            partition,
            batch,
            condition,
            other_key_digest,
        );
        match append.await {
            // Without a key, a second attempt could report its predecessor as a conflict.
            Err(error)
                if error.is(ResponseError::RequestTimedOut)
                    && condition.idempotency_key.is_none() =>
            {
                Ok(Err(error))
            }
            result => result.map(Ok),
        }
    };
    Ok(retry_on_target(&access.directory, target, append)
        .await??
        .map(|appended| appended.base_offset))
}

/// Returns the offset of the attempt that has appended with `key` in `partition`. After `None`, no
/// attempt with an earlier partition count can do so.
pub(super) async fn fence_key(
    access: &LogAccess,
    principal: &Principal,
    (target, partition): (&Target, u32),
    key: IdempotencyKey,
) -> Result<Option<i64>, AdminError> {
    let condition = AppendCondition { expected_offset: None, idempotency_key: Some(key) };
    match append_with_retries(access, principal, (target, partition), None, condition, None).await?
    {
        Ok(base_offset) => Ok(Some(base_offset)),
        Err(AppendError::KeyFenced) => Ok(None),
        Err(error) => Err(convert_refusal(error)),
    }
}

/// Answers a request that a limit or a config refuses with `refusal`, unless `condition` shows that it
/// can be the retry of a stored one.
pub(super) async fn look_up_earlier_attempt(
    access: &LogAccess,
    principal: &Principal,
    destination: (&Target, u32),
    condition: AppendCondition,
    refusal: RequestError,
) -> Result<Result<i64, AppendError>> {
    let lookup =
        AppendCondition { expected_offset: Some(AppendCondition::LOOKUP_OFFSET), ..condition };
    match append_with_retries(access, principal, destination, None, lookup, None).await? {
        Err(AppendError::UnexpectedOffset { end_offset, .. }) => match condition.expected_offset {
            Some(expected_offset) if expected_offset != end_offset => {
                Ok(Err(AppendError::UnexpectedOffset { expected_offset, end_offset }))
            }
            _ => Err(refusal),
        },
        Err(AppendError::TooManyIdempotencyKeys) => Err(refusal),
        result => Ok(result),
    }
}

/// Checks `request`, and returns its target with each config change that has been acknowledged.
pub(super) async fn resolve_append_target(
    access: &LogAccess,
    principal: &Principal,
    request: &AppendRequest,
) -> Result<Target> {
    check_request(request)?;
    access.cluster.wait_for_append_lease().await?;
    let target =
        access.names.resolve_request_target(principal, &request.name, Permission::Write).await?;
    access.guards.check_name_not_reused(principal, &target).await.map(|()| target)
}

pub(crate) async fn append_records(
    access: &LogAccess,
    principal: &Principal,
    request: AppendRequest,
) -> Result<AppendReceipt, AdminError> {
    let mut target = resolve_append_target(access, principal, &request).await?;
    for _ in 0..MAX_FENCED_ATTEMPT_COUNT {
        match attempt_append(access, principal, &target, &request).await? {
            (_, Err(AppendError::KeyFenced)) => sleep(FENCED_RETRY_DELAY).await,
            (partition, result) => {
                let base_offset = result.map_err(convert_refusal)?;
                let next_offset = base_offset + request.records.len() as i64;
                return Ok(AppendReceipt { partition, base_offset, next_offset });
            }
        }
        target = access.directory.revalidate(target.get_id()).await?;
    }
    Err(convert_refusal(AppendError::KeyFenced))
}

/// Returns `target` with the configs of `map`, so that a confirmation of its version covers them.
pub(super) fn select_current_target(map: &ClusterMap, target: &Target) -> Target {
    map.get_topic_by_id(target.get_id()).cloned().map_or(target.clone(), Target::Topic)
}

/// The result lacks its `request_digest`.
pub(super) fn create_idempotency_key(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    (partition, text): (u32, &str),
) -> IdempotencyKey {
    let now_ms = access.cluster.gossip.get_view().clock.get_expiry_time_ms();
    IdempotencyKey {
        key_digest: compute_digest(&(&principal.name, target.get_id(), partition, text)),
        request_digest: 0,
        owner: KeyOwner {
            overflow_slot_count: access
                .cluster
                .gossip
                .get_view()
                .count_overflow_key_slots(principal.get_class(target)),
            digest: u64::from_le_bytes(compute_digest(&principal.get_owner_name())),
        },
        is_fork_work: principal.get_class(target) == TrafficClass::Fork,
        expiry_time_ms: now_ms.map(IdempotencyKey::compute_expiry_time_ms),
        routing: KeyRouting::Named,
    }
}

/// The value of `AppendItem::other_key_digest` for `key`.
pub(super) fn get_other_key_digest(access: &LogAccess, key: IdempotencyKey) -> Option<[u8; 16]> {
    access.cluster.supports(Feature::ExclusiveKeyScopes).then_some(key.key_digest)
}

/// Returns a partition, and the offset of the records there or the shard's refusal.
async fn attempt_append(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    request: &AppendRequest,
) -> Result<(u32, Result<i64, AppendError>), AdminError> {
    let AppendRequest { partition, ref records, ref idempotency_key, expected_offset, .. } =
        *request;
    let map = access.cluster.map.load_full();
    let target = &select_current_target(&map, target);
    let router = KeyRouter::new(&map, target, request);
    let version = router.get_version();
    let (selection, routing) = match partition {
        Some(partition) => (target.check_partition(partition), KeyRouting::Named),
        None => {
            router.check_selection_is_stable()?;
            if router.lacks_partitioner() {
                Box::pin(access.confirmer.confirm_configs(principal, map.version)).await?;
            }
            (router.select_partition(), KeyRouting::Selected { version })
        }
    };
    let view = access.cluster.gossip.get_view().clone();
    let request_digest = u64::from_le_bytes(compute_digest(&(records, expected_offset)));
    let create_key = |partition: u32, routing| {
        let key = create_idempotency_key(
            access,
            principal,
            target,
            (partition, idempotency_key.as_ref()?),
        );
        Some(IdempotencyKey { request_digest, routing, ..key })
    };

    if partition.is_none() {
        for partition in
            router.list_recent_partitions(view.clock.get_expiry_time_ms().unwrap_or(i64::MIN))
        {
            if selection.as_ref().ok() != Some(&partition)
                && let Some(key) = create_key(partition, KeyRouting::Superseded { version })
                && let Some(offset) = fence_key(access, principal, (target, partition), key).await?
            {
                return Ok((partition, Ok(offset)));
            }
        }
    }
    let partition = selection?;
    let condition =
        AppendCondition { expected_offset, idempotency_key: create_key(partition, routing) };
    let is_undated = records.iter().any(|record| record.timestamp_ms.is_none());
    let batch = build_batch(records, access.cluster.read_current_time_ms(is_undated).await?);
    let destination = (target, partition);
    let refusal = match access.directory.check_append_limits(target, &batch) {
        Err(refusal) => refusal,
        Ok(()) => {
            let other_digest =
                create_key(SHARD_SCOPE, routing).and_then(|key| get_other_key_digest(access, key));
            match append_with_retries(
                access,
                principal,
                destination,
                Some(&batch),
                condition,
                other_digest,
            )
            .await
            {
                Err(error) if !error.is_retriable() => error,
                result => return Ok((partition, result?)),
            }
        }
    };
    let result =
        look_up_earlier_attempt(access, principal, destination, condition, refusal).await?;
    Ok((partition, result))
}
