//! Ties each request type to its response type, for callers and for handlers.

use bytes::Bytes;
use forklog_core::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{RequestError, Result};

/// A request to a node. Its response is encoded as a `Result<Self::Response, RequestError>`.
pub trait PeerRequest: Into<Self::Service> {
    /// The enum of the requests of the service that answers it.
    type Service;
    type Response: Serialize + DeserializeOwned;
}

/// Returns the encoded response of `handler` to `request`.
pub async fn respond<R: PeerRequest, F: Future<Output = Result<R::Response>>>(
    request: R,
    handler: impl FnOnce(R) -> F,
) -> Bytes {
    encode(&handler(request).await)
}

/// Like [`respond`], for a `handler` that does not wait.
pub fn respond_now<R: PeerRequest>(
    request: R,
    handler: impl FnOnce(R) -> Result<R::Response>,
) -> Bytes {
    encode(&handler(request))
}

/// Matches `$request`, and evaluates to its encoded response. `Variant => handler` calls
/// `handler($context, request).await`. Ordinary match arms can follow the table.
#[macro_export]
macro_rules! dispatch_request {
    ($context:expr, $request:expr, $service:ident { $($variant:ident => $handler:path,)* } $($arms:tt)*) => {
        match $request {
            $($service::$variant(request) => {
                $crate::protocol::respond(request, |request| $handler($context, request)).await
            })*
            $($arms)*
        }
    };
}

/// The result of a handler of `R`.
pub type ResponseTo<R> = Result<<R as PeerRequest>::Response>;

/// An error has the same encoding for every request.
pub fn encode_error(error: RequestError) -> Bytes {
    encode(&Result::<()>::Err(error))
}

pub fn decode_response<R: PeerRequest>(response: &[u8]) -> Result<R::Response> {
    decode(response).map_err(|error| {
        RequestError::timed_out(format!("malformed response from a peer: {error}"))
    })?
}

/// Defines the enum of a service's requests. Each ends with its variant number, and its fields can
/// have a `#[tag(NUMBER)]`. See [`forklog_encoding::wire_format`].
///
/// - `Name { fields } -> Response = 1;` also defines the struct `Name`, as a [`PeerRequest`].
/// - `Name { fields } = 2;` defines a message without a response.
/// - `Name(Type) = 3;` nests other requests.
macro_rules! define_requests {
    ($(#[$enum_meta:meta])* pub enum $service:ident {$(
        $(#[$meta:meta])*
        $name:ident $(($nested:ty))? $({$($fields:tt)*})? $(-> $response:ty)? = $number:tt;
    )*}) => {
        $(#[$enum_meta])*
        #[forklog_encoding::wire_format]
        pub enum $service {
            $($(#[$meta])* $name(define_requests!(@payload $name $($nested)?)) = $number,)*
        }
        $(
            define_requests!(@struct [$(#[$meta])*] $name $(($nested))? $({$($fields)*})?);

            impl From<define_requests!(@payload $name $($nested)?)> for $service {
                fn from(request: define_requests!(@payload $name $($nested)?)) -> Self {
                    Self::$name(request)
                }
            }

            $(impl $crate::protocol::PeerRequest for $name {
                type Service = $service;
                type Response = $response;
            })?
        )*
    };
    (@payload $name:ident) => { $name };
    (@payload $name:ident $nested:ty) => { $nested };
    (@struct $attributes:tt $name:ident ($nested:ty)) => {};
    (@struct [$($attributes:tt)*] $name:ident) => {
        $($attributes)*
        #[forklog_encoding::wire_format]
        pub struct $name;
    };
    (@struct [$($attributes:tt)*] $name:ident {
        $($(#[$($meta:tt)*])* $field:ident: $type:ty),* $(,)?
    }) => {
        $($attributes)*
        #[forklog_encoding::wire_format]
        pub struct $name { $($(#[$($meta)*])* pub $field: $type),* }
    };
}
pub(super) use define_requests;
