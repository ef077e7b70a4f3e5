//! Who sent a request, and on which threads it runs.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Extension, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use forklog_api::{AdminError, AdminErrorKind, AdminRequest, AdminResponse, is_loopback_host};
use forklog_server::{NodeHandle, Principal};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tokio::time::timeout;

use crate::Server;
use crate::budget::Reservation;
use crate::connection::{ConnectionUse, WorkClass};
use crate::error::ApiResult;

const CLIENT_ID_HEADER: &str = "x-client-id";
const MAX_CLIENT_ID_LENGTH: usize = 255;
/// For all requests but appends. Twice the largest batch of a fork, which MCP can carry.
pub(crate) const MAX_BODY_BYTES: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(20);

/// Sends an `AdminRequest`, and returns the content of the `AdminResponse` of the same name.
macro_rules! execute {
    ($backend:expr, $variant:ident $($fields:tt)?) => {
        match $backend.execute(forklog_api::AdminRequest::$variant $($fields)?).await {
            Ok(forklog_api::AdminResponse::$variant(content)) => Ok(content),
            Ok(_) => Err(forklog_api::AdminError::new(
                forklog_api::AdminErrorKind::Unavailable,
                concat!("the response does not match the request ", stringify!($variant)),
            )),
            Err(error) => Err(error),
        }
    };
}
pub(crate) use execute;

#[derive(Clone)]
pub(crate) struct Caller {
    server: Arc<Server>,
    node: NodeHandle,
    pub principal: Principal,
    bearer_token: Option<Arc<str>>,
    connection_use: ConnectionUse,
}

pub(crate) fn get_header<'a>(
    headers: &'a HeaderMap,
    name: &str,
) -> Result<Option<&'a str>, AdminError> {
    headers.get(name).map(|value| value.to_str()).transpose().map_err(|_| {
        AdminError::new(AdminErrorKind::InvalidArgument, format!("the header {name} is not ASCII"))
    })
}

/// Without a credential, any web page that the user opens could otherwise send requests, directly
/// or through a DNS name that it points at the loopback address.
fn check_browser_origin(headers: &HeaderMap, is_loopback: bool) -> Result<(), AdminError> {
    let refuse = |message| Err(AdminError::new(AdminErrorKind::Forbidden, message));
    let host = get_header(headers, header::HOST.as_str())?;
    let is_foreign =
        |origin: &str| origin.split_once("://").is_none_or(|(_, rest)| Some(rest) != host);
    if get_header(headers, header::ORIGIN.as_str())?.is_some_and(is_foreign)
        || matches!(get_header(headers, "sec-fetch-site")?, Some("cross-site" | "same-site"))
    {
        return refuse("a request from a page of another origin needs a bearer token");
    }
    let is_local =
        |authority: Authority| is_loopback_host(authority.host().trim_matches(['[', ']']));
    if is_loopback && host.is_some_and(|host| !host.parse().is_ok_and(is_local)) {
        return refuse("without a bearer token, the Host header must name the loopback address");
    }
    Ok(())
}

/// Adds the [`Caller`] to the request.
pub(crate) async fn authenticate(
    State(server): State<Arc<Server>>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let recovering = || AdminError::new(AdminErrorKind::Unavailable, "the node is recovering");
    let (node, headers) = (server.node.get().ok_or_else(recovering)?.clone(), request.headers());
    let authorization = get_header(headers, header::AUTHORIZATION.as_str())?;
    let bearer_token = match authorization.map(|value| value.split_once(' ')) {
        None => None,
        Some(Some((scheme, token))) if scheme.eq_ignore_ascii_case("bearer") => Some(token.trim()),
        Some(_) => {
            let message = "the Authorization header must have the form `Bearer TOKEN`";
            return Err(AdminError::new(AdminErrorKind::Unauthenticated, message).into());
        }
    };
    // A model is an agent unless its client says otherwise.
    let default_name =
        if request.uri().path() == "/mcp" { crate::DEFAULT_MCP_CLIENT_ID } else { "http" };
    let client_name = get_header(headers, CLIENT_ID_HEADER)?.unwrap_or(default_name);
    if client_name.len() > MAX_CLIENT_ID_LENGTH {
        let message = format!("X-Client-Id is longer than {MAX_CLIENT_ID_LENGTH} bytes");
        return Err(AdminError::new(AdminErrorKind::InvalidArgument, message).into());
    }
    let caller = Caller {
        principal: node.authenticate_http(bearer_token, client_name).await?,
        bearer_token: bearer_token.map(Arc::from),
        connection_use: ConnectionUse::from_request(&request),
        server,
        node,
    };
    if caller.bearer_token.is_none() {
        check_browser_origin(headers, caller.server.is_loopback)?;
    }
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}

/// Reads the body and runs the handler on the fork pool.
pub(crate) async fn run_as_fork_work(
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let handle = async move |caller: Caller| {
        let (parts, body) = request.into_parts();
        let (body, _reservation) = caller.read_body(WorkClass::Fork, body, MAX_BODY_BYTES).await?;
        Ok(next.run(Request::from_parts(parts, body.into())).await)
    };
    caller.spawn_work(WorkClass::Fork, handle(caller.clone())).await
}

impl Caller {
    pub async fn execute(&self, request: AdminRequest) -> Result<AdminResponse, AdminError> {
        self.node.execute_admin(&self.principal, request).await
    }

    /// Fails if the token has been revoked since the request began.
    pub async fn reauthenticate(&mut self) -> Result<(), AdminError> {
        let name = self.principal.name.clone();
        self.principal = self.node.authenticate_http(self.bearer_token.as_deref(), &name).await?;
        Ok(())
    }

    /// The class of its appends to `name`, and of its unfiltered reads.
    pub fn get_class(&self, name: &str) -> WorkClass {
        match self.node.is_production_work(&self.principal, name) {
            true => WorkClass::Production,
            false => WorkClass::Fork,
        }
    }

    /// Call it on the connection's task. Dropping the result cancels `work`.
    pub fn spawn_work<T: Send + 'static>(
        &self,
        class: WorkClass,
        work: impl Future<Output = T> + Send + 'static,
    ) -> futures::future::RemoteHandle<T> {
        self.connection_use.record_use(class);
        self.server.environment.spawn_with_handle(class.get_pool(), work)
    }

    pub fn get_wall_time_ms(&self) -> i64 {
        self.server.environment.get_wall_time_ms()
    }

    pub fn get_budgets(&self) -> &crate::budget::Budgets {
        &self.server.budgets
    }

    pub async fn read_body(
        &self,
        class: WorkClass,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, Option<Reservation>), AdminError> {
        let too_large = || {
            let message = format!("the request body exceeds {max_bytes} bytes");
            AdminError::new(AdminErrorKind::TooLarge, message)
        };
        let length = match body.size_hint().upper().unwrap_or(max_bytes as u64) {
            0 => return Ok((Bytes::new(), None)),
            length if length > max_bytes as u64 => return Err(too_large()),
            length => length as u32,
        };
        let reservation = self.get_budgets().reserve_bytes(class, length).await?;
        let message = match timeout(BODY_TIMEOUT, Limited::new(body, max_bytes).collect()).await {
            Ok(Ok(body)) => return Ok((body.to_bytes(), Some(reservation))),
            Ok(Err(error)) if error.is::<LengthLimitError>() => return Err(too_large()),
            Ok(Err(error)) => format!("cannot read the request body: {error}"),
            Err(_) => format!("the request body did not arrive within {BODY_TIMEOUT:?}"),
        };
        Err(AdminError::new(AdminErrorKind::InvalidArgument, message))
    }
}
