//! Finds the offsets of the records that survive a pass.
//!
//! If the new records have more keys than the key map holds, each *round* reads the input again for
//! one range of key hashes. The base is still written once.

use std::ops::Range;

use forklog_cluster::{RequestError, Result, convert_batch_error};
use forklog_core::fork::is_postdated;
use roaring::RoaringTreemap;
use tokio::task::yield_now;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::input::TimedBatches;
use super::key_map::{KeyMap, MAX_OFFSET_COUNT};
use super::planning::PassPlan;

const MAX_ROUND_COUNT: usize = 32;
/// The top 32 bits of a key's hash select its round.
const HASH_RANGE_END: u64 = 1 << 32;
/// These keep the time between two yields near a millisecond.
pub(super) const DECODED_BYTES_PER_STEP: usize = 512 << 10;
const OFFSETS_PER_STEP: usize = 16_384;

pub(super) trait BatchSource: Sync {
    /// Reads from the start of `unread`, which it advances, and returns the offsets that it has read.
    /// The first batch can start below them.
    fn read_next(
        &self,
        unread: &mut Range<i64>,
    ) -> impl Future<Output = Result<(Range<i64>, TimedBatches)>> + Send;
}

#[derive(Default)]
pub(super) struct Survivors {
    pub offsets: RoaringTreemap,
    pub has_new_tombstones: bool,
    pub input_record_count: u64,
    /// See `PassCompletion::max_timestamp`.
    pub max_timestamp: Option<i64>,
    /// That of the last record. A marker, aborted records or a hole can follow it.
    last_offset: Option<i64>,
}

impl Survivors {
    fn estimate_memory_bytes(&self) -> usize {
        let sizes = self.offsets.bitmaps().map(|(_, bitmap)| {
            let counts = bitmap.statistics();
            32 * counts.n_containers as usize
                + 2 * counts.n_values_array_containers as usize
                + 8192 * counts.n_bitset_containers as usize
        });
        sizes.sum()
    }
}

struct KeyedRecord {
    hash: u128,
    offset: i64,
    is_tombstone: bool,
}

pub(super) struct Selector<'a, S> {
    pub source: &'a S,
    pub plan: PassPlan,
    /// The limit of the key map, and that of the surviving offsets.
    pub max_bytes: usize,
    pub hash_seed: u64,
}

