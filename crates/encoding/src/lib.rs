//! The binary encoding of commands, checkpoints and peer messages: postcard, with explicit variant
//! numbers and optional tagged fields.

mod decoder;
mod optional_fields;

/// Implements `Serialize` and `Deserialize`, instead of their derives. It precedes other attributes.
///
/// - Each variant of an enum has `= NUMBER`. With `#[wire_format(json)]`, JSON has its name.
/// - A named field with `#[tag(NUMBER)]` is encoded only if it differs from its `Default`, so
///   adding one changes no existing bytes. Tagged fields move before the others, also for derives
///   and in JSON.
///
/// ```
/// #[forklog_encoding::wire_format]
/// enum Command {
///     Drop { name: String, #[tag(1)] is_recursive: bool } = 8,
/// }
/// ```
///
/// A duplicate number or tag does not compile.
///
/// ```compile_fail
/// #[forklog_encoding::wire_format]
/// enum Command { Create = 8, Drop = 8 }
/// ```
///
/// ```compile_fail
/// #[forklog_encoding::wire_format]
/// struct Topic { #[tag(1)] is_internal: bool, #[tag(1)] is_closed: bool }
/// ```
pub use forklog_encoding_macros::wire_format;
use serde::de::{Error as _, SeqAccess};
use serde::{Deserialize, Serialize};

use self::decoder::Decoder;
pub use self::optional_fields::{Tag, Tagged, deserialize_trailing};

pub type DecodeError = serde::de::value::Error;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every encoded sequence has a known length")
}

/// Ignores any bytes after the value.
pub fn decode<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Result<T, DecodeError> {
    T::deserialize(&mut Decoder::new(bytes))
}

/// Also returns the bytes after the value.
pub fn decode_prefix<'de, T: Deserialize<'de>>(
    bytes: &'de [u8],
) -> Result<(T, &'de [u8]), DecodeError> {
    let mut decoder = Decoder::new(bytes);
    Ok((T::deserialize(&mut decoder)?, decoder.into_remainder()))
}

/// Returns the next of `elements`, which must exist.
#[inline]
pub fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| A::Error::custom("the sequence has too few elements"))
}
