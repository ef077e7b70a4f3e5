//! A compact, immutable array of integers with constant-time access.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Stores each value's distance from the minimum, in as few bytes as the largest needs. A constant
/// column stores no bytes, and extends to any index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Column {
    minimum: i64,
    width: u8,
    bytes: Option<Arc<[u8]>>,
}

impl Column {
    pub fn new(values: impl Iterator<Item = i64> + Clone) -> Self {
        let minimum = values.clone().min().unwrap_or(0);
        let distances = values.map(|value| value.abs_diff(minimum));
        let width = (u64::BITS - distances.clone().max().unwrap_or(0).leading_zeros()).div_ceil(8);
        let bytes =
            distances.flat_map(|distance| distance.to_le_bytes().into_iter().take(width as usize));
        Self { minimum, width: width as u8, bytes: (width > 0).then(|| bytes.collect()) }
    }

    pub fn get(&self, index: usize) -> i64 {
        let Some(bytes) = &self.bytes else { return self.minimum };
        let field = &bytes[index * usize::from(self.width)..][..usize::from(self.width)];
        let distance =
            field.iter().rev().fold(0, |distance, &byte| distance << 8 | u64::from(byte));
        self.minimum.wrapping_add_unsigned(distance)
    }

    pub fn get_heap_size(&self) -> usize {
        self.bytes.as_ref().map_or(0, |bytes| bytes.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_values_of_every_width() {
        for shift in 0..64 {
            let values = [i64::MAX >> shift, -1, i64::MIN >> shift, 0, (i64::MAX >> shift) / 3];
            let column = Column::new(values.into_iter());
            assert_eq!(std::array::from_fn(|index| column.get(index)), values);
        }
    }

    #[test]
    fn constant_column_stores_nothing() {
        let column = Column::new([i64::MIN; 100].into_iter());
        assert_eq!((column.get(99), column.get_heap_size()), (i64::MIN, 0));
    }
}
