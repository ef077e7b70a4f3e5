//! Loads the producers of an entry's batches into the CPU's cache. An append reaches its producer
//! through a chain of cache misses. Here each step runs for several batches, so their misses overlap.
//! See `journal/decisions/merged-entries.md`.

use std::hint::black_box;

use forklog_kafka::records::BatchHeader;
use smallvec::SmallVec;

use crate::shard::{AppendItem, Shard};

/// A core has about this many loads from memory in flight.
const GROUP_SIZE: usize = 16;

impl Shard {
    /// `batches` has the batch of each item. It changes no state.
    pub(in crate::shard) fn preload_producers(&self, items: &[AppendItem], mut batches: &[u8]) {
        for items in items.chunks(GROUP_SIZE).filter(|items| items.len() > 1) {
            let keys = items.iter().filter_map(|item| {
                let batch = batches.split_off(..item.batch_size as usize)?;
                let state = self.get_log(item.log_id)?.get_unpacked_state()?;
                Some((&state.producers, BatchHeader::parse(batch).ok()?.producer_id))
            });
            let keys = SmallVec::<[_; GROUP_SIZE]>::from_iter(keys);
            let producers = keys.iter().filter_map(|(table, id)| table.find_unarchived(*id));
            let producers = SmallVec::<[_; GROUP_SIZE]>::from_iter(producers);
            for producer in &producers {
                black_box((
                    producer.batches.len(),
                    producer.last_append_time_ms,
                    producer.is_dirty,
                ));
            }
            for batch in producers.iter().flat_map(|producer| &producer.batches) {
                black_box((batch.epoch, batch.timestamp_bounds.is_some()));
            }
        }
    }
}
