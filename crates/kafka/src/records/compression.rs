//! Kafka's codecs, with bounded decompression into a reused buffer.

use std::cell::Cell;
use std::fmt;
use std::io::{Read, Write};
use std::str::FromStr;

use bytes::{Buf, BufMut};
use zstd::zstd_safe::{self, DCtx, InBuffer, OutBuffer};

use super::header::COMPRESSION_MASK;
use super::large_batches::{MAX_SMALL_BATCH_SIZE, is_limited_thread, lock_large_batches};
use super::{BatchError, MAX_DECOMPRESSED_BATCH_SIZE, lz4};

/// A thread frees a buffer or zstd context that has grown beyond this size.
const MAX_RETAINED_SIZE: usize = 8 << 20;
/// Half of a topic's highest `max.message.bytes`.
const MAX_SHORT_WINDOW_INPUT_SIZE: usize = 8 << 20;
/// Least output space that a streaming decoder gets for each call.
const STREAM_STEP_SIZE: usize = 64 << 10;
/// snappy-java's stream header: an 8-byte magic, then two version numbers.
const SNAPPY_JAVA_HEADER: &[u8; 16] = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";
const SNAPPY_JAVA_BLOCK_SIZE: usize = 32 << 10;

/// The codec of a batch's records. The discriminant is the value in the batch attributes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Compression {
    #[default]
    None = 0,
    Gzip = 1,
    Snappy = 2,
    Lz4 = 3,
    Zstd = 4,
}

impl Compression {
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];

    pub(super) fn from_attributes(attributes: i16) -> Result<Self, BatchError> {
        let codec = attributes & COMPRESSION_MASK;
        Self::ALL.get(codec as usize).copied().ok_or(BatchError::UnknownCompression(codec))
    }

    /// Returns the value of Kafka's `compression.type` setting.
    pub fn get_name(self) -> &'static str {
        ["none", "gzip", "snappy", "lz4", "zstd"][self as usize]
    }

    /// Appends the compressed form of `records` to `output`.
    pub(super) fn compress(self, records: &[u8], output: &mut Vec<u8>) {
        const INFALLIBLE: &str = "compression into memory succeeds";
        match self {
            Self::None => output.extend_from_slice(records),
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(output, Default::default());
                encoder.write_all(records).and_then(|()| encoder.try_finish()).expect(INFALLIBLE);
            }
            // Every client reads Java's framing; old Java clients do not read the raw form.
            Self::Snappy => {
                output.extend_from_slice(SNAPPY_JAVA_HEADER);
                let mut encoder = snap::raw::Encoder::new();
                for block in records.chunks(SNAPPY_JAVA_BLOCK_SIZE) {
                    let compressed = encoder.compress_vec(block).expect(INFALLIBLE);
                    output.put_u32(compressed.len() as u32);
                    output.extend_from_slice(&compressed);
                }
            }
            Self::Lz4 => lz4::compress_frame(records, output).expect(INFALLIBLE),
            // The one-shot API writes the content size, without which kafka-python stops at 1 MiB.
            Self::Zstd => output.extend(compress_zstd(records).expect(INFALLIBLE)),
        }
    }

    /// Calls `visit` with the decompressed form of `payload`.
    pub(super) fn with_decompressed<T>(
        self,
        payload: &[u8],
        visit: impl FnOnce(&[u8]) -> Result<T, BatchError>,
    ) -> Result<T, BatchError> {
        self.with_decompressed_within(payload, MAX_DECOMPRESSED_BATCH_SIZE, visit)
    }

    /// Fails with [`BatchError::TooLarge`] if the decompressed form exceeds `max_size`.
    pub(super) fn with_decompressed_within<T>(
        self,
        payload: &[u8],
        max_size: usize,
        visit: impl FnOnce(&[u8]) -> Result<T, BatchError>,
    ) -> Result<T, BatchError> {
        let decompress = match self {
            Self::None if payload.len() > max_size => {
                return Err(BatchError::TooLarge);
            }
            Self::None => return visit(payload),
            Self::Gzip => decompress_gzip,
            Self::Snappy => decompress_snappy,
            Self::Lz4 => lz4::decompress_frame,
            Self::Zstd => decompress_zstd,
        };
        let first_size =
            if is_limited_thread() { max_size.min(MAX_SMALL_BATCH_SIZE) } else { max_size };
        // It is dropped after the buffer.
        let _guard;
        let mut output = BoundedOutput { buffer: BUFFER.take(), length: 0, max_size: first_size };
        let mut result = decompress(payload, &mut output);
        if matches!(result, Err(CodecError::TooLarge)) && first_size < max_size {
            _guard = lock_large_batches();
            (output.length, output.max_size) = (0, max_size);
            result = decompress(payload, &mut output);
        }
        let result = match result {
            Ok(()) => visit(&output.buffer[..output.length]),
            Err(CodecError::TooLarge) => Err(BatchError::TooLarge),
            Err(CodecError::Invalid(reason)) => {
                Err(BatchError::Decompression { compression: self, reason })
            }
        };
        if output.buffer.capacity() <= MAX_RETAINED_SIZE {
            BUFFER.set(output.buffer);
        }
        result
    }
}

