//! A shard with its checkpoint and segments in memory, driven as the Raft host drives it. Each read
//! is repeated on a shard cache, which must agree.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_core::fork::Prefix;
use forklog_core::shard::{Location, LogCursor, LogSource, ReadError, Shard, ShardOutput};
use forklog_core::{Change, LogId, ShardId};
use forklog_kafka::records::StoredBatch;

pub type Entries = BTreeMap<Bytes, Bytes>;

pub fn apply_changes(entries: &mut Entries, changes: Vec<Change>) {
    for (key, value) in changes {
        match value {
            Some(value) => entries.insert(key, value),
            None => entries.remove(&key),
        };
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: i64,
    pub timestamp: i64,
    pub value: Vec<u8>,
}

pub struct Replica {
    shard_id: ShardId,
    pub shard: Shard,
    pub entries: Entries,
    /// By seal index and ordinal.
    pub chunks: BTreeMap<(u64, u32), Vec<StoredBatch>>,
    seal_index: u64,
    entries_since_checkpoint: Vec<Bytes>,
    shard_cache: RefCell<(Shard, BTreeMap<LogId, LogCursor>)>,
}

impl Replica {
    pub fn new(shard_id: ShardId) -> Self {
        let shard = Shard::restore(shard_id, Entries::new()).unwrap();
        let (entries, chunks, entries_since_checkpoint, shard_cache) = Default::default();
        Self {
            shard_id,
            shard,
            entries,
            chunks,
            seal_index: 0,
            entries_since_checkpoint,
            shard_cache,
        }
    }

    pub fn apply(&mut self, entry: &Bytes) -> ShardOutput {
        self.entries_since_checkpoint.push(entry.clone());
        let output = self.shard.apply(1, entry, |_| ());
        while let Some(seal_index) = self.shard.pop_shrunk_segment(self.seal_index) {
            let ordinals = self.shard.get_live_ordinals(seal_index);
            self.chunks
                .retain(|(index, ordinal), _| *index != seal_index || ordinals.contains(ordinal));
        }
        output
    }

    pub fn take_checkpoint(&mut self) {
        self.seal_index += 1;
        let (changes, chunks) = self.shard.take_checkpoint(self.seal_index);
        apply_changes(&mut self.entries, changes.collect());
        if self.seal_index.is_power_of_two() {
            self.check_complete_checkpoint();
        }
        for (ordinal, batches) in (0..).zip(chunks.iter()) {
            let batches = batches.iter().map(|cached| cached.batch.clone()).collect();
            self.chunks.insert((self.seal_index, ordinal), batches);
        }
        self.entries_since_checkpoint.clear();
    }

    fn check_complete_checkpoint(&self) {
        let mut complete = BTreeMap::new();
        apply_changes(&mut complete, self.shard.encode_all_entries());
        // It also has the entries that a new shard lacks.
        for (key, value) in Shard::default().encode_all_entries() {
            if !self.entries.contains_key(&key) {
                assert_eq!(complete.remove(&key), value);
            }
        }
        assert_eq!(complete, self.entries);
    }

    pub fn evict_batches(&mut self, kept_seal_count: u64) {
        self.shard.evict_batches(self.seal_index.saturating_sub(kept_seal_count));
    }

    pub fn restart(&mut self) {
        self.shard = Shard::restore(self.shard_id, self.entries.clone()).unwrap();
        for entry in std::mem::take(&mut self.entries_since_checkpoint) {
            self.apply(&entry);
        }
    }

    fn update_shard_cache(&self, source: &LogSource) -> Ref<'_, Shard> {
        {
            let (shard_cache, cursors) = &mut *self.shard_cache.borrow_mut();
            shard_cache.set_min_catalog_index(self.shard.get_min_catalog_index());
            shard_cache.set_stops(self.shard.get_stops().clone());
            let max_record_bytes = self.entries_since_checkpoint.len() % 3 * 300;
            for log_id in source.iter_log_ids() {
                let (cursor, durable_index) =
                    (cursors.entry(log_id).or_default(), self.seal_index & !1);
                let delta =
                    self.shard.create_log_delta(log_id, *cursor, durable_index, max_record_bytes);
                assert!(delta.is_complete);
                shard_cache.apply_log_delta(std::mem::replace(cursor, delta.cursor), delta);
            }
        }
        Ref::map(self.shard_cache.borrow(), |(shard_cache, _)| shard_cache)
    }

    fn load_own_batches(
        &self,
        log_id: LogId,
        mut offsets: std::ops::Range<i64>,
    ) -> Vec<StoredBatch> {
        let source = LogSource {
            log_id,
            root_id: log_id.owner_id,
            prefix: Prefix::default(),
            first_offset: 0,
        };
        let mut batches = Vec::new();
        loop {
            offsets.start = self.shard.skip_deleted_offsets(log_id, offsets.start);
            if offsets.is_empty() {
                return batches;
            }
            let (location, _) = self.shard.locate_batches(&source, offsets.start, 0).unwrap();
            let loaded = self.load_batches(location).into_iter();
            batches.extend(loaded.filter(|batch| offsets.contains(&batch.base_offset)));
            offsets.start = batches.last().unwrap().get_end_offset();
        }
    }

    /// Panics if the location is a chunk that was freed.
    fn load_batches(&self, location: Location) -> Vec<StoredBatch> {
        match location {
            Location::Cached(batches) => batches,
            Location::Sealed { chunk, shift, log_id } => {
                let mut batches = match chunk.get_provisional_offsets() {
                    Some(offsets) => {
                        self.load_own_batches(log_id, offsets.start..offsets.end - shift)
                    }
                    None => self.chunks[&(chunk.seal_index, chunk.ordinal)].clone(),
                };
                batches.iter_mut().for_each(|batch| batch.base_offset += shift);
                batches
            }
        }
    }

    pub fn find_timestamp(
        &self,
        source: &LogSource,
        prefix: &Prefix,
        timestamp: i64,
    ) -> Result<Option<i64>, ReadError> {
        let offset = self.find_timestamp_in(&self.shard, source, prefix, timestamp)?;
        let shard_cache =
            self.update_shard_cache(&LogSource { prefix: prefix.clone(), ..source.clone() });
        assert_eq!(self.find_timestamp_in(&shard_cache, source, prefix, timestamp), Ok(offset));
        Ok(offset)
    }

    fn find_timestamp_in(
        &self,
        shard: &Shard,
        source: &LogSource,
        prefix: &Prefix,
        timestamp: i64,
    ) -> Result<Option<i64>, ReadError> {
        let mut offset = prefix.start;
        while let Some((offsets, location)) =
            shard.find_timestamp_candidate(source, prefix, offset, timestamp)?
        {
            for batch in self.load_batches(location) {
                if let Some(record) = batch.find_timestamp(offsets.clone(), timestamp).unwrap() {
                    return Ok(Some(record.offset));
                }
            }
            offset = offsets.end;
        }
        Ok(None)
    }

    pub fn resolve_prefix(
        &self,
        source: &LogSource,
        mut prefix: Prefix,
    ) -> Result<Prefix, ReadError> {
        let timestamps = (prefix.start_timestamp.take(), prefix.end_timestamp.take());
        if let Some(timestamp) = timestamps.0 {
            let start = self.find_timestamp(source, &prefix, timestamp)?;
            prefix.restrict(start.unwrap_or(prefix.end)..prefix.end);
        }
        if let Some(timestamp) = timestamps.1
            && let Some(end) = self.find_timestamp(source, &prefix, timestamp)?
        {
            prefix.restrict(prefix.start..end);
        }
        Ok(prefix)
    }

    pub fn resolve_source(&self, mut source: LogSource) -> Result<LogSource, ReadError> {
        match self.shard.get_log(source.log_id).filter(|_| source.is_fork()) {
            Some(log) => source.prefix.resolve_to(log.get_inherited_offsets()),
            None => source.prefix = self.resolve_prefix(&source, source.prefix.clone())?,
        }
        Ok(source)
    }

    /// Returns the start offset and all records, fetched about `max_bytes` at a time.
    pub fn read_records(
        &self,
        source: LogSource,
        catalog_index: u64,
        max_bytes: usize,
    ) -> Result<(i64, Vec<Record>), ReadError> {
        let source = self.resolve_source(source)?;
        let read = |shard: &Shard| self.read_records_in(shard, &source, catalog_index, max_bytes);
        let records = read(&self.shard)?;
        assert_eq!(read(&self.update_shard_cache(&source)).as_ref(), Ok(&records));
        Ok(records)
    }

    fn read_records_in(
        &self,
        shard: &Shard,
        source: &LogSource,
        catalog_index: u64,
        max_bytes: usize,
    ) -> Result<(i64, Vec<Record>), ReadError> {
        let offsets = shard.get_offsets(source, catalog_index)?;
        let (mut offset, mut records) = (offsets.start, Vec::new());
        while offset < offsets.end {
            let (location, end_offset) = shard.locate_batches(source, offset, max_bytes)?;
            let mut batches = self.load_batches(location);
            batches.retain(|b| b.get_end_offset() > offset && b.base_offset < end_offset);
            assert!(batches[0].base_offset <= offset, "the first batch has offset {offset}");
            for batch in batches.iter().flat_map(|b| b.slice_offsets(i64::MIN..end_offset).unwrap())
            {
                batch.check_crc().unwrap();
                let decoded = batch.decode().unwrap();
                let unread = decoded.iter().map(Result::unwrap).filter(|r| r.offset >= offset);
                records.extend(unread.map(|record| Record {
                    offset: record.offset,
                    timestamp: record.timestamp,
                    value: record.value.unwrap().to_vec(),
                }));
                offset = batch.get_end_offset();
            }
        }
        Ok((offsets.start, records))
    }
}
