//! Records inside commits. A record that does not fit in a commit continues in the next one.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, BufMut, Bytes};

use crate::commit::CommitEncoder;
use crate::format::create_corruption_error;

const FRAGMENT_HEADER_LENGTH: usize = 13;
/// Sequence 0, and the wall time.
pub(super) const TRAILER_LENGTH: usize = 16;
const FIRST_FLAG: u8 = 1;
const LAST_FLAG: u8 = 2;

/// Ends the fragments of a commit.
pub(super) fn encode_trailer(encoder: &mut CommitEncoder, wall_time_ms: i64) {
    encoder.put_payload(&0u64.to_le_bytes());
    encoder.put_payload(&wall_time_ms.to_le_bytes());
}

/// The part of a record that is not yet in a commit.
pub(super) struct PendingRecord {
    pub sequence: u64,
    parts: VecDeque<Bytes>,
    length: usize,
    is_started: bool,
}

impl PendingRecord {
    pub fn new(sequence: u64, parts: Vec<Bytes>) -> Self {
        let length = parts.iter().map(Bytes::len).sum();
        Self { sequence, parts: parts.into(), length, is_started: false }
    }

    pub fn get_encoded_length(&self) -> usize {
        FRAGMENT_HEADER_LENGTH + self.length
    }

    /// Encodes as much as fits in `capacity`, and subtracts that from it. Returns whether the
    /// record is now complete, or `None` if not even a fragment header fits.
    pub fn encode_fragment(
        &mut self,
        encoder: &mut CommitEncoder,
        capacity: &mut usize,
    ) -> Option<bool> {
        let mut length = self.length.min(capacity.checked_sub(FRAGMENT_HEADER_LENGTH)?);
        *capacity -= FRAGMENT_HEADER_LENGTH + length;
        self.length -= length;
        let is_first = !std::mem::replace(&mut self.is_started, true);
        let is_last = self.length == 0;

        let mut header = [0; FRAGMENT_HEADER_LENGTH];
        let mut fields = &mut header[..];
        fields.put_u64_le(self.sequence);
        fields.put_u32_le(length as u32);
        fields.put_u8(if is_first { FIRST_FLAG } else { 0 } | if is_last { LAST_FLAG } else { 0 });
        encoder.put_payload(&header);
        while let Some(part) = self.parts.front_mut() {
            let piece_length = part.len().min(length);
            encoder.put_payload(&part[..piece_length]);
            length -= piece_length;
            if piece_length < part.len() {
                part.advance(piece_length);
                break;
            }
            self.parts.pop_front();
        }
        Some(is_last)
    }
}

/// Joins fragments into records.
pub(super) struct RecordAssembler<F> {
    pub next_sequence: u64,
    pub last_commit_time_ms: i64,
    /// The fragments so far of record `next_sequence`.
    fragments: Vec<Bytes>,
    on_record: F,
}

impl<F: FnMut(u64, Bytes)> RecordAssembler<F> {
    pub fn new(first_sequence: u64, on_record: F) -> Self {
        Self {
            next_sequence: first_sequence,
            last_commit_time_ms: 0,
            fragments: Vec::new(),
            on_record,
        }
    }

    /// Returns the first sequence of which no fragment is in use.
    pub fn get_end_sequence(&self) -> u64 {
        self.next_sequence + u64::from(!self.fragments.is_empty())
    }

    pub fn add_commit(&mut self, mut payload: Bytes) -> io::Result<()> {
        while payload.len() >= FRAGMENT_HEADER_LENGTH {
            let sequence = payload.get_u64_le();
            if sequence == 0 {
                self.last_commit_time_ms = payload.try_get_i64_le().unwrap_or(0);
                break;
            }
            let (length, flags) = (payload.get_u32_le() as usize, payload.get_u8());
            if sequence > self.next_sequence || length > payload.len() {
                return Err(create_corruption_error(format!(
                    "a fragment has sequence {sequence} and length {length}; expected sequence {}",
                    self.next_sequence
                )));
            }
            let fragment = payload.split_to(length);
            let is_first = flags & FIRST_FLAG != 0;
            if sequence < self.next_sequence || (!is_first && self.fragments.is_empty()) {
                // The record starts in a released file.
                continue;
            }
            if is_first {
                // Any earlier fragments are from an attempt that a crash interrupted.
                self.fragments.clear();
            }
            self.fragments.push(fragment);
            if flags & LAST_FLAG != 0 {
                let record = match &self.fragments[..] {
                    [fragment] => fragment.clone(),
                    fragments => fragments.concat().into(),
                };
                self.fragments.clear();
                (self.on_record)(sequence, record);
                self.next_sequence += 1;
            }
        }
        Ok(())
    }
}
