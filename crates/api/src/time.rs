//! A duration and a point in time as a user writes them.

use std::borrow::Cow;
use std::time::{Duration, UNIX_EPOCH};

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

/// Formats a time in RFC 3339 if it can be, and otherwise as epoch milliseconds.
pub fn format_time_ms(time_ms: i64) -> String {
    const YEAR_10000_MS: i64 = 253_402_300_800_000;
    if !(0..YEAR_10000_MS).contains(&time_ms) {
        return time_ms.to_string();
    }
    let time = UNIX_EPOCH + Duration::from_millis(time_ms as u64);
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Parses a duration such as `90s` or `1h30m`, of at most `i64::MAX` milliseconds.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    const MAX_DURATION: Duration = Duration::from_millis(i64::MAX as u64);
    let (mut rest, mut total) = (text.trim(), Duration::ZERO);
    // `humantime` panics if several terms add up to exactly 2^64 seconds, so it gets one at a time.
    loop {
        let unit_and_later_terms = rest.trim_start_matches(|c: char| !c.is_alphabetic());
        let later_terms = unit_and_later_terms.trim_start_matches(|c: char| !c.is_ascii_digit());
        let term = humantime::parse_duration(&rest[..rest.len() - later_terms.len()]);
        total = total.saturating_add(term.map_err(|error| format!("{:.80}", error.to_string()))?);
        if total > MAX_DURATION {
            return Err(format!("the duration exceeds {} ms", i64::MAX));
        }
        if later_terms.is_empty() {
            return Ok(total);
        }
        rest = later_terms;
    }
}

/// Parses epoch milliseconds, an RFC 3339 time, or a time before `now_ms` such as `-2h`.
pub fn parse_time(text: &str, now_ms: i64) -> Result<i64, String> {
    let Some(age) = text.trim().strip_prefix('-') else {
        return parse_timestamp(text)
            .map_err(|error| format!("{error}; a time before now is written like -2h"));
    };
    let age = parse_duration(age)
        .map_err(|error| format!("expected a time before now, such as -2h or -90s: {error}"))?;
    Ok(now_ms.saturating_sub(age.as_millis() as i64).max(0))
}

/// Whether the result of [`parse_time`] for `text` depends on `now_ms`.
pub fn is_relative_time(text: &str) -> bool {
    text.trim().starts_with('-')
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_terms_that_add_up_to_the_limit_of_duration() {
        for text in ["-18446744073709551615s 1000ms", "-500ms 18446744073709551615.5s"] {
            assert!(parse_time(text, 0).unwrap_err().contains("exceeds"), "{text}");
        }
    }

    #[test]
    fn parses_every_short_text_as_humantime_does() {
        const TOKENS: [&str; 10] = ["", "1", "30", ".", " ", "h", "ms", "µs", "x", "-"];
        for index in 0..TOKENS.len().pow(5) {
            let get_token = |power| TOKENS[index / TOKENS.len().pow(power) % TOKENS.len()];
            let text = String::from_iter((0..5).map(get_token));
            let expected = humantime::parse_duration(text.trim()).ok();
            assert_eq!(parse_duration(&text).ok(), expected, "{text:?}");
        }
    }
}
