//! Base-128 variable-length integers.

use bytes::BufMut;

pub fn put_unsigned(output: &mut impl BufMut, mut value: u64) {
    while value >= 0x80 {
        output.put_u8(value as u8 | 0x80);
        value >>= 7;
    }
    output.put_u8(value as u8);
}

fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

pub fn put_signed(output: &mut impl BufMut, value: i64) {
    put_unsigned(output, encode_zigzag(value));
}

/// Returns the number of bytes that [`put_signed`] writes.
pub fn get_signed_size(value: i64) -> usize {
    (encode_zigzag(value) | 1).ilog2() as usize / 7 + 1
}

/// Reads a zigzag-encoded integer. Returns `None` if it is truncated or has more than `BITS` bits.
#[inline]
pub fn read_signed<const BITS: u32>(input: &mut &[u8]) -> Option<i64> {
    let mut value = 0;
    for shift in (0..BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        if BITS - shift < 7 && byte >> (BITS - shift) != 0 {
            return None;
        }
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((value >> 1) as i64 ^ -((value & 1) as i64));
        }
    }
    None
}
