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
}

fn decode_value<T: DeserializeOwned>(format: &Format, bytes: &Bytes) -> Result<T, SegmentError> {
    let payload = format.decode_envelope(bytes);
    forklog_encoding::decode(&payload.map_err(|error| SegmentError::Corrupt(error.to_string()))?)
        .map_err(|error| SegmentError::Corrupt(format!("malformed {}: {error}", format.name)))
}

impl<L: Serialize + DeserializeOwned> ChunkHeader<L> {
    pub fn encode(label: &L, index: &ChunkIndex, summaries: &StoredSummaries) -> Bytes {
        Format::CHUNK_HEADER.encode_envelope(&serialize_value(&(label, index, summaries)))
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, SegmentError> {
        decode_value(&Format::CHUNK_HEADER, bytes)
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
        decode_value(&self.get_format(), bytes)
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
