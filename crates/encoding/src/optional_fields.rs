//! Fields that an encoded value can lack.
//!
//! serde cannot look ahead, so they ask the [`Decoder`](crate::decoder::Decoder) for a tuple struct
//! with a reserved name, which it answers like an option.

use std::fmt;
use std::marker::PhantomData;

use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Precedes a tag. It is no valid varint of up to 64 bits, so release 0.3 fails on it instead of reading
/// other values. Only raw bytes, floats and 128-bit integers can otherwise start with it.
pub(crate) const TAG_MARKER: [u8; 10] = [0xff; 10];
/// The tuple struct's length is the tag.
pub(crate) const TAGGED_FIELD_NAME: &str = "$forklog::tagged";
pub(crate) const TRAILING_FIELD_NAME: &str = "$forklog::trailing";

/// The `serde(with)` functions of a struct's tagged field.
#[doc(hidden)]
pub struct Tag<const TAG: u32>;

impl<const TAG: u32> Tag<TAG> {
    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            value.serialize(serializer)
        } else if *value == T::default() {
            serializer.serialize_unit()
        } else {
            (TAG_MARKER, TAG, value).serialize(serializer)
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if deserializer.is_human_readable() {
            return T::deserialize(deserializer);
        }
        let visitor = FieldVisitor(PhantomData);
        let value = deserializer.deserialize_tuple_struct(TAGGED_FIELD_NAME, TAG as usize, visitor);
        value.map(Option::unwrap_or_default)
    }
}

/// A variant's tagged field.
#[doc(hidden)]
pub struct Tagged<const TAG: u32, T>(pub T);

impl<const TAG: u32, T> Tagged<TAG, T> {
    pub fn into_value(self) -> T {
        self.0
    }
}

impl<const TAG: u32, T: Serialize + Default + PartialEq> Serialize for Tagged<TAG, &T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Tag::<TAG>::serialize(self.0, serializer)
    }
}

impl<'de, const TAG: u32, T: Deserialize<'de> + Default> Deserialize<'de> for Tagged<TAG, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Tag::<TAG>::deserialize(deserializer).map(Self)
    }
}

/// Returns `None` at the end of the input. It reads the untagged fields that release 0.3 appended to
/// checkpoint values.
pub fn deserialize_trailing<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    deserializer.deserialize_tuple_struct(TRAILING_FIELD_NAME, 0, FieldVisitor(PhantomData))
}

struct FieldVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for FieldVisitor<T> {
    type Value = Option<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an optional field, which only forklog_encoding decodes")
    }

    fn visit_none<E>(self) -> Result<Option<T>, E> {
        Ok(None)
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<Option<T>, D::Error> {
        T::deserialize(deserializer).map(Some)
    }
}
