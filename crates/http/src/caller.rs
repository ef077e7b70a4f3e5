//! Who sent a request.

use std::sync::{Arc, Mutex};

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use forklog_api::{AdminError, AdminErrorKind, AdminRequest, AdminResponse, is_loopback_host};
use forklog_server::{ForkWork, NodeHandle, Principal, TrafficClass, UseGuard};

use crate::Server;
use crate::connection::{ConnectionUse, MinSendTime};
use crate::error::{ApiResult, ErrorBody};

const CLIENT_ID_HEADER: &str = "x-client-id";
pub(crate) const REQUEST_ID_HEADER: &str = "forklog-request-id";
pub(crate) const EXPECTED_ID_HEADER: &str = "forklog-expected-id";
pub(crate) const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
const MAX_CLIENT_ID_LENGTH: usize = 255;

#[derive(Clone)]
pub(crate) struct Caller {
    pub server: Arc<Server>,
    pub node: NodeHandle,
    pub principal: Principal,
    bearer_token: Option<Arc<str>>,
    request_id: Option<HeaderValue>,
    pub class: TrafficClass,
    pub connection_use: ConnectionUse,
    /// The forks of the latest call that used any. A paced response holds a clone until it ends.
    fork_uses: Arc<Mutex<Vec<UseGuard>>>,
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

fn parse_expected_id(headers: &HeaderMap) -> Result<Option<u64>, AdminError> {
    get_header(headers, EXPECTED_ID_HEADER)?.map(str::parse).transpose().map_err(|_| {
        let message = "Forklog-Expected-Id must be the ID of a topic, fork or branch";
        AdminError::new(AdminErrorKind::InvalidArgument, message)
    })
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
    let mut principal = node.authenticate_http(bearer_token, client_name).await?;
    principal.attempt.origin = request.extensions().get().copied();
    principal.attempt.min_send_time = request.extensions().get().map(|&MinSendTime(time)| time);
    principal.attempt.expected_id = parse_expected_id(headers)?;
    principal.attempt.is_creation_exclusive = true;
    let caller = Caller {
        principal,
        bearer_token: bearer_token.map(Arc::from),
        request_id: headers.get(REQUEST_ID_HEADER).or(headers.get(IDEMPOTENCY_KEY_HEADER)).cloned(),
        class: TrafficClass::Fork,
        connection_use: ConnectionUse::from_request(&request),
        fork_uses: Arc::default(),
        server,
        node,
    };
    if caller.bearer_token.is_none() {
        check_browser_origin(headers, caller.server.is_loopback)?;
    }
    if let Err(error) = caller.connection_use.assign_principal(&caller.node, &caller.principal) {
        return Ok(([(header::CONNECTION, "close")], ErrorBody::from(error)).into_response());
    }
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}

impl Caller {
    /// Call it within [`Self::spawn_work`].
    pub async fn execute_admin(&self, request: AdminRequest) -> Result<AdminResponse, AdminError> {
        if self.class == TrafficClass::Fork {
            let guards = self.node.track_admin_request(&self.principal, &request);
            if !guards.is_empty() {
                *self.fork_uses.lock().expect("no holder panics") = guards;
            }
            let work = ForkWork::from_admin_request(&request);
            self.node.admit_fork_work(&self.principal, work).await;
        }
        let request_id = self.request_id.as_ref().map(HeaderValue::as_bytes);
        self.node.execute_admin(&self.principal.for_request(&request, request_id), request).await
    }

    /// Returns a name for a new fork or branch. All attempts of a request with an ID get the same.
    pub fn generate_name(&self, prefix: &str) -> String {
        let request_id = self.request_id.as_ref().map(HeaderValue::as_bytes);
        let digest = self.principal.for_attempt_of(request_id).attempt.get_digest();
        forklog_api::format_generated_name(prefix, digest.unwrap_or_else(rand::random))
    }

    /// Fails if the token has been revoked since the request began.
    pub async fn reauthenticate(&mut self) -> Result<(), AdminError> {
        let name = self.principal.name.clone();
        self.principal = self.node.authenticate_http(self.bearer_token.as_deref(), &name).await?;
        Ok(())
    }

    /// Puts the caller in the class of its appends to `name`, and of its unfiltered reads.
    pub fn select_class(&mut self, name: &str) {
        if self.node.is_production_work(&self.principal, name) {
            self.class = TrafficClass::Production;
        }
    }
}
