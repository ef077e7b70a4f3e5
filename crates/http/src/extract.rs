//! Parsers of paths, queries and bodies, whose errors name the parameter.

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use bytes::Bytes;
use forklog_api::{AdminError, Blob, RecordFilter, Time};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};

use crate::admission::MAX_BODY_BYTES;
use crate::error::{ApiResult, ErrorBody, create_invalid_argument};

pub(crate) struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ErrorBody;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|rejection| create_invalid_argument(rejection.body_text()))?.0))
    }
}

fn parse_query<T: DeserializeOwned>(query: &str) -> Result<T, AdminError> {
    let pairs = serde_urlencoded::Deserializer::new(form_urlencoded::parse(query.as_bytes()));
    serde_path_to_error::deserialize(pairs)
        .map_err(|error| create_invalid_argument(format!("invalid query: {error}")))
}

/// A query's boolean in any case, since Python writes `True`.
pub(crate) fn parse_boolean<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<bool>, D::Error> {
    String::deserialize(deserializer)?.to_lowercase().parse().map(Some).map_err(D::Error::custom)
}

pub(crate) struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ErrorBody;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(parse_query(parts.uri.query().unwrap_or_default())?))
    }
}

/// A query that can also have the parameters of a filter, whose percent-encoding can denote any byte.
pub(crate) struct FilteredQuery<T>(pub T, pub RecordFilter);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for FilteredQuery<T> {
    type Rejection = ErrorBody;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let (mut filter, mut other_pairs) = (RecordFilter::default(), Vec::new());
        for pair in parts.uri.query().unwrap_or_default().split('&') {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            let value = value.replace('+', " ");
            let value: Vec<u8> = percent_encoding::percent_decode_str(&value).collect();
            let get_time = || Time(String::from_utf8_lossy(&value).into_owned());
            let is_repeated = match name {
                "key" => filter.key.replace(value[..].into()).is_some(),
                "since" => filter.since.replace(get_time()).is_some(),
                "until" => filter.until.replace(get_time()).is_some(),
                "header" => {
                    let mut fields = value.splitn(2, |&byte| byte == b'=').map(Blob::from);
                    filter.headers.push((fields.next().unwrap_or_default(), fields.next()));
                    false
                }
                _ => {
                    other_pairs.push(pair);
                    false
                }
            };
            if is_repeated {
                return Err(create_invalid_argument(format!("the query repeats {name}")).into());
            }
        }
        Ok(Self(parse_query(&other_pairs.join("&"))?, filter))
    }
}

/// An empty or null body is an empty object. The content type is ignored, so `curl -d` works.
pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, AdminError> {
    let body = if matches!(body.trim_ascii(), b"" | b"null") { b"{}" } else { body };
    // Serde would also take an array for a struct.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(create_invalid_argument("the body must be a JSON object"));
    }
    serde_json::from_slice(body).map_err(|error| {
        // Tracking the path slows parsing, so only a failure pays for it.
        let tracked: Result<T, _> =
            serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_slice(body));
        let cause = tracked.err().map_or_else(|| error.to_string(), |error| error.to_string());
        create_invalid_argument(format!("invalid body: {cause}"))
    })
}

/// Use it behind [`run_as_fork_work`](crate::admission::run_as_fork_work), which admits the body.
pub(crate) struct JsonBody<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ErrorBody;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let body = axum::body::to_bytes(request.into_body(), MAX_BODY_BYTES).await;
        let body: Bytes = body.map_err(create_invalid_argument)?;
        Ok(Self(parse_json(&body)?))
    }
}
