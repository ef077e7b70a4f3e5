//! The conditions of a filtered read.

use std::ops::RangeInclusive;

use forklog_api::{Blob, RecordFilter, Time, parse_time};
use forklog_kafka::records::{Record, RecordHeader};
use forklog_storage::BlockQuery;
use serde::{Deserialize, Serialize};

use crate::error::{RequestError, Result};

const MAX_HEADER_CONDITION_COUNT: usize = 16;
const ALL_TIMESTAMPS: RangeInclusive<i64> = i64::MIN..=i64::MAX;

/// A [`RecordFilter`] whose times are parsed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    key: Option<Blob>,
    headers: Vec<(Blob, Option<Blob>)>,
    pub timestamps: RangeInclusive<i64>,
}

impl Filter {
    pub const ALL: Self = Self { key: None, headers: Vec::new(), timestamps: ALL_TIMESTAMPS };

    pub fn parse(filter: RecordFilter, now_ms: i64) -> Result<Self> {
        let RecordFilter { key, headers, since, until } = filter;
        if headers.len() > MAX_HEADER_CONDITION_COUNT {
            return Err(RequestError::invalid_request(format!(
                "a filter names at most {MAX_HEADER_CONDITION_COUNT} headers, but this one names {}",
                headers.len()
            )));
        }
        let parse = |name: &str, time: Option<Time>| {
            let time_ms = time.map(|time| parse_time(&time.0, now_ms)).transpose();
            time_ms.map_err(|error| RequestError::invalid_request(format!("{name}: {error}")))
        };
        let first_ms = parse("since", since)?.unwrap_or(i64::MIN);
        let last_ms = parse("until", until)?.map_or(i64::MAX, |until_ms| until_ms - 1);
        Ok(Self { key, headers, timestamps: first_ms..=last_ms })
    }

    /// Returns `None` if the summaries of blocks cannot help.
    pub fn create_block_query(&self) -> Option<BlockQuery> {
        (self.key.is_some() || self.timestamps != ALL_TIMESTAMPS)
            .then(|| BlockQuery::new(self.key.as_deref(), self.timestamps.clone()))
    }

    pub fn matches(&self, record: &Record) -> bool {
        let has_header = |(name, value): &(Blob, Option<Blob>)| {
            record.headers.clone().any(|header: RecordHeader| {
                header.key == &name[..] && (value.is_none() || header.value == value.as_deref())
            })
        };
        (self.key.is_none() || record.key == self.key.as_deref())
            && self.timestamps.contains(&record.timestamp)
            && self.headers.iter().all(has_header)
    }
}
