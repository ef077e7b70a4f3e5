//! Requests for the records of one partition.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_api::{PageLimits, RecordPage};
use forklog_core::ShardId;
use forklog_core::shard::LogSource;
use serde::{Deserialize, Serialize};

use super::filter::Filter;
use super::typing::define_requests;
use crate::traffic_class::TrafficClass;

define_requests! {
    /// Each is sent inside a [`PartitionRequest`].
    pub enum RecordRequest {
        ScanPartition { scan: Scan } -> RecordPage = 0;
        /// Waits until the partition may have a record at `offset`, for `wait_ms` at most.
        AwaitRecord { offset: i64, wait_ms: u32 } -> () = 1;
        /// Also sends the page's `is_stopped`.
        ScanContinuous { scan: Scan } -> (RecordPage, bool) = 2;
        /// Passes the matching records of a first part of `offsets` to `reducer`.
        ReduceRecords { offsets: Range<i64>, filter: Filter, reducer: Reducer } -> ReducedPage = 16;
    }
}

#[derive(Serialize, Deserialize)]
pub struct PartitionRequest<R> {
    pub address: PartitionAddress,
    pub request: R,
}

/// A partition of a topic or fork, and on whose behalf it is used.
#[derive(Clone, Serialize, Deserialize)]
pub struct PartitionAddress {
    pub class: TrafficClass,
    pub principal_key: u64,
    pub shard_id: ShardId,
    pub source: Arc<LogSource>,
    /// A fork existed at this catalog index. It is 0 for a topic.
    pub catalog_index: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    /// `None` is the partition's start. A negative offset counts from its end.
    pub offset: Option<i64>,
    pub end_offset: Option<i64>,
    pub filter: Filter,
    pub limits: PageLimits,
    pub max_scan_bytes: u64,
    /// Skips the records that a continuous fork inherits.
    pub is_own_only: bool,
}

#[forklog_encoding::wire_format]
#[derive(Clone)]
pub enum Reducer {
    /// The output has the offset and the digests of each record.
    Digests = 0,
    /// The output is that of `forklog_query::evaluate_fragment`.
    Fragment { sql: String } = 1,
}

#[forklog_encoding::wire_format]
pub struct ReducedPage {
    pub next_offset: i64,
    pub scanned_bytes: u64,
    pub output: Bytes,
}
