//! The latest offset of each key, in 16 bytes a slot. It has a fixed size, so it never takes twice
//! its memory to grow, and a lookup misses the CPU's cache once.

/// The low bits of a slot are the distance from the first offset plus 1, and a tombstone flag. The
/// others are the low 87 bits of the key's hash.
const VALUE_BITS: u32 = 41;
const VALUE_MASK: u128 = (1 << VALUE_BITS) - 1;
pub(super) const MAX_OFFSET_COUNT: i64 = (1 << (VALUE_BITS - 1)) - 1;

/// Linear probing, in at most three quarters of the slots.
pub(super) struct KeyMap {
    slots: Vec<u128>,
    first_offset: i64,
    key_count: usize,
    capacity: usize,
}

impl KeyMap {
    /// The number of keys that fit in `byte_count`.
    pub fn compute_capacity(byte_count: usize) -> usize {
        byte_count / size_of::<u128>() * 3 / 4
    }

    pub fn new(capacity: usize, first_offset: i64) -> Self {
        Self { slots: vec![0; capacity * 4 / 3 + 1], first_offset, key_count: 0, capacity }
    }

    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    /// The index of the slot of `hash`, or of the empty one that it would take.
    #[inline]
    fn find_slot(&self, hash: u128) -> usize {
        let mut index = ((u128::from(hash as u64) * self.slots.len() as u128) >> 64) as usize;
        while self.slots[index] != 0 && self.slots[index] & !VALUE_MASK != hash << VALUE_BITS {
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
        index
    }

    /// Returns `false` if the key is new and the map is full. `offset` is among the first
    /// [`MAX_OFFSET_COUNT`].
    #[inline]
    pub fn insert_key(&mut self, hash: u128, offset: i64, is_tombstone: bool) -> bool {
        let index = self.find_slot(hash);
        if self.slots[index] == 0 {
            if self.key_count == self.capacity {
                return false;
            }
            self.key_count += 1;
        }
        let value = ((offset - self.first_offset + 1) as u128) << 1 | u128::from(is_tombstone);
        self.slots[index] = hash << VALUE_BITS | value;
        true
    }

    #[inline]
    pub fn contains_key(&self, hash: u128) -> bool {
        self.slots[self.find_slot(hash)] != 0
    }

    /// The offset of each key's latest record, and whether that is a tombstone, in no order.
    pub fn iter_records(&self) -> impl Iterator<Item = (i64, bool)> + Send {
        self.slots
            .iter()
            .copied()
            .filter(|&slot| slot != 0)
            .map(|slot| (self.first_offset + ((slot & VALUE_MASK) >> 1) as i64 - 1, slot & 1 != 0))
    }
}
