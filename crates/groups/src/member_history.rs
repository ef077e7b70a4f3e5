//! Which of a shard's groups can have had members of the classic protocol. A former member can outlive
//! its group's state, and the number of groups has no bound, so this is a Bloom filter with one hash.

use forklog_encoding::wire_format;

use crate::GroupKey;

/// Production's groups and agents' groups each have this many bits of index. Part of the stored format.
const INDEX_BITS: u32 = 15;
const BYTE_COUNT: usize = 2 << (INDEX_BITS - 3);

/// The bitmap is empty until the first group is recorded.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct MemberHistory {
    bitmap: Vec<u8>,
}

/// Returns the byte index and the mask. The multiplication mixes the hash, which also selects the shard.
fn locate_bit(key: &GroupKey) -> (usize, u8) {
    let hash = key.compute_hash().wrapping_mul(0x9e37_79b9) >> (u32::BITS - INDEX_BITS);
    let index = usize::from(key.is_production()) << INDEX_BITS | hash as usize;
    (index / 8, 1 << (index % 8))
}

impl MemberHistory {
    pub fn may_contain_group(&self, key: &GroupKey) -> bool {
        let (index, mask) = locate_bit(key);
        self.bitmap.get(index).is_some_and(|byte| byte & mask != 0)
    }

    /// Returns whether the bitmap has changed.
    pub fn record_group(&mut self, key: &GroupKey) -> bool {
        let (is_new, (index, mask)) = (!self.may_contain_group(key), locate_bit(key));
        self.bitmap.resize(BYTE_COUNT, 0);
        self.bitmap[index] |= mask;
        is_new
    }

    pub fn is_empty(&self) -> bool {
        self.bitmap.is_empty()
    }
}
