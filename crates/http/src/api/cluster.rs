//! The state of the cluster, and the caller's identity.

use axum::{Extension, Json};
use forklog_api::{ClusterStatus, Role};
use serde::Serialize;
use utoipa::ToSchema;

use crate::caller::{Caller, execute};
use crate::error::ApiResult;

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
    Ok(Json(execute!(caller, ClusterStatus)?))
}

/// Get the caller's name and role
#[utoipa::path(get, path = "/v1/principal", tag = "cluster",
    responses((status = OK, body = Identity, description = "The caller")))]
pub(super) async fn get_principal(Extension(caller): Extension<Caller>) -> Json<Identity> {
    Json(Identity { name: caller.principal.name.to_string(), role: caller.principal.role })
}
