//! A point in time as a user writes it.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize};
use serde_untagged::UntaggedEnumVisitor;
use utoipa::openapi::schema::{ObjectBuilder, OneOfBuilder, Type};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::parse_timestamp;

pub const TIME_DESCRIPTION: &str = "Epoch milliseconds, an RFC 3339 time such as \
    2030-01-31T08:00:00Z, or a time before now such as -2h.";

/// The unparsed text of a time, so that the cluster's clock decides what `-2h` means, and a
/// repeated request stays the same. In JSON it can also be a number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Time(pub String);

/// Parses epoch milliseconds, an RFC 3339 time, or a time before `now_ms` such as `-2h`.
pub fn parse_time(text: &str, now_ms: i64) -> Result<i64, String> {
    let Some(age) = text.trim().strip_prefix('-') else {
        return parse_timestamp(text)
            .map_err(|error| format!("{error}; a time before now is written like -2h"));
    };
    let age = humantime::parse_duration(age).map_err(|error| {
        format!("expected a time before now, such as -2h or -90s: {:.80}", error.to_string())
    })?;
    Ok(now_ms.saturating_sub(age.as_millis().try_into().unwrap_or(i64::MAX)).max(0))
}

impl From<i64> for Time {
    fn from(time_ms: i64) -> Self {
        Self(time_ms.to_string())
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return String::deserialize(deserializer).map(Self);
        }
        UntaggedEnumVisitor::new()
            .expecting("a time, such as -2h or 2030-01-31T08:00:00Z")
            .i64(|time_ms| Ok(time_ms.into()))
            .string(|text| Ok(Self(text.to_owned())))
            .deserialize(deserializer)
    }
}

impl PartialSchema for Time {
    fn schema() -> RefOr<Schema> {
        OneOfBuilder::new()
            .description(Some(TIME_DESCRIPTION))
            .item(ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0)))
            .item(ObjectBuilder::new().schema_type(Type::String))
            .into()
    }
}

impl ToSchema for Time {
    fn name() -> Cow<'static, str> {
        "Time".into()
    }
}
