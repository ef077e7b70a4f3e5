//! Request decoding with bounded memory.

use std::cell::Cell;
use std::ops::Range;

use bytes::{Buf, Bytes, TryGetError};
use kafka_protocol::messages::{ApiKey, RequestHeader};
use kafka_protocol::protocol::Decodable;
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

use super::WireError;

/// Limit on the elements of all arrays in one request, such as topics plus partitions.
pub const MAX_REQUEST_ELEMENTS: usize = 100_000;
/// An unknown tagged field can allocate a B-tree node, which is as large as this many elements.
const TAGGED_FIELD_COST: usize = 4;

/// Decodes the header of a request and leaves its body in `frame`.
///
/// For an unknown API key or version, it decodes the fields that all headers share (API key,
/// version, correlation ID, and the client ID if it is readable), so that the caller can reply.
pub fn decode_request_header(frame: &mut Bytes) -> Result<RequestHeader, WireError> {
    let Some(mut prefix) = frame.get(..8) else {
        let size = frame.len();
        return Err(WireError::Malformed(format!("{size} bytes are too few for a request header")));
    };
    let (api_key, version, correlation_id) = (prefix.get_i16(), prefix.get_i16(), prefix.get_i32());
    if let Ok(key) = ApiKey::try_from(api_key)
        && (0..=key.valid_versions().max).contains(&version)
    {
        return decode_request(frame, key.request_header_version(version));
    }
    Ok(decode_request(frame, 1).unwrap_or_else(|_| {
        RequestHeader::default()
            .with_request_api_key(api_key)
            .with_request_api_version(version)
            .with_correlation_id(correlation_id)
    }))
}

/// Decodes a request body. Strings and byte fields refer to `body` and are not copied.
///
/// Memory is allocated only for array elements: at most one for each byte of `body`, and at most
/// [`MAX_REQUEST_ELEMENTS`] in all, which is under 20 MB for every request type.
pub fn decode_request<T: Decodable>(body: &mut Bytes, version: i16) -> Result<T, WireError> {
    Ok(decode_and_count_elements(body, version)?.0)
}

/// Like [`decode_request`], and also returns the number of array elements that it allocated.
pub fn decode_and_count_elements<T: Decodable>(
    body: &mut Bytes,
    version: i16,
) -> Result<(T, usize), WireError> {
    let mut input =
        MeteredInput { bytes: body, last_integer: LastInteger::Other, element_count: Cell::new(0) };
    let request = T::decode(&mut input, version).map_err(|error| {
        if input.element_count.get() > MAX_REQUEST_ELEMENTS {
            WireError::TooManyElements
        } else {
            WireError::Malformed(format!("{error:#}"))
        }
    })?;
    Ok((request, input.element_count.get()))
}

/// The integer that the decoder read last, if it can be a length.
#[derive(Clone, Copy, PartialEq)]
enum LastInteger {
    Int32(i32),
    /// `shift` is the position of the next 7 bits, or 0 if the varint is complete.
    Varint {
        value: u32,
        shift: u32,
    },
    Other,
}

/// An input that counts the array elements that `kafka-protocol` is about to allocate.
///
/// That decoder reads an array's length, compares it with `remaining()`, and reserves that many
/// elements. Every read method that it uses is overridden here, so this comparison is the only
/// caller of `remaining()`, which charges the length and reports it, or 0 to refuse the array.
/// `tests/decode.rs` checks these assumptions with a counting allocator.
struct MeteredInput<'a> {
    bytes: &'a mut Bytes,
    last_integer: LastInteger,
    element_count: Cell<usize>,
}

impl MeteredInput<'_> {
    /// Returns whether the request is still within the limit.
    fn charge_elements(&self, count: usize) -> bool {
        self.element_count.set(self.element_count.get().saturating_add(count));
        self.element_count.get() <= MAX_REQUEST_ELEMENTS
    }
}

macro_rules! forward_reads {
    ($($method:ident -> $value:ty),*) => {$(
        fn $method(&mut self) -> Result<$value, TryGetError> {
            self.last_integer = LastInteger::Other;
            self.bytes.$method()
        }
    )*};
}

impl Buf for MeteredInput<'_> {
    fn remaining(&self) -> usize {
        let length = match self.last_integer {
            LastInteger::Int32(length) => usize::try_from(length).unwrap_or(0),
            LastInteger::Varint { value, .. } => value.saturating_sub(1) as usize,
            LastInteger::Other => 0,
        };
        if length <= self.bytes.len() && self.charge_elements(length) { length } else { 0 }
    }

    fn chunk(&self) -> &[u8] {
        self.bytes
    }

    fn advance(&mut self, byte_count: usize) {
        self.bytes.advance(byte_count);
    }

    fn try_get_u8(&mut self) -> Result<u8, TryGetError> {
        let byte = self.bytes.try_get_u8()?;
        let (value, shift) = match self.last_integer {
            LastInteger::Varint { value, shift: shift @ 1.. } => (value, shift),
            _ => (0, 0),
        };
        let value = value | u32::from(byte & 0x7f) << shift;
        let shift = if byte >= 0x80 { shift + 7 } else { 0 };
        // No request needs a 5-byte varint, whose last byte could not be told from the next one's first.
        if shift == 28 {
            return Err(TryGetError { requested: 5, available: 4 });
        }
        self.last_integer = LastInteger::Varint { value, shift };
        Ok(byte)
    }

    fn try_get_i32(&mut self) -> Result<i32, TryGetError> {
        let value = self.bytes.try_get_i32()?;
        self.last_integer = LastInteger::Int32(value);
        Ok(value)
    }

    fn try_copy_to_slice(&mut self, target: &mut [u8]) -> Result<(), TryGetError> {
        self.last_integer = LastInteger::Other;
        self.bytes.try_copy_to_slice(target)
    }

    forward_reads!(
        try_get_i8 -> i8, try_get_i16 -> i16, try_get_u16 -> u16, try_get_u32 -> u32,
        try_get_i64 -> i64, try_get_f64 -> f64
    );
}

impl ByteBuf for MeteredInput<'_> {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.bytes.slice(range)
    }

    fn get_bytes(&mut self, size: usize) -> Bytes {
        self.bytes.split_to(size)
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        // The varint before a tagged field is its size; before a compact string, its size plus 1.
        let is_tagged_field = matches!(
            self.last_integer, LastInteger::Varint { value, .. } if value as usize == size
        );
        if is_tagged_field && !self.charge_elements(TAGGED_FIELD_COST) {
            return Err(NotEnoughBytesError);
        }
        self.last_integer = LastInteger::Other;
        self.bytes.try_get_bytes(size)
    }
}
