//! Records as the HTTP API, MCP and the administration requests carry them.

use std::borrow::Cow;
use std::cell::Cell;
use std::fmt;

use base64::display::Base64Display;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::de::{self, MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::schema::{AdditionalProperties, ObjectBuilder, OneOfBuilder, Type};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

pub const MAX_APPEND_RECORD_COUNT: usize = 100_000;
const BASE64_FIELD: &str = "base64";

/// A key, a value or a part of a header. In JSON it is a string if it is valid UTF-8, and otherwise
/// `{"base64": "..."}`, as is text with many control characters. Binary formats carry the bytes themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Blob(pub Bytes);

impl Blob {
    pub fn from_base64(text: &str) -> Result<Self, String> {
        let bytes = BASE64_STANDARD.decode(text);
        bytes.map(|bytes| Self(bytes.into())).map_err(|error| format!("invalid base64: {error}"))
    }

    /// Copies at most `max_length` bytes. Text is cut between characters, so that it stays text.
    pub fn copy_prefix(bytes: &[u8], max_length: usize) -> Self {
        let length = match bytes.len() > max_length {
            true => str::from_utf8(bytes).map_or(max_length, |s| s.floor_char_boundary(max_length)),
            false => bytes.len(),
        };
        bytes[..length].into()
    }
}

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(bytes))
    }
}

impl From<String> for Blob {
    fn from(text: String) -> Self {
        Self(text.into())
    }
}

impl std::ops::Deref for Blob {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

thread_local! {
    static ALLOWS_LONG_ESCAPES: Cell<bool> = const { Cell::new(false) };
}

/// While `serialize` runs, every [`Blob`] that is UTF-8 is a string. It suits a client, whose output
/// counts against no node's memory.
pub fn allow_long_escapes<T>(serialize: impl FnOnce() -> T) -> T {
    let was_allowed = ALLOWS_LONG_ESCAPES.replace(true);
    let result = serialize();
    ALLOWS_LONG_ESCAPES.set(was_allowed);
    result
}

/// Whether the escapes of the form `\u0000` would add more than Base64 does, and over 16 KiB.
fn has_long_escapes(bytes: &[u8]) -> bool {
    let is_escaped = |byte: &&u8| matches!(byte, 0..=7 | 11 | 14..=31);
    5 * bytes.iter().filter(is_escaped).count() > (bytes.len() / 3).max(16 << 10)
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return serializer.serialize_bytes(self);
        }
        if let Ok(text) = str::from_utf8(self)
            && (ALLOWS_LONG_ESCAPES.get() || !has_long_escapes(self))
        {
            return serializer.serialize_str(text);
        }
        let mut map = serializer.serialize_map(Some(1))?;
        map.serialize_entry(
            BASE64_FIELD,
            &format_args!("{}", Base64Display::new(self, &BASE64_STANDARD)),
        )?;
        map.end()
    }
}

struct BlobVisitor;

impl<'de> Visitor<'de> for BlobVisitor {
    type Value = Blob;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(r#"a string, or {"base64": "..."} for binary data"#)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Blob, E> {
        Ok(text.as_bytes().into())
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Blob, M::Error> {
        let other_object = || {
            de::Error::custom(
                r#"an object here must be {"base64": "..."}; send a JSON document as a string"#,
            )
        };
        if map.next_key::<String>()?.as_deref() != Some(BASE64_FIELD) {
            return Err(other_object());
        }
        let blob = Blob::from_base64(&map.next_value::<String>()?).map_err(de::Error::custom)?;
        map.next_key::<de::IgnoredAny>()?.map_or(Ok(blob), |_| Err(other_object()))
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_any(BlobVisitor),
            false => Bytes::deserialize(deserializer).map(Self),
        }
    }
}

impl PartialSchema for Blob {
    fn schema() -> RefOr<Schema> {
        let create_string = || ObjectBuilder::new().schema_type(Type::String);
        let base64_pattern =
            "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$";
        let binary = ObjectBuilder::new()
            .property(BASE64_FIELD, create_string().pattern(Some(base64_pattern)))
            .required(BASE64_FIELD)
            .additional_properties(Some(AdditionalProperties::FreeForm(false)));
        OneOfBuilder::new()
            .description(Some("UTF-8 text as a string, or any bytes in standard base64."))
            .item(create_string())
            .item(binary)
            .into()
    }
}

impl ToSchema for Blob {
    fn name() -> Cow<'static, str> {
        "Blob".into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub key: Blob,
    pub value: Option<Blob>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    pub partition: u32,
    pub offset: i64,
    pub timestamp_ms: i64,
    pub key: Option<Blob>,
    pub value: Option<Blob>,
    /// The length of the whole value in bytes, also if `max_value_bytes` has cut `value`.
    pub value_size: u32,
    pub headers: Vec<Header>,
}

impl Record {
    /// What the record counts toward the byte limit of a page.
    pub fn get_size(&self) -> usize {
        if self.is_placeholder() {
            return self.value_size as usize;
        }
        let get_length = |blob: &Option<Blob>| blob.as_ref().map_or(0, |blob| blob.len());
        let headers = self.headers.iter().map(|h| h.key.len() + get_length(&h.value));
        Self::compute_size(get_length(&self.key) + get_length(&self.value), headers)
    }

    /// [`Self::get_size`] from the length of the key and the value, and that of each header.
    pub fn compute_size(
        content_length: usize,
        header_lengths: impl Iterator<Item = usize>,
    ) -> usize {
        /// About the JSON of a record, or of a header, without its fields' contents.
        const OVERHEAD_BYTES: [usize; 2] = [112, 24];
        OVERHEAD_BYTES[0]
            + content_length
            + header_lengths.map(|length| OVERHEAD_BYTES[1] + length).sum::<usize>()
    }

    /// Between nodes, a record without a value but with a `value_size` stands for a large record of
    /// that [size](Self::get_size). No client receives one.
    pub fn is_placeholder(&self) -> bool {
        self.value.is_none() && self.value_size > 0
    }
}

/// A record to append.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRecord {
    pub key: Option<Blob>,
    pub value: Option<Blob>,
    #[serde(default)]
    pub headers: Vec<Header>,
    /// Epoch milliseconds. The default is the cluster's time.
    #[schema(minimum = 0)]
    pub timestamp_ms: Option<i64>,
}

/// Stops at the limit, since a parsed empty record is 30 times as large as its JSON.
pub fn deserialize_new_records<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<NewRecord>, D::Error> {
    struct RecordsVisitor;

    impl<'de> Visitor<'de> for RecordsVisitor {
        type Value = Vec<NewRecord>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            write!(formatter, "a list of at most {MAX_APPEND_RECORD_COUNT} records")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
            let mut records = Vec::new();
            while let Some(record) = items.next_element()? {
                if records.len() == MAX_APPEND_RECORD_COUNT {
                    return Err(de::Error::invalid_value(de::Unexpected::Other("more"), &self));
                }
                records.push(record);
            }
            Ok(records)
        }
    }
    deserializer.deserialize_seq(RecordsVisitor)
}
