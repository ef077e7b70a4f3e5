//! Encodes the column `headers`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

use crate::engine::MAX_VALUE_BYTES;

/// A header takes this much besides its name and its value, so a value's size also bounds the map.
const HEADER_OVERHEAD_BYTES: usize = 20;

#[derive(Serialize)]
#[serde(untagged)]
enum Field<'a> {
    Text(&'a str),
    Bytes { base64: String },
}

fn decode_field(bytes: &[u8]) -> Field<'_> {
    let encode = |_| Field::Bytes { base64: BASE64_STANDARD.encode(bytes) };
    str::from_utf8(bytes).map_or_else(encode, Field::Text)
}

struct BoundedOutput(Vec<u8>);

impl io::Write for BoundedOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.0.len() + bytes.len() <= MAX_VALUE_BYTES {
            true => self.0.write(bytes),
            false => Err(io::ErrorKind::OutOfMemory.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns a JSON object, or `None` if the headers exceed [`MAX_VALUE_BYTES`].
pub(crate) fn encode_headers<'a>(
    headers: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> Option<Vec<u8>> {
    let (mut fields, mut remaining_bytes) = (BTreeMap::new(), MAX_VALUE_BYTES);
    for (name, value) in headers {
        let size = HEADER_OVERHEAD_BYTES + name.len() + value.map_or(0, <[u8]>::len);
        remaining_bytes = remaining_bytes.checked_sub(size)?;
        let name = match decode_field(name) {
            Field::Text(name) => Cow::from(name),
            bytes => serde_json::to_string(&bytes).ok()?.into(),
        };
        fields.insert(name, value.map(decode_field));
    }
    let mut output = BoundedOutput(Vec::new());
    serde_json::to_writer(&mut output, &fields).ok()?;
    Some(output.0)
}
