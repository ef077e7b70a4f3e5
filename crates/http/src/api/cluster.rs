//! The state of the cluster, and the caller's identity.

use axum::{Extension, Json};
use forklog_api::{ClusterStatus, Role, ThroughputReport, TrafficHistory, execute_admin};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::caller::Caller;
use crate::error::ApiResult;
use crate::extract::Query;

#[derive(Serialize, ToSchema)]
pub(super) struct Identity {
    name: String,
    role: Role,
}

/// Get the state of nodes and shards
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster",
    responses((status = OK, body = ClusterStatus, description = "The cluster")))]
pub(super) async fn get_cluster_status(
    Extension(caller): Extension<Caller>,
) -> ApiResult<Json<ClusterStatus>> {
    Ok(Json(execute_admin!(caller, ClusterStatus)?))
}

/// Get the caller's name and role
#[utoipa::path(get, path = "/v1/principal", tag = "cluster",
    responses((status = OK, body = Identity, description = "The caller")))]
pub(super) async fn get_principal(Extension(caller): Extension<Caller>) -> Json<Identity> {
    Json(Identity { name: caller.principal.name.to_string(), role: caller.principal.role })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct TrafficParameters {
    /// Only the samples after this time, in epoch milliseconds.
    after_ms: Option<i64>,
}

/// Get the recent production latency, and the traffic of production and forks
#[utoipa::path(get, path = "/v1/cluster/traffic", tag = "cluster", params(TrafficParameters),
    responses((status = OK, body = TrafficHistory, description = "Sums over all nodes")))]
pub(super) async fn get_traffic(
    Extension(caller): Extension<Caller>,
    Query(TrafficParameters { after_ms }): Query<TrafficParameters>,
) -> ApiResult<Json<TrafficHistory>> {
    Ok(Json(execute_admin!(caller, GetTraffic { after_ms: after_ms.unwrap_or(0) })?))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ThroughputParameters {
    /// The rows of each kind: 10 by default, and 1,000 at most.
    limit: Option<usize>,
}

/// Get the busiest topics, partitions and principals
#[utoipa::path(get, path = "/v1/cluster/throughput", tag = "cluster", params(ThroughputParameters),
    responses((status = OK, body = ThroughputReport, description = "Sums over all nodes")))]
pub(super) async fn get_throughput(
    Extension(caller): Extension<Caller>,
    Query(ThroughputParameters { limit }): Query<ThroughputParameters>,
) -> ApiResult<Json<ThroughputReport>> {
    Ok(Json(execute_admin!(caller, GetThroughput { limit: limit.unwrap_or(10) })?))
}
