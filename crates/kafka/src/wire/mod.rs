//! Framing, request decoding and response encoding.

mod decode;
mod encode;
mod fetch;
mod frame;
mod output;

pub use decode::{
    MAX_REQUEST_ELEMENTS, decode_and_count_elements, decode_request, decode_request_header,
};
pub use encode::encode_response;
pub use fetch::{FIRST_FETCH_TOPIC_ID_VERSION, FetchedPartition, encode_fetch_response};
pub use frame::FrameReader;
pub use output::OutputBuffer;

/// Why a message could not be decoded or encoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("malformed request: {0}")]
    Malformed(String),
    #[error("request has more than {MAX_REQUEST_ELEMENTS} array elements")]
    TooManyElements,
    #[error("cannot encode response: {0}")]
    Encode(String),
}
