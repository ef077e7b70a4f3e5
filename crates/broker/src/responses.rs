//! The parts that several responses share.

use forklog_cluster::{BrokerEntry, ClientRoutes, Cluster, Result};
use forklog_core::TopicId;
use forklog_core::catalog::CatalogError;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::protocol::StrBytes;
use uuid::Uuid;

/// Each broker's ID, host, port and rack.
pub(crate) fn list_brokers(routes: &ClientRoutes) -> Vec<(i32, StrBytes, i32, Option<StrBytes>)> {
    let describe = |BrokerEntry { node_id, kafka_address, rack }| {
        let (host, port) = kafka_address.rsplit_once(':')?;
        let host = host.trim_start_matches('[').trim_end_matches(']');
        let rack = rack.map(|rack| rack.to_owned().into());
        Some((node_id as i32, host.to_owned().into(), port.parse().ok()?, rack))
    };
    routes.list_brokers().into_iter().filter_map(describe).collect()
}

pub(crate) fn encode_topic_id(cluster: &Cluster, topic_id: TopicId) -> Uuid {
    Uuid::from_u64_pair(cluster.map.load().cluster_uid, topic_id)
}

/// Kafka has a type with these four fields for each response that lists brokers.
macro_rules! describe_brokers {
    ($routes:expr, $type:ty, $with_id:ident) => {{
        let describe = |(id, host, port, rack): (i32, _, _, _)| {
            <$type>::default().$with_id(id.into()).with_host(host).with_port(port).with_rack(rack)
        };
        $crate::responses::list_brokers(&$routes).into_iter().map(describe).collect()
    }};
}
pub(crate) use describe_brokers;

/// The error code and message of a response.
pub(crate) fn split_error<T>(result: &Result<T>) -> (i16, Option<StrBytes>) {
    result
        .as_ref()
        .err()
        .map_or((0, None), |error| (error.code, Some(error.message.clone().into())))
}

/// Admin clients look for another node on NOT_CONTROLLER, and give up on NOT_LEADER_OR_FOLLOWER.
pub(crate) fn split_admin_error<T>(result: &Result<T>) -> (i16, Option<StrBytes>) {
    let (code, message) = split_error(result);
    (
        if code == ResponseError::NotLeaderOrFollower.code() {
            ResponseError::NotController.code()
        } else {
            code
        },
        message,
    )
}

/// The error has no code of its own, since stock clients must know the code.
pub(crate) fn is_refused_as_late<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.message == CatalogError::Superseded.to_string())
}

/// After NOT_CONTROLLER for one entry, admin clients send all entries again, which would repeat those
/// that took effect. After THROTTLING_QUOTA_EXCEEDED, they repeat or report only that entry.
pub(crate) fn prevent_whole_retry<'a>(error_codes: impl Iterator<Item = &'a mut i16>) {
    let (refused, others): (Vec<_>, Vec<_>) =
        error_codes.partition(|code| **code == ResponseError::NotController.code());
    if others.iter().any(|code| [0, ResponseError::RequestTimedOut.code()].contains(code)) {
        refused.into_iter().for_each(|code| *code = ResponseError::ThrottlingQuotaExceeded.code());
    }
}
