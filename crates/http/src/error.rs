//! Errors as responses: a status, a stable code, the cause, and what to do about it.

use axum::Json;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use forklog_api::{AdminError, AdminErrorKind};
use serde::Serialize;
use utoipa::ToSchema;

/// Parsers quote their input, which can be as long as the request.
const MAX_MESSAGE_LENGTH: usize = 1000;

pub(crate) type ApiResult<T> = Result<T, ErrorBody>;

#[derive(Serialize, ToSchema)]
pub(crate) struct ErrorBody {
    error: ErrorDetails,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct ErrorDetails {
    code: AdminErrorKind,
    /// The cause.
    message: String,
    /// What to do.
    hint: &'static str,
    /// After a conflict with `expected_offset`: where the partition ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    end_offset: Option<i64>,
}

fn describe_kind(kind: AdminErrorKind) -> (StatusCode, &'static str) {
    use AdminErrorKind::*;
    match kind {
        InvalidArgument => (StatusCode::BAD_REQUEST, "Correct the request; a retry fails again."),
        Unauthenticated => {
            (StatusCode::UNAUTHORIZED, "Send a valid token in `Authorization: Bearer TOKEN`.")
        }
        Forbidden => (
            StatusCode::FORBIDDEN,
            "Work on a fork of your own, or ask an administrator for the permission.",
        ),
        Refused => (
            StatusCode::FORBIDDEN,
            "The message names the limit or config that applies. Stay within it, or ask an administrator to change it.",
        ),
        NotFound => (
            StatusCode::NOT_FOUND,
            "Check the name against the lists of topics and forks. An unused fork expires.",
        ),
        AlreadyExists => (StatusCode::CONFLICT, "Choose another name, or drop the existing one."),
        Conflict => (
            StatusCode::CONFLICT,
            "Nothing was appended by this request. Read what the log has received, which can be \
             an earlier attempt of yours, and decide again.",
        ),
        TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "Send fewer or smaller records at a time."),
        OutOfRange => (
            StatusCode::RANGE_NOT_SATISFIABLE,
            "Use an offset in that range. Retention advances a topic's start, but never a fork's.",
        ),
        IdempotencyKeyReused => (
            StatusCode::UNPROCESSABLE_ENTITY,
            "Use a new idempotency key for new records, and the same one only to retry.",
        ),
        Throttled => (StatusCode::TOO_MANY_REQUESTS, "Wait, and send the same request again."),
        Unavailable => (
            StatusCode::SERVICE_UNAVAILABLE,
            "Send the same request again, to any node. It may already have taken effect, so keep \
             an append's idempotency key or expected_offset.",
        ),
    }
}

impl From<AdminError> for ErrorBody {
    fn from(AdminError { kind, mut message, end_offset }: AdminError) -> Self {
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_LENGTH));
        Self {
            error: ErrorDetails { code: kind, message, hint: describe_kind(kind).1, end_offset },
        }
    }
}

impl IntoResponse for ErrorBody {
    fn into_response(self) -> Response {
        let code = self.error.code;
        let mut response = (describe_kind(code).0, Json(self)).into_response();
        let (name, value) = match code {
            AdminErrorKind::Unauthenticated => (header::WWW_AUTHENTICATE, "Bearer"),
            _ if code.is_retriable() => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

pub(crate) fn create_invalid_argument(message: impl ToString) -> AdminError {
    AdminError::new(AdminErrorKind::InvalidArgument, message.to_string())
}

fn create_route_error(code: AdminErrorKind, message: String) -> ErrorBody {
    let mut body = ErrorBody::from(AdminError::new(code, message));
    body.error.hint = "GET /openapi.json lists the routes.";
    body
}

pub(crate) async fn refuse_path(uri: Uri) -> ErrorBody {
    create_route_error(AdminErrorKind::NotFound, format!("no route has the path {}", uri.path()))
}

pub(crate) async fn refuse_method(method: Method, uri: Uri) -> impl IntoResponse {
    let message = format!("{} does not take {method}", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, create_route_error(AdminErrorKind::InvalidArgument, message))
}
