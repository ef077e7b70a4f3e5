//! The records of one log, indexed by offset.

use std::rc::Rc;

use crate::history::Operation;

const CHUNK_LENGTH: usize = 256;

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub id: u64,
    pub timestamp: i64,
    pub sent_ns: u64,
    /// The acknowledgement or read that showed the record at this offset.
    pub witness: &'a Operation,
}

#[derive(Clone, Copy)]
struct Slot<'a> {
    record: Option<Record<'a>>,
    /// Maxima over this and all lower offsets, for binary search.
    maximum_sent_ns: u64,
    maximum_timestamp: i64,
}

/// Copies share their unchanged chunks, so a copy takes one pointer for each chunk.
#[derive(Default)]
pub struct Slots<'a> {
    chunks: Vec<Rc<Vec<Slot<'a>>>>,
    /// Ascending offsets at which no operation showed the record.
    unobserved_offsets: Vec<i64>,
    end_offset: i64,
}

impl<'a> Slots<'a> {
    pub fn get_end_offset(&self) -> i64 {
        self.end_offset
    }

    pub fn get_record(&self, offset: i64) -> Option<Record<'a>> {
        self.get_slot(offset)?.record
    }

    fn get_slot(&self, offset: i64) -> Option<&Slot<'a>> {
        let index = usize::try_from(offset).ok()?;
        self.chunks.get(index / CHUNK_LENGTH)?.get(index % CHUNK_LENGTH)
    }

    pub fn copy_prefix(&self, end_offset: i64) -> Self {
        let end_offset = end_offset.clamp(0, self.end_offset);
        let length = end_offset as usize;
        let mut chunks = self.chunks[..length.div_ceil(CHUNK_LENGTH)].to_vec();
        if let Some(last) = chunks.last_mut() {
            *last = Rc::new(last[..=(length - 1) % CHUNK_LENGTH].to_vec());
        }
        let unobserved = self.unobserved_offsets.iter().copied();
        let unobserved_offsets = unobserved.take_while(|offset| *offset < end_offset).collect();
        Self { chunks, unobserved_offsets, end_offset }
    }

    pub fn push_record(&mut self, record: Option<Record<'a>>) {
        let previous = self.get_slot(self.end_offset - 1);
        let mut slot = Slot {
            record,
            maximum_sent_ns: previous.map_or(0, |slot| slot.maximum_sent_ns),
            maximum_timestamp: previous.map_or(i64::MIN, |slot| slot.maximum_timestamp),
        };
        match record {
            Some(record) => {
                slot.maximum_sent_ns = slot.maximum_sent_ns.max(record.sent_ns);
                slot.maximum_timestamp = slot.maximum_timestamp.max(record.timestamp);
            }
            None => self.unobserved_offsets.push(self.end_offset),
        }
        match self.chunks.last_mut() {
            Some(last) if last.len() < CHUNK_LENGTH => Rc::make_mut(last).push(slot),
            _ => self.chunks.push(Rc::new(vec![slot])),
        }
        self.end_offset += 1;
    }

    pub fn extend_unobserved(&mut self, end_offset: i64) {
        while self.end_offset < end_offset {
            self.push_record(None);
        }
    }

    pub fn get_unobserved_offsets(&self, start_offset: i64) -> &[i64] {
        let index = self.unobserved_offsets.partition_point(|offset| *offset < start_offset);
        &self.unobserved_offsets[index..]
    }

    /// `predicate` is false for a prefix of the slots and true for the rest.
    fn find_first_slot(&self, predicate: impl Fn(&Slot) -> bool) -> Option<i64> {
        let chunk_index =
            self.chunks.partition_point(|chunk| !chunk.last().is_some_and(&predicate));
        let index = self.chunks.get(chunk_index)?.partition_point(|slot| !predicate(slot));
        Some((chunk_index * CHUNK_LENGTH + index) as i64)
    }

    pub fn find_first_sent_after(&self, time_ns: u64) -> Option<i64> {
        self.find_first_slot(|slot| slot.maximum_sent_ns > time_ns)
    }

    /// The first observed record from `start_offset` on whose timestamp is at least `timestamp`.
    pub fn find_timestamp(&self, start_offset: i64, timestamp: i64) -> Option<i64> {
        let first = self.find_first_slot(|slot| slot.maximum_timestamp >= timestamp)?;
        (first.max(start_offset)..self.end_offset).find(|offset| {
            self.get_record(*offset).is_some_and(|record| record.timestamp >= timestamp)
        })
    }
}
