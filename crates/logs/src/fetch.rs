//! What a fetch asks about each of its partitions, and what it learns.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_cluster::Result;
use forklog_cluster::protocol::PartitionAddress;
use forklog_core::shard::{LogSource, ReadError, Shard};
use forklog_replication::Lease;

use crate::continuous_watchers::ChangeFlags;
use crate::read_plan::{Isolation, ReadPlan};
use crate::watchers::Subscriber;

/// Orders the arrival of a request against the confirmations that a replay node has begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadTicket(pub u64);

#[derive(Clone, Debug)]
pub struct ReadableOffsets {
    pub range: Range<i64>,
    /// The last stable offset, unless it is the end of `range`.
    pub unstable_offset: Option<i64>,
    /// The log is a stopped fork.
    pub is_stopped: bool,
}

impl ReadableOffsets {
    #[inline]
    pub fn read(shard: &Shard, source: &LogSource, catalog_index: u64) -> Result<Self, ReadError> {
        let range = shard.get_offsets(source, catalog_index)?;
        let unstable_offset = shard.find_unstable_offset(source, &range);
        Ok(Self { range, unstable_offset, is_stopped: shard.find_stop_offset(source).is_some() })
    }

    /// Where a reader with `isolation` stops.
    pub fn get_end_offset(&self, isolation: Isolation) -> i64 {
        let stable_end = self.unstable_offset.filter(|_| isolation == Isolation::ReadCommitted);
        stable_end.unwrap_or(self.range.end)
    }
}

pub struct SlotRead {
    pub slot_index: u32,
    pub address: PartitionAddress,
    pub fetch_offset: i64,
    pub max_bytes: usize,
    /// The previous read of the slot ended at `fetch_offset`.
    pub is_continuation: bool,
    /// Present unless the log is watched already.
    pub watch_token: Option<Weak<()>>,
    /// From `LogReader::confirm_follower`, for this request.
    pub follower_token: Option<Arc<FollowerToken>>,
}

/// While it is valid, a watcher is notified of each append before that is acknowledged.
pub trait ReadLease: Send + Sync {
    /// `now` is the time since boot. Takes no lock.
    fn is_valid(&self, now: Duration) -> bool;
}

impl ReadLease for Lease {
    fn is_valid(&self, now: Duration) -> bool {
        Lease::is_valid(self, now)
    }
}

/// Its address identifies one instance of a replica's state, and so the watchers of that instance.
pub struct FollowerToken;

/// Each request confirms a follower anew, so no time limits a watch.
impl ReadLease for FollowerToken {
    fn is_valid(&self, _now: Duration) -> bool {
        true
    }
}

pub enum SlotState {
    /// The fetch offset is the end, or it waits for a transaction. The log is watched for as long as the lease's term lasts.
    /// A new watcher of a continuous fork comes with flags.
    AtEnd {
        lease: Arc<dyn ReadLease>,
        flags: Option<ChangeFlags>,
        is_stopped: bool,
    },
    Readable(ReadPlan),
    /// The plan reaches the end of a topic, from which the log is watched as for [`Self::AtEnd`]. A
    /// consumer of a busy partition never arrives exactly at the end.
    ReadableToEnd(ReadPlan, Arc<dyn ReadLease>),
    /// It has records, but the response is full.
    Deferred,
}

pub type SlotResult = (SlotRead, Result<(ReadableOffsets, SlotState)>);

/// What the reads of one response share.
#[derive(Clone)]
pub struct FetchContext {
    pub subscriber: Arc<Subscriber>,
    pub remaining_bytes: usize,
    /// Nothing is in the response yet, so one batch is sent whatever its size.
    pub is_response_empty: bool,
    /// With a ticket, the offsets of a continuation can be unconfirmed. Before a response leaves a
    /// client at their end, the caller confirms them: see [`ReadPlan::is_end_unconfirmed`] and
    /// `LogReader::confirm_watchers`.
    pub ticket: Option<ReadTicket>,
    /// No offsets may be unconfirmed.
    pub is_final: bool,
    pub isolation: Isolation,
}

impl FetchContext {
    /// Reserves `byte_count` bytes of the response, if they fit.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        let has_capacity =
            std::mem::take(&mut self.is_response_empty) || byte_count <= self.remaining_bytes;
        if has_capacity {
            self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        }
        has_capacity
    }
}
