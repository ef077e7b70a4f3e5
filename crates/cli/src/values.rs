//! Durations, times and sizes as people write and read them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub use forklog_api::format_time_ms;
use forklog_client::StartOffset;

/// The value of a topic config that has no limit.
const UNLIMITED: i64 = -1;

pub fn get_wall_time_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

/// Parses a duration such as `90s` or `1h30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    forklog_api::parse_duration(text)
        .map_err(|error| format!("expected a duration, such as 500ms, 10m or 7d: {error}"))
}

pub fn parse_duration_ms(text: &str) -> Result<i64, String> {
    Ok(parse_duration(text)?.as_millis() as i64)
}

/// Like [`parse_duration_ms`], but `unlimited`, `never` and `-1` give -1.
pub fn parse_duration_limit_ms(text: &str) -> Result<i64, String> {
    if is_unlimited(text) { Ok(UNLIMITED) } else { parse_duration_ms(text) }
}

/// Parses a size such as `4096`, `10GB` or `1GiB`. `unlimited` and `-1` give -1.
pub fn parse_size_limit(text: &str) -> Result<i64, String> {
    if is_unlimited(text) {
        return Ok(UNLIMITED);
    }
    let size = text.trim().parse::<bytesize::ByteSize>().ok();
    size.and_then(|size| size.as_u64().try_into().ok())
        .ok_or_else(|| "expected a size below 8 EiB, such as 4096, 10GB or 1GiB".into())
}

fn is_unlimited(text: &str) -> bool {
    matches!(text.trim(), "unlimited" | "never" | "-1")
}

/// Parses epoch milliseconds, an RFC 3339 time, or a time before now such as `-2h`.
fn parse_time_ms(text: &str) -> Result<i64, String> {
    forklog_api::parse_time(text, get_wall_time_ms())
}

/// Checks a time and keeps its text, so that the cluster's clock decides what `-2h` means.
pub fn parse_cluster_time(text: &str) -> Result<forklog_api::Time, String> {
    parse_time_ms(text).map(|_| forklog_api::Time(text.into()))
}

/// Returns the epoch milliseconds of `time`. One such as `-2h` counts from the cluster's present.
pub async fn resolve_time_ms(
    client: &forklog_client::Client,
    time: Option<&forklog_api::Time>,
) -> anyhow::Result<Option<i64>> {
    let Some(forklog_api::Time(text)) = time else { return Ok(None) };
    let cluster_time_ms = match text.trim_start().starts_with('-') {
        true => forklog_api::execute_admin!(client, ClusterStatus)?.time_ms,
        false => None,
    };
    let now_ms = cluster_time_ms.unwrap_or_else(get_wall_time_ms);
    forklog_api::parse_time(text, now_ms).map(Some).map_err(anyhow::Error::msg)
}

pub fn parse_start_offset(text: &str) -> Result<StartOffset, &'static str> {
    match (text, text.parse()) {
        ("start" | "beginning" | "earliest", _) => Ok(StartOffset::Earliest),
        ("end" | "latest", _) => Ok(StartOffset::Latest),
        (_, Ok(offset @ 0..)) => Ok(StartOffset::Offset(offset)),
        _ => Err("expected start, end or an offset"),
    }
}

pub fn parse_assignment(text: &str) -> Result<(String, String), String> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.trim().into(), value.trim().into()))
}

pub fn format_size(byte_count: u64) -> String {
    bytesize::ByteSize(byte_count).to_string()
}

/// Formats a negative duration as `unlimited`.
pub fn format_duration_ms(duration_ms: i64) -> String {
    match duration_ms.try_into() {
        Ok(duration_ms) => {
            humantime::format_duration(Duration::from_millis(duration_ms)).to_string()
        }
        Err(_) => "unlimited".into(),
    }
}

pub fn format_expiry(expires_at_ms: Option<i64>) -> String {
    expires_at_ms.map_or_else(|| "never".into(), format_time_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_durations_and_sizes() {
        assert_eq!(parse_duration_limit_ms("1h30m"), Ok(5_400_000));
        assert_eq!(parse_duration_limit_ms("never"), Ok(-1));
        assert_eq!(parse_size_limit("1KiB"), Ok(1024));
        assert_eq!(parse_size_limit("-1"), Ok(-1));
        for text in ["", "10", "-5s", "500000000000y", "18446744073709551615s 1000ms"] {
            assert!(parse_duration_limit_ms(text).is_err(), "{text:?}");
        }
        assert!(parse_size_limit("10EiB").is_err());
    }

    #[test]
    fn parses_absolute_and_relative_times() {
        assert_eq!(parse_time_ms("1970-01-01T00:00:01Z"), Ok(1000));
        assert_eq!(parse_time_ms("1234"), Ok(1234));
        let earliest_ms = get_wall_time_ms() - 7_200_000;
        let time_ms = parse_time_ms("-2h").unwrap();
        assert!((earliest_ms..=get_wall_time_ms() - 7_200_000).contains(&time_ms));
        assert!(parse_time_ms("2h").unwrap_err().contains("-2h"));
    }

    #[test]
    fn formats_times_outside_the_calendar_as_numbers() {
        assert_eq!(format_time_ms(1000), "1970-01-01T00:00:01Z");
        assert_eq!(format_time_ms(-1), "-1");
        assert_eq!(format_time_ms(i64::MAX), i64::MAX.to_string());
    }
}
