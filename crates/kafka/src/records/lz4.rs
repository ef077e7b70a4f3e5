//! The LZ4 frame format. `lz4_flex`'s own frame decoder allocates for each frame and accepts a
//! frame without an end mark, which Kafka consumers refuse; so only its block decoder is used.

use std::io::{self, Write};

use bytes::Buf;
use lz4_flex::block::{decompress_into, decompress_into_with_dict};
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};
use twox_hash::XxHash32;

use super::compression::{BoundedOutput, CodecError, check_exhausted};

const FRAME_MAGIC: u32 = 0x184D_2204;
/// The version bits, a reserved bit and the dictionary flag.
const FIXED_FLAGS_MASK: u8 = 0b1100_0011;
const FIXED_FLAGS: u8 = 0b0100_0000;
const INDEPENDENT_BLOCKS_FLAG: u8 = 0x20;
const BLOCK_CHECKSUM_FLAG: u8 = 0x10;
const CONTENT_SIZE_FLAG: u8 = 0x08;
const CONTENT_CHECKSUM_FLAG: u8 = 0x04;
const UNCOMPRESSED_BLOCK_FLAG: u32 = 1 << 31;

pub(super) fn compress_frame(input: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
    let frame_info = FrameInfo::new().block_size(BlockSize::Max64KB);
    let mut encoder = FrameEncoder::with_frame_info(frame_info, output);
    encoder.write_all(input)?;
    Ok(encoder.try_finish()?)
}

pub(super) fn decompress_frame(
    mut input: &[u8],
    output: &mut BoundedOutput,
) -> Result<(), CodecError> {
    if input.try_get_u32_le()? != FRAME_MAGIC {
        return Err("frame magic is invalid".into());
    }
    let descriptor = input;
    let (flags, block_descriptor) = (input.try_get_u8()?, input.try_get_u8()?);
    if flags & FIXED_FLAGS_MASK != FIXED_FLAGS || block_descriptor & 0b1100_1111 != 0b0100_0000 {
        return Err(format!("frame descriptor {flags:#x} {block_descriptor:#x} is invalid").into());
    }
    let max_block_size = 1 << (8 + 2 * (block_descriptor >> 4));
    let content_size =
        (flags & CONTENT_SIZE_FLAG != 0).then(|| input.try_get_u64_le()).transpose()?;
    let descriptor = &descriptor[..descriptor.len() - input.len()];
    if input.try_get_u8()? != (XxHash32::oneshot(0, descriptor) >> 8) as u8 {
        return Err("frame descriptor checksum mismatch".into());
    }

    while let block_header @ 1.. = input.try_get_u32_le()? {
        let size = (block_header & !UNCOMPRESSED_BLOCK_FLAG) as usize;
        if size > max_block_size {
            return Err(format!("block size {size} exceeds the maximum {max_block_size}").into());
        }
        let block = input.split_off(..size).ok_or("block is truncated")?;
        if flags & BLOCK_CHECKSUM_FLAG != 0 {
            check_checksum(&mut input, block)?;
        }
        // One input byte gives at most 255 output bytes.
        let space = max_block_size.min(size * 255);
        output.append(space, |written, spare| {
            if block_header & UNCOMPRESSED_BLOCK_FLAG != 0 {
                spare[..size].copy_from_slice(block);
                Ok(size)
            } else if flags & INDEPENDENT_BLOCKS_FLAG != 0 {
                Ok(decompress_into(block, &mut spare[..space])?)
            } else {
                Ok(decompress_into_with_dict(block, &mut spare[..space], written)?)
            }
        })?;
    }

    let content = output.get_written();
    if flags & CONTENT_CHECKSUM_FLAG != 0 {
        check_checksum(&mut input, content)?;
    }
    if let Some(expected) = content_size.filter(|&size| size != content.len() as u64) {
        return Err(format!("content size is {}, expected {expected}", content.len()).into());
    }
    check_exhausted(input)
}

fn check_checksum(input: &mut &[u8], content: &[u8]) -> Result<(), CodecError> {
    if input.try_get_u32_le()? != XxHash32::oneshot(0, content) {
        return Err("checksum mismatch".into());
    }
    Ok(())
}