/// The default level has a window of 2 MiB, so it can multiply the size of records that a producer has
/// compressed with a larger one. Decoders accept windows of 128 MiB by default.
fn compress_zstd(records: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(0)?;
    if records.len() > MAX_SHORT_WINDOW_INPUT_SIZE {
        compressor.long_distance_matching(true)?;
    }
    compressor.compress(records)
}

impl fmt::Display for Compression {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl FromStr for Compression {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|codec| codec.get_name() == name).ok_or_else(|| {
            format!("unknown compression {name:?}; expected none, gzip, snappy, lz4 or zstd")
        })
    }
}

thread_local! {
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    static ZSTD_CONTEXT: Cell<Option<DCtx<'static>>> = const { Cell::new(None) };
}

pub(super) enum CodecError {
    TooLarge,
    Invalid(String),
}

impl<E: fmt::Display> From<E> for CodecError {
    fn from(error: E) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// Decompressed bytes. `buffer` stays initialized beyond `length`, so that reuse costs no zeroing.
pub(super) struct BoundedOutput {
    buffer: Vec<u8>,
    length: usize,
    max_size: usize,
}

impl BoundedOutput {
    pub fn get_written(&self) -> &[u8] {
        &self.buffer[..self.length]
    }

    /// Calls `write` with the output so far and at least `space` bytes after it. `write` returns
    /// the number of bytes that it wrote, which is returned.
    pub fn append(
        &mut self,
        space: usize,
        write: impl FnOnce(&[u8], &mut [u8]) -> Result<usize, CodecError>,
    ) -> Result<usize, CodecError> {
        if self.buffer.len() < self.length + space {
            self.buffer.resize(self.length + space, 0);
        }
        let (written, spare) = self.buffer.split_at_mut(self.length);
        let byte_count = write(written, spare)?;
        self.length += byte_count;
        if self.length > self.max_size {
            return Err(CodecError::TooLarge);
        }
        Ok(byte_count)
    }
}

/// Clients disagree on bytes after the end of a stream, so such a batch is refused.
pub(super) fn check_exhausted(input: &[u8]) -> Result<(), CodecError> {
    match input.len() {
        0 => Ok(()),
        byte_count => Err(format!("{byte_count} bytes follow the end of the stream").into()),
    }
}

fn decompress_gzip(input: &[u8], output: &mut BoundedOutput) -> Result<(), CodecError> {
    let mut decoder = flate2::bufread::GzDecoder::new(input);
    while output.append(STREAM_STEP_SIZE, |_, spare| Ok(decoder.read(spare)?))? > 0 {}
    check_exhausted(decoder.into_inner())
}

fn decompress_snappy(input: &[u8], output: &mut BoundedOutput) -> Result<(), CodecError> {
    if !input.starts_with(&SNAPPY_JAVA_HEADER[..8]) {
        return decompress_snappy_block(input, output);
    }
    let mut input = input.get(SNAPPY_JAVA_HEADER.len()..).ok_or("stream header is truncated")?;
    while !input.is_empty() {
        let size = input.try_get_u32()? as usize;
        decompress_snappy_block(input.split_off(..size).ok_or("block is truncated")?, output)?;
    }
    Ok(())
}

fn decompress_snappy_block(block: &[u8], output: &mut BoundedOutput) -> Result<(), CodecError> {
    let size = snap::raw::decompress_len(block)?;
    // The densest element is a 3-byte copy of 64 bytes.
    if size / 22 > block.len() {
        return Err(format!("a block of {} bytes cannot expand to {size}", block.len()).into());
    }
    if output.length + size > output.max_size {
        return Err(CodecError::TooLarge);
    }
    output.append(size, |_, spare| Ok(snap::raw::Decoder::new().decompress(block, spare)?))?;
    Ok(())
}

fn decompress_zstd(input: &[u8], output: &mut BoundedOutput) -> Result<(), CodecError> {
    // An error drops the context, which is then in the middle of a frame.
    let mut context = ZSTD_CONTEXT.take().unwrap_or_default();
    let mut source = InBuffer::around(input);
    let mut is_frame_complete = false;
    while !is_frame_complete {
        let previous_position = source.pos();
        let byte_count = output.append(STREAM_STEP_SIZE, |_, spare| {
            let mut target = OutBuffer::around(spare);
            let result = context.decompress_stream(&mut target, &mut source);
            is_frame_complete = result.map_err(zstd_safe::get_error_name)? == 0;
            Ok(target.pos())
        })?;
        if !is_frame_complete && byte_count == 0 && source.pos() == previous_position {
            return Err("frame is truncated".into());
        }
    }
    if context.sizeof() <= MAX_RETAINED_SIZE {
        ZSTD_CONTEXT.set(Some(context));
    }
    check_exhausted(&input[source.pos()..])
}
