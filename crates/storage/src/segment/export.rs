//! A chunk as an object holds it: a header with its index and summaries, and then its blocks.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::summary::MIN_SUMMARIZED_LENGTH;
use super::summary_file::summarize_block_content;
use super::{ChunkIndex, SegmentError, StoredSummaries, VerifiedBlock};
use crate::format::{Format, serialize_value};

/// `label` identifies the chunk, so that a wrong object is never taken for the expected one.
#[derive(Deserialize)]
pub struct ChunkHeader<L> {
    pub label: L,
    pub index: ChunkIndex,
    pub summaries: StoredSummaries,
    /// The length of each block in the object. It is empty if no block is compressed.
    pub stored_lengths: Vec<u32>,
}

fn decode_envelope(format: &Format, bytes: &Bytes) -> Result<Bytes, SegmentError> {
    format.decode_envelope(bytes).map_err(|error| SegmentError::Corrupt(error.to_string()))
}

fn decode_payload<T: DeserializeOwned>(format: &Format, payload: &[u8]) -> Result<T, SegmentError> {
    forklog_encoding::decode(payload)
        .map_err(|error| SegmentError::Corrupt(format!("malformed {}: {error}", format.name)))
}

impl<L: Serialize + DeserializeOwned> ChunkHeader<L> {
    /// Without `stored_lengths` it writes version 1, which lacks that field.
    pub fn encode(
        label: &L,
        index: &ChunkIndex,
        summaries: &StoredSummaries,
        stored_lengths: &[u32],
    ) -> Bytes {
        let fields = (label, index, summaries);
        match stored_lengths {
            [] => Format::CHUNK_HEADER_V1.encode_envelope(&serialize_value(&fields)),
            _ => Format::CHUNK_HEADER.encode_envelope(&serialize_value(&(fields, stored_lengths))),
        }
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, SegmentError> {
        let mut payload = decode_envelope(&Format::CHUNK_HEADER, bytes)?;
        if bytes.starts_with(&Format::CHUNK_HEADER_V1.encode_header()) {
            payload = [&payload[..], &[0]].concat().into();
        }
        decode_payload(&Format::CHUNK_HEADER, &payload)
    }
}

/// The objects that hold one value and no chunk.
#[derive(Clone, Copy)]
pub enum ObjectFormat {
    Manifest,
    Marker,
}

impl ObjectFormat {
    fn get_format(self) -> Format {
        match self {
            Self::Manifest => Format::MANIFEST,
            Self::Marker => Format::MARKER,
        }
    }

    pub fn encode_value(self, value: &impl Serialize) -> Bytes {
        self.get_format().encode_envelope(&serialize_value(value))
    }

    pub fn decode_value<T: DeserializeOwned>(self, bytes: &Bytes) -> Result<T, SegmentError> {
        decode_payload(&self.get_format(), &decode_envelope(&self.get_format(), bytes)?)
    }
}

impl StoredSummaries {
    /// Whether a search of the chunk would need more summaries than `index` has.
    pub fn are_required(index: &ChunkIndex) -> bool {
        let blocks = index.blocks.iter().filter(|block| block.summary.is_none());
        blocks.map(|block| block.get_length()).sum::<usize>() >= MIN_SUMMARIZED_LENGTH
    }

    /// Summarizes each of a chunk's `blocks` that has no summary in `index`, and yields after it.
    pub async fn build(index: &ChunkIndex, blocks: &[VerifiedBlock]) -> Self {
        let mut summaries = Vec::with_capacity(blocks.len());
        for (block, content) in index.blocks.iter().zip(blocks) {
            let content = block.summary.is_none().then(|| content.0.clone());
            summaries.push(content.and_then(summarize_block_content));
            tokio::task::yield_now().await;
        }
        Self(summaries)
    }
}
