//! JSON fields that programs for release 0.4 read under their former names.

/// Implements `Serialize` and `Deserialize` for a type that derives them with `remote = "Self"`. Its
/// JSON also has each `$field` as `$deprecated`.
macro_rules! add_deprecated_names {
    ($type:ty { $($deprecated:ident: $field:ident),+ }) => {
        impl Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                #[derive(Serialize)]
                struct AllNames<'a> {
                    #[serde(flatten, serialize_with = "serialize_fields")]
                    fields: &'a $type,
                    $($deprecated: i64),+
                }
                fn serialize_fields<S: serde::Serializer>(
                    fields: &$type,
                    serializer: S,
                ) -> Result<S::Ok, S::Error> {
                    <$type>::serialize(fields, serializer)
                }
                if !serializer.is_human_readable() {
                    return serialize_fields(self, serializer);
                }
                AllNames { fields: self, $($deprecated: self.$field),+ }.serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$type>::deserialize(deserializer)
            }
        }
    };
}

pub(crate) use add_deprecated_names;