impl<S: BatchSource> Selector<'_, S> {
    fn create_limit_error(&self, excess: String) -> RequestError {
        RequestError::refused(format!(
            "{excess}, too many for a key map of {} bytes; raise memory_limit_mb",
            self.max_bytes
        ))
    }

    /// Reads the next records of `unread`, and returns those whose keys belong to `hashes`. A record
    /// without a key precedes the topic's `cleanup.policy`, and survives.
    async fn read_keys(
        &self,
        unread: &mut Range<i64>,
        hashes: &Range<u64>,
        survivors: &mut Survivors,
    ) -> Result<Vec<KeyedRecord>> {
        let (offsets, batches) = self.source.read_next(unread).await?;
        let (mut records, mut decoded_bytes) = (Vec::new(), 0);
        for (batch, append_time_ms) in batches {
            let batch = batch.decode().map_err(convert_batch_error)?;
            for record in batch.iter() {
                let record = record.map_err(convert_batch_error)?;
                let (offset, is_tombstone) = (record.offset, record.value.is_none());
                survivors.input_record_count += 1;
                if offsets.contains(&offset) {
                    survivors.last_offset = survivors.last_offset.max(Some(offset));
                    if offset >= self.plan.dirty_offset
                        && !is_postdated(record.timestamp, append_time_ms)
                    {
                        survivors.max_timestamp =
                            survivors.max_timestamp.max(Some(record.timestamp));
                    }
                }
                match record.key.map(|key| xxh3_128_with_seed(key, self.hash_seed)) {
                    _ if !offsets.contains(&offset) => {}
                    None => _ = survivors.offsets.insert(offset as u64),
                    Some(hash) if hashes.contains(&((hash >> 96) as u64)) => {
                        records.push(KeyedRecord { hash, offset, is_tombstone })
                    }
                    Some(_) => {}
                }
            }
            decoded_bytes += batch.get_size();
            if decoded_bytes >= DECODED_BYTES_PER_STEP {
                decoded_bytes = 0;
                yield_now().await;
            }
        }
        Ok(records)
    }

    /// Adds the survivors among the keys of `hashes`. Returns the number of those keys in the new
    /// records, or `None` if it exceeds `capacity`.
    async fn run_round(
        &self,
        hashes: &Range<u64>,
        capacity: usize,
        survivors: &mut Survivors,
    ) -> Result<Option<usize>> {
        let PassPlan { start_offset, dirty_offset, horizon, purged_offset, .. } = self.plan;
        let (mut key_map, mut unread) =
            (KeyMap::new(capacity, dirty_offset), dirty_offset..horizon);
        survivors.input_record_count = 0;
        while !unread.is_empty() {
            for record in self.read_keys(&mut unread, hashes, survivors).await? {
                if !key_map.insert_key(record.hash, record.offset, record.is_tombstone) {
                    return Ok(None);
                }
            }
        }
        let mut unread = start_offset..dirty_offset;
        while !unread.is_empty() {
            let mut records = self.read_keys(&mut unread, hashes, survivors).await?;
            records.retain(|record| {
                let is_expired = record.is_tombstone && record.offset < purged_offset;
                !is_expired && !key_map.contains_key(record.hash)
            });
            survivors.offsets.extend(records.iter().map(|record| record.offset as u64));
        }
        for (index, (offset, is_tombstone)) in key_map.iter_records().enumerate() {
            survivors.offsets.insert(offset as u64);
            survivors.has_new_tombstones |= is_tombstone;
            if index % OFFSETS_PER_STEP == 0 {
                yield_now().await;
            }
        }
        Ok(Some(key_map.get_key_count()))
    }

    pub async fn select_survivors(&self) -> Result<Survivors> {
        let offset_count = self.plan.horizon - self.plan.dirty_offset;
        if offset_count > MAX_OFFSET_COUNT {
            return Err(RequestError::refused(format!(
                "it has {offset_count} uncompacted offsets, above the limit of {MAX_OFFSET_COUNT}"
            )));
        }
        let capacity = KeyMap::compute_capacity(self.max_bytes).min(offset_count as usize);
        let (mut survivors, mut first_hash, mut width) = (Survivors::default(), 0, HASH_RANGE_END);
        let min_width = HASH_RANGE_END / MAX_ROUND_COUNT as u64;
        while first_hash < HASH_RANGE_END {
            let hashes = first_hash..first_hash + width;
            match self.run_round(&hashes, capacity, &mut survivors).await? {
                Some(key_count) => {
                    let growth = 0.95 * capacity as f64 / key_count.max(1) as f64;
                    (first_hash, width) =
                        (hashes.end, (width as f64 * growth.clamp(1.0, 2.0)) as u64);
                }
                None if width > min_width => width = min_width.max(width / 2),
                None => {
                    let max_key_count = capacity * MAX_ROUND_COUNT;
                    let excess = format!("its new records have over {max_key_count} keys");
                    return Err(self.create_limit_error(excess));
                }
            }
            if survivors.estimate_memory_bytes() > self.max_bytes {
                let excess = format!("it keeps {} records or more", survivors.offsets.len());
                return Err(self.create_limit_error(excess));
            }
        }
        // The last record stays, so that a lookup by time finds the base for each time that it covers.
        survivors.offsets.extend(survivors.last_offset.map(|offset| offset as u64));
        Ok(survivors)
    }
}

#[cfg(test)]
mod tests {
    use forklog_core::LogId;
    use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, StoredBatch};
    use futures::executor::block_on;

    use super::*;

    /// Each record's key is its offset modulo this number.
    struct CyclicKeys(i64);

    impl BatchSource for CyclicKeys {
        async fn read_next(&self, unread: &mut Range<i64>) -> Result<(Range<i64>, TimedBatches)> {
            let offsets = unread.start..unread.end.min(unread.start + 100);
            let mut builder = BatchBuilder::new();
            for offset in offsets.clone() {
                builder.append_record(0, Some(&(offset % self.0).to_be_bytes()), Some(b""), &[]);
            }
            let bytes = builder.finish(Compression::None, ProducerStamp::NONE);
            let batch = StoredBatch { base_offset: offsets.start, leader_epoch: 0, bytes };
            unread.start = offsets.end;
            Ok((offsets, vec![(batch, 0)]))
        }
    }

    /// The base has each key, and the new records overwrite half of them. The map holds 3,072 keys.
    fn select_offsets(key_count: i64) -> Result<Vec<u64>> {
        let plan = PassPlan {
            log_id: LogId { owner_id: 1, partition: 0 },
            previous_id: 0,
            start_offset: 0,
            dirty_offset: key_count,
            horizon: key_count * 3 / 2,
            purged_offset: 0,
            input_bytes: 0,
        };
        let source = &CyclicKeys(key_count);
        let selector = Selector { source, plan, max_bytes: 64 << 10, hash_seed: 1 };
        Ok(block_on(selector.select_survivors())?.offsets.into_iter().collect())
    }

    #[test]
    fn any_number_of_rounds_selects_the_latest_record_of_each_key() {
        for key_count in [2, 6144, 6146, 50_000] {
            let expected = Vec::from_iter(key_count / 2..key_count * 3 / 2);
            assert_eq!(select_offsets(key_count as i64).unwrap(), expected);
        }
    }

    #[test]
    fn too_many_keys_are_refused_with_the_limit() {
        let message = select_offsets(250_000).unwrap_err().message;
        assert!(message.contains("over 98304 keys") && message.contains("memory_limit_mb"));
    }
}
