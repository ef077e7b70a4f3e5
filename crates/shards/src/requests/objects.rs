//! Requests about the object store.

use forklog_cluster::RequestError;
use forklog_cluster::protocol::{
    CheckLocalCopies, ClaimPrefix, GetDeletionDelay, GetObjectStatus, ListObjectProblems,
    MoveStore, ProbeStore, ReadObjectLengths, ReadPrefixClaim, ResponseTo,
};

use crate::service::ShardService;
use crate::tiering::{
    describe_read_failure, get_object_status, list_object_faults, list_object_problems,
    request_move_check,
};

pub(super) async fn get_status(
    service: &ShardService,
    _: GetObjectStatus,
) -> ResponseTo<GetObjectStatus> {
    let mut status = get_object_status(service.tiering.as_deref());
    status.read_error = describe_read_failure(service);
    if status.obstacle.is_none() && !list_object_faults(service).is_empty() {
        status.move_step = None;
    }
    Ok(status)
}

pub(super) async fn list_problems(
    service: &ShardService,
    _: ListObjectProblems,
) -> ResponseTo<ListObjectProblems> {
    Ok(list_object_problems(service))
}

pub(super) async fn claim_prefix(
    service: &ShardService,
    _: ClaimPrefix,
) -> ResponseTo<ClaimPrefix> {
    let tiering = service.tiering.as_ref().ok_or_else(create_missing_store_error)?;
    tiering.objects.ownership.claim_prefix(tiering.get_incarnation()).await
}

pub(super) async fn move_store(
    service: &ShardService,
    request: MoveStore,
) -> ResponseTo<MoveStore> {
    let tiering = service.tiering.as_ref().ok_or_else(create_missing_store_error)?;
    tiering.objects.ownership.move_store(tiering.get_incarnation(), &request.destination_url).await
}

fn create_missing_store_error() -> RequestError {
    RequestError::invalid_request("the cluster has no object store")
}

pub(super) async fn read_prefix_claim(
    service: &ShardService,
    _: ReadPrefixClaim,
) -> ResponseTo<ReadPrefixClaim> {
    service.get_tiering()?.objects.ownership.read_claim().await
}

pub(super) async fn read_lengths(
    service: &ShardService,
    ReadObjectLengths { shard_id, object_ids }: ReadObjectLengths,
) -> ResponseTo<ReadObjectLengths> {
    service.get_tiering()?.read_object_lengths(shard_id, object_ids).await
}

pub(super) async fn probe_store(
    service: &ShardService,
    ProbeStore { shard_id }: ProbeStore,
) -> ResponseTo<ProbeStore> {
    service.get_tiering()?.probe_store(shard_id).await
}

pub(super) async fn get_deletion_delay(
    service: &ShardService,
    _: GetDeletionDelay,
) -> ResponseTo<GetDeletionDelay> {
    Ok(service.cluster.config.object_deletion_delay_ms)
}

pub(super) async fn check_local_copies(
    service: &ShardService,
    CheckLocalCopies { shard_id }: CheckLocalCopies,
) -> ResponseTo<CheckLocalCopies> {
    request_move_check(service, shard_id).await
}
