//! The versions of OffsetCommit and OffsetFetch that have topic IDs instead of names. A group's scopes
//! and its request history use names, so each ID gets its name, which must then resolve to that ID.

use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use tokio::time::timeout;
use uuid::Uuid;

use super::{CATALOG_TIMEOUT, Coordinator, LOCAL_CATALOG_TIMEOUT};
use crate::{BackendError, GroupBackend, RequestContext, ResolvedLog};

/// Of both OffsetCommit and OffsetFetch.
pub const FIRST_TOPIC_ID_VERSION: i16 = 10;

/// `None` if no such log exists.
pub(super) type Resolution = Result<Option<ResolvedLog>, BackendError>;

/// The error of a topic that does not exist.
pub(super) fn get_missing_topic_error(uuid: Uuid) -> ResponseError {
    match uuid.is_nil() {
        true => ResponseError::UnknownTopicOrPartition,
        false => ResponseError::UnknownTopicId,
    }
}

/// Returns what `uuid` denotes, given the `resolution` of its name.
pub(super) fn check_resolved_id(uuid: Uuid, resolution: Resolution) -> Resolution {
    let (_, expected_id) = uuid.as_u64_pair();
    match resolution? {
        // IDs only rise, so the lookup of the name is outdated.
        Some(log) if log.topic.id < expected_id => Err(BackendError::Unavailable),
        log => Ok(log.filter(|log| uuid.is_nil() || log.topic.id == expected_id)),
    }
}

impl<B: GroupBackend> Coordinator<B> {
    /// Returns the name of each of `uuids`, or `None` if the principal sees no such log. A topic's
    /// name needs no controller, whatever forks the request also has.
    pub(super) async fn look_up_names(
        &self,
        context: &RequestContext<B::Principal>,
        uuids: &[Uuid],
    ) -> Vec<Result<Option<TopicName>, BackendError>> {
        let backend = &self.dependencies.backend;
        let ids = Vec::from_iter(uuids.iter().map(|uuid| uuid.as_u64_pair().1));
        let look_up = |ids, time_limit| async move {
            let names = timeout(time_limit, backend.resolve_topic_names(&context.principal, ids));
            names.await.unwrap_or(Err(BackendError::Unavailable))
        };
        let names = match look_up(&ids, CATALOG_TIMEOUT).await {
            Ok(names) => Vec::from_iter(names.into_iter().map(Ok)),
            Err(_) => {
                let names = join_all(ids.chunks(1).map(|id| look_up(id, LOCAL_CATALOG_TIMEOUT)));
                names.await.into_iter().map(|names| Ok(names?.pop().flatten())).collect()
            }
        };
        let check_cluster =
            |((uuid, id), name): ((&Uuid, &u64), Result<Option<String>, _>)| match backend
                .encode_topic_id(*id)
                == *uuid
            {
                true => Ok(name?.map(|name| TopicName(name.into()))),
                false => Ok(None),
            };
        uuids.iter().zip(&ids).zip(names).map(check_cluster).collect()
    }
}
