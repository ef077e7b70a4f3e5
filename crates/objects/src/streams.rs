//! Tracks sequential readers, and derives the read-ahead window of each from its rate.

use std::time::Duration;

use forklog_core::shard::Chunk;
use forklog_core::{LogId, TopicId};
use forklog_env::HashMap;
use tokio::time::Instant;

use crate::range_buffer::MIN_RANGE_WEIGHT;

/// A reader's rate is averaged over this time.
const RATE_DURATION: Duration = Duration::from_millis(150);
/// The window holds what the reader consumes in this time.
const WINDOW_DURATION: Duration = Duration::from_millis(600);
const MAX_WINDOW_BYTES: u64 = 96 << 20;
const STREAM_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Stream {
    read_time: Instant,
    pub end_offset: i64,
    /// The bytes read, with exponential decay.
    recent_bytes: f64,
    /// Follows `listed_offset`.
    pub upcoming: Vec<Chunk>,
    pub listed_offset: i64,
    pub listing_time: Option<Instant>,
}

/// By log and by the fork that reads it.
pub(crate) struct Streams {
    streams: HashMap<(LogId, TopicId), Stream>,
    cleanup_time: Instant,
}

impl Streams {
    pub fn new() -> Self {
        Self { streams: HashMap::default(), cleanup_time: Instant::now() }
    }

    pub fn find_stream(&mut self, key: (LogId, TopicId)) -> Option<&mut Stream> {
        self.streams.get_mut(&key)
    }

    /// Returns the stream, and its window in bytes.
    pub fn record_read(
        &mut self,
        key: (LogId, TopicId),
        byte_count: u64,
        capacity: u64,
    ) -> (&mut Stream, u64) {
        let now = Instant::now();
        if now - self.cleanup_time > STREAM_TIMEOUT / 2 {
            self.streams.retain(|_, stream| now - stream.read_time < STREAM_TIMEOUT);
            self.cleanup_time = now;
        }
        let share_bytes = capacity * 3 / 4 / self.streams.len().max(1) as u64;
        let stream = self.streams.entry(key).or_insert(Stream {
            read_time: now,
            end_offset: -1,
            recent_bytes: 0.0,
            upcoming: Vec::new(),
            listed_offset: 0,
            listing_time: None,
        });
        let idle_time = now - std::mem::replace(&mut stream.read_time, now);
        stream.recent_bytes *= (-idle_time.div_duration_f64(RATE_DURATION)).exp();
        let window = stream.recent_bytes * WINDOW_DURATION.div_duration_f64(RATE_DURATION);
        stream.recent_bytes += byte_count.max(MIN_RANGE_WEIGHT) as f64;
        (stream, (window as u64).min(share_bytes).min(MAX_WINDOW_BYTES))
    }
}
