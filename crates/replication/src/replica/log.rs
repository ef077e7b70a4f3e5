//! A replica's Raft log. It is entirely in memory; the WAL is read only at startup.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use forklog_core::membership::Configuration;
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

/// Memory that an entry takes beside its data, with the state machine's index of it.
const ENTRY_OVERHEAD_BYTES: u64 = 192;
/// Bounds the memory that one cached entry keeps alive. It is jemalloc's largest small size class.
const MAX_SHARED_DATA_BYTES: usize = 14 << 10;
/// Above the clients' default request size.
pub(crate) const MIN_LARGE_ENTRY_BYTES: usize = 2 << 20;

/// Orders logs by how up to date they are, as a Raft election does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// raft-rs takes all entries for normal ones. The first byte of their context tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    /// A command for the state machine, or an empty entry.
    Normal,
    /// Every replica takes a checkpoint.
    Checkpoint,
    Configuration,
}

impl EntryKind {
    pub fn from_entry(entry: &Entry) -> Self {
        match entry.context.first() {
            None => Self::Normal,
            Some(0) => Self::Checkpoint,
            Some(_) => Self::Configuration,
        }
    }

    fn create_entry(self, data: Bytes) -> Entry {
        let context = Bytes::from_static(match self {
            Self::Normal => &[],
            Self::Checkpoint => &[0],
            Self::Configuration => &[1],
        });
        Entry { context, data, ..Entry::default() }
    }
}

pub(crate) fn create_checkpoint_entry() -> Entry {
    EntryKind::Checkpoint.create_entry(Bytes::new())
}

pub(crate) fn create_configuration_entry(configuration: &Configuration) -> Entry {
    EntryKind::Configuration.create_entry(forklog_core::encode(configuration))
}

/// Returns `None` for another kind of entry, and for an invalid configuration.
pub(crate) fn decode_configuration(entry: &Entry) -> Option<Configuration> {
    let data = (EntryKind::from_entry(entry) == EntryKind::Configuration).then_some(&entry.data)?;
    forklog_core::decode(data).ok().filter(Configuration::is_valid)
}

pub(crate) fn get_memory_size(entry: &Entry) -> u64 {
    entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES
}

/// An entry without its index and data, as the WAL and the wire store it.
#[derive(Serialize, Deserialize)]
pub(crate) struct EntryHeader {
    term: u64,
    kind: EntryKind,
    data_length: usize,
}

impl EntryHeader {
    pub fn from_entry(entry: &Entry) -> Self {
        Self { term: entry.term, kind: EntryKind::from_entry(entry), data_length: entry.data.len() }
    }

    /// Returns the data length of the leading entries of `headers` that share an allocation.
    fn get_shared_length(headers: &[Self]) -> usize {
        let totals = headers.iter().scan(0_usize, |total, header| {
            *total = total.saturating_add(header.data_length);
            Some(*total)
        });
        totals
            .take_while(|&total| total <= MAX_SHARED_DATA_BYTES)
            .last()
            .unwrap_or(headers[0].data_length)
    }

    /// Takes each entry's data from the front of `data`. It is copied, so that a cached entry does
    /// not keep those of other groups alive. Consecutive entries leave memory together, and so can
    /// share an allocation.
    pub fn decode_entries(
        headers: Vec<Self>,
        previous_index: u64,
        data: &mut &[u8],
    ) -> io::Result<Vec<Entry>> {
        let mut shared_data = Bytes::new();
        let decode_entry = |(position, header): (usize, &Self)| {
            if shared_data.len() < header.data_length {
                let length = Self::get_shared_length(&headers[position..]);
                shared_data = Bytes::copy_from_slice(
                    data.split_off(..length).ok_or(io::ErrorKind::InvalidData)?,
                );
            }
            let offset = position as u64 + 1;
            Ok(Entry {
                term: header.term,
                index: previous_index.checked_add(offset).ok_or(io::ErrorKind::InvalidData)?,
                ..header.kind.create_entry(shared_data.split_to(header.data_length))
            })
        };
        headers.iter().enumerate().map(decode_entry).collect()
    }
}

#[derive(Default)]
pub(crate) struct ReplicaLog {
    /// The position before the first entry.
    start: LogPosition,
    entries: VecDeque<Entry>,
    memory_bytes: u64,
    /// The index and the size of the newest entry of at least `MIN_LARGE_ENTRY_BYTES`.
    large_entry: (u64, u64),
    /// What raft-rs reads once, when it is created.
    pub initial_state: RaftState,
}

impl ReplicaLog {
    pub fn new_after(start: LogPosition) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn get_start(&self) -> LogPosition {
        self.start
    }

    pub fn get_last(&self) -> LogPosition {
        let last = self.entries.back();
        last.map_or(self.start, |entry| LogPosition { term: entry.term, index: entry.index })
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// The size of the newest large entry, or 0 if the log has none.
    pub fn get_large_entry_bytes(&self) -> u64 {
        let (index, byte_count) = self.large_entry;
        if index > self.start.index { byte_count } else { 0 }
    }

    pub fn get_entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.start.index + 1)? as usize)
    }

    pub fn get_position(&self, index: u64) -> Option<LogPosition> {
        if index == self.start.index {
            return Some(self.start);
        }
        self.get_entry(index).map(|entry| LogPosition { term: entry.term, index })
    }

    pub fn contains(&self, position: LogPosition) -> bool {
        self.get_position(position.index) == Some(position)
    }

    pub fn iter_after(&self, index: u64) -> impl Iterator<Item = &Entry> + Clone {
        self.entries.range((index - self.start.index) as usize..)
    }

    pub fn replace_after(&mut self, index: u64, entries: Vec<Entry>) {
        let removed = self.entries.drain((index - self.start.index) as usize..);
        self.memory_bytes -= removed.map(|entry| get_memory_size(&entry)).sum::<u64>();
        self.memory_bytes += entries.iter().map(get_memory_size).sum::<u64>();
        if let Some(entry) = entries.iter().rfind(|e| e.data.len() >= MIN_LARGE_ENTRY_BYTES) {
            self.large_entry = (entry.index, get_memory_size(entry));
        }
        self.entries.extend(entries);
    }

    pub fn remove_through(&mut self, position: LogPosition) -> Vec<Entry> {
        let removed: Vec<_> =
            self.entries.drain(..(position.index - self.start.index) as usize).collect();
        self.memory_bytes -= removed.iter().map(get_memory_size).sum::<u64>();
        self.start = position;
        // A burst of small entries leaves megabytes of capacity.
        if self.entries.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to(2 * self.entries.len());
        }
        removed
    }
}

impl raft::Storage for ReplicaLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.start.index {
            return Err(StorageError::Compacted.into());
        }
        let max_size = max_size.into().unwrap_or(u64::MAX);
        let mut total_size = 0;
        let is_within_limit = |entry: &&Entry| {
            let is_first = total_size == 0;
            total_size += get_memory_size(entry);
            is_first || total_size <= max_size
        };
        let entries = self.iter_after(low - 1).take((high - low) as usize);
        Ok(entries.take_while(is_within_limit).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get_position(index) {
            Some(position) => Ok(position.term),
            None if index < self.start.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.start.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last().index)
    }

    /// Only tells the follower where this log starts. The follower pulls the data, if it needs it.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.start.index;
        snapshot.mut_metadata().term = self.start.term;
        Ok(snapshot)
    }
}
