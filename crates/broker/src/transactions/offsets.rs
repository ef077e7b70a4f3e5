//! TxnOffsetCommit, which the group's coordinator answers.

use forklog_cluster::Result;
use forklog_core::shard::Participant;
use forklog_groups::create_refusal_response;
use forklog_kafka::protocol::messages::{TxnOffsetCommitRequest, TxnOffsetCommitResponse};
use futures::future::BoxFuture;

use super::coordinator::{add_participants, authorize_key, check_producer_cluster, get_error_code};
use super::producer::{authorize_group, create_producer};
use crate::group_caller::GroupCaller;
use crate::group_requests::GroupRequest;

/// From this version, no AddOffsetsToTxn precedes the request.
const FIRST_IMPLICIT_ADDITION_VERSION: i16 = 5;

async fn prepare_commit(caller: &GroupCaller<'_>, request: &TxnOffsetCommitRequest) -> Result<()> {
    let (access, principal) = (&caller.broker.operations.access, caller.principal);
    let key = authorize_key(access, principal, &request.transactional_id).await?;
    let producer = create_producer(request.producer_id, request.producer_epoch);
    check_producer_cluster(&access.cluster, producer)?;
    if caller.version >= FIRST_IMPLICIT_ADDITION_VERSION {
        let group = authorize_group(access, principal, &request.group_id).await?;
        add_participants(&access.cluster, key, producer, vec![Participant::Group(group)]).await?;
    }
    Ok(())
}

impl GroupRequest for TxnOffsetCommitRequest {
    fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, TxnOffsetCommitResponse> {
        Box::pin(async move {
            let preparation = prepare_commit(caller, &self).await;
            if preparation.is_err() {
                return create_refusal_response(self, get_error_code(&preparation, false));
            }
            let coordinator = caller.broker.coordinators.select(caller.principal);
            coordinator.stage_offsets(&caller.create_context(true), self).await
        })
    }
}
