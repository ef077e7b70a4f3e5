//! Response encoding.

use bytes::{BufMut, BytesMut};
use kafka_protocol::protocol::{Encodable, HeaderVersion};

use super::{OutputBuffer, WireError};

/// A frame's length is an `i32`, and includes a header of up to 5 bytes.
const MAX_BODY_SIZE: usize = i32::MAX as usize - 5;

/// Appends a response frame to `output`. After an error, `output` is unchanged.
pub fn encode_response<T: Encodable + HeaderVersion>(
    output: &mut OutputBuffer,
    correlation_id: i32,
    version: i16,
    response: &T,
) -> Result<(), WireError> {
    let tail = output.get_tail_mut();
    let start = tail.len();
    let convert_error = |error| WireError::Encode(format!("{error:#}"));
    let size = response.compute_size(version).map_err(convert_error)?;
    if size > MAX_BODY_SIZE {
        return Err(WireError::Encode(format!("{size} bytes exceed the limit of {MAX_BODY_SIZE}")));
    }
    put_response_header(tail, correlation_id, T::header_version(version));
    if let Err(error) = response.encode(tail, version) {
        tail.truncate(start);
        return Err(convert_error(error));
    }
    let frame_size = tail.len() - start;
    set_frame_length(&mut tail[start..], frame_size);
    Ok(())
}

/// Writes a placeholder for the length prefix, then the response header.
pub(super) fn put_response_header(output: &mut BytesMut, correlation_id: i32, header_version: i16) {
    output.put_i32(0);
    output.put_i32(correlation_id);
    if header_version >= 1 {
        output.put_u8(0); // tagged field count
    }
}

/// Fills in the length prefix. `frame_size` includes the prefix.
pub(super) fn set_frame_length(frame: &mut [u8], frame_size: usize) {
    let length = i32::try_from(frame_size - 4).expect("response is less than 2 GiB");
    frame[..4].copy_from_slice(&length.to_be_bytes());
}
