//! A deserializer of postcard's format that can look ahead for optional fields. postcard itself
//! decodes the scalars.

use serde::Deserialize;
use serde::de::{self, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, Visitor};

use crate::DecodeError;
use crate::optional_fields::{TAG_MARKER, TAGGED_FIELD_NAME, TRAILING_FIELD_NAME};

type Result<T> = std::result::Result<T, DecodeError>;

pub(crate) struct Decoder<'de> {
    input: &'de [u8],
    /// Only in debug builds, which refuse types with an ambiguous encoding: the tags that were absent
    /// at the latest position that lacked one, each with the length of `input` there.
    absent_tags: Vec<(usize, u32)>,
}

impl<'de> Decoder<'de> {
    #[inline]
    pub fn new(input: &'de [u8]) -> Self {
        Self { input, absent_tags: Vec::new() }
    }

    #[inline]
    pub fn into_remainder(self) -> &'de [u8] {
        self.assert_raw_bytes_are_unambiguous();
        self.input
    }

    #[inline]
    fn assert_raw_bytes_are_unambiguous(&self) {
        debug_assert!(
            self.input.is_empty() || self.absent_tags.iter().all(|tag| tag.0 != self.input.len()),
            "a byte, a float or a 128-bit integer directly follows a tagged field"
        );
    }

    #[inline]
    fn read_value<T: Deserialize<'de>>(&mut self) -> Result<T> {
        let value;
        (value, self.input) = postcard::take_from_bytes(self.input).map_err(DecodeError::custom)?;
        Ok(value)
    }

    /// Reads a scalar that can start with any bytes.
    #[inline]
    fn read_raw<T: Deserialize<'de>>(&mut self) -> Result<T> {
        self.assert_raw_bytes_are_unambiguous();
        self.read_value()
    }

    /// Reads a scalar that starts with a varint or a boolean.
    #[inline]
    fn read_untagged<T: Deserialize<'de>>(&mut self) -> Result<T> {
        match self.input.starts_with(&TAG_MARKER) {
            true => Err(DecodeError::custom("a field has an unknown tag")),
            false => self.read_value(),
        }
    }

    /// Consumes `tag` and its marker, if they are next.
    #[inline]
    fn consume_tag(&mut self, tag: u32) -> Result<bool> {
        if let Some(input) = self.input.strip_prefix(&TAG_MARKER) {
            let (next_tag, input) =
                postcard::take_from_bytes::<u32>(input).map_err(DecodeError::custom)?;
            if next_tag == tag {
                self.input = input;
                return Ok(true);
            }
        }
        if cfg!(debug_assertions) {
            let length = self.input.len();
            self.absent_tags.retain(|(other_length, _)| *other_length == length);
            assert!(
                !self.absent_tags.contains(&(length, tag)),
                "two values that start at the same byte both have a field with the tag {tag}"
            );
            self.absent_tags.push((length, tag));
        }
        Ok(false)
    }
}

macro_rules! deserialize_scalars {
    ($read:ident: $($deserialize:ident $visit:ident),*) => {$(
        #[inline]
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.$read()?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = DecodeError;

    deserialize_scalars!(read_raw:
        deserialize_u8 visit_u8, deserialize_i8 visit_i8,
        deserialize_u128 visit_u128, deserialize_i128 visit_i128,
        deserialize_f32 visit_f32, deserialize_f64 visit_f64
    );
    deserialize_scalars!(read_untagged:
        deserialize_bool visit_bool, deserialize_char visit_char,
        deserialize_u16 visit_u16, deserialize_i16 visit_i16,
        deserialize_u32 visit_u32, deserialize_i32 visit_i32,
        deserialize_u64 visit_u64, deserialize_i64 visit_i64,
        deserialize_str visit_borrowed_str, deserialize_string visit_borrowed_str,
        deserialize_bytes visit_borrowed_bytes, deserialize_byte_buf visit_borrowed_bytes
    );
    serde::forward_to_deserialize_any!(identifier ignored_any);

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(DecodeError::custom("the encoding is not self-describing"))
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.read_value()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Elements { remaining_count: self.read_untagged()?, decoder: self })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_map(Elements { remaining_count: self.read_untagged()?, decoder: self })
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Elements { remaining_count: length, decoder: self })
    }

    #[inline]
    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        let is_present = match name {
            TAGGED_FIELD_NAME => self.consume_tag(length as u32)?,
            TRAILING_FIELD_NAME => !self.input.is_empty(),
            _ => return self.deserialize_tuple(length, visitor),
        };
        if is_present { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_enum(self)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = DecodeError;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let index: u32 = self.read_untagged()?;
        seed.deserialize(index.into_deserializer()).map(|variant| (variant, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Decoder<'de> {
    type Error = DecodeError;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    remaining_count: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = DecodeError;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// A length that exceeds the input must not size an allocation.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_count).filter(|count| *count <= self.decoder.input.len())
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = DecodeError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }
}
