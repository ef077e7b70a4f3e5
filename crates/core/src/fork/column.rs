//! A compact, immutable array of integers with constant-time access.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A read loads this many bytes from a value's first, so as many follow the last value.
const WINDOW_SIZE: usize = size_of::<u128>();

/// A column that others store their differences from.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Baseline {
    pub id: u64,
    pub row_count: u32,
    pub values: Column,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Rows {
    /// In bits.
    width: u8,
    bytes: Bytes,
    baseline: Option<Arc<Baseline>>,
}

/// Stores each value's distance from the minimum, in as few bits as the largest needs. A constant
/// column stores no rows, and extends to any index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Column {
    minimum: i64,
    rows: Option<Box<Rows>>,
}

/// Returns the minimum, and the bits of the largest distance from it.
fn measure_values(values: impl Iterator<Item = i64>) -> (i64, u8) {
    let bounds = values.map(|value| (value, value)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    let (minimum, maximum) = bounds.unwrap_or_default();
    (minimum, (u64::BITS - maximum.abs_diff(minimum).leading_zeros()) as u8)
}

impl Baseline {
    fn subtract_from(&self, values: &[i64]) -> impl Iterator<Item = i64> + Clone {
        values.iter().enumerate().map(|(index, value)| value.wrapping_sub(self.values.get(index)))
    }

    /// The bits for each row of [`Column::with_baseline`].
    pub fn measure_width(&self, values: &[i64]) -> u8 {
        measure_values(self.subtract_from(values)).1
    }
}

impl Column {
    pub fn new(values: impl Iterator<Item = i64> + Clone) -> Self {
        let (minimum, width) = measure_values(values.clone());
        if width == 0 {
            return Self { minimum, rows: None };
        }
        let bit_count = values.clone().count() * usize::from(width);
        let mut bytes = Vec::with_capacity(bit_count / 8 + WINDOW_SIZE);
        let (mut pending, mut pending_width) = (0u128, 0);
        for value in values {
            pending |= u128::from(value.abs_diff(minimum)) << pending_width;
            pending_width += width;
            if pending_width >= 64 {
                bytes.extend_from_slice(&(pending as u64).to_le_bytes());
                (pending, pending_width) = (pending >> 64, pending_width - 64);
            }
        }
        bytes.extend_from_slice(&(pending as u64).to_le_bytes());
        bytes.resize(bit_count / 8 + WINDOW_SIZE, 0);
        Self { minimum, rows: Some(Box::new(Rows { width, bytes: bytes.into(), baseline: None })) }
    }

    /// `baseline` has as many rows as `values`.
    pub fn with_baseline(values: &[i64], baseline: Arc<Baseline>) -> Self {
        let mut column = Self::new(baseline.subtract_from(values));
        column.attach_baseline(baseline);
        column
    }

    #[inline]
    pub fn get(&self, index: usize) -> i64 {
        let Some(rows) = &self.rows else { return self.minimum };
        let value = self.minimum.wrapping_add_unsigned(rows.get_distance(index));
        let Some(Baseline { values, .. }) = rows.baseline.as_deref() else { return value };
        let distance = values.rows.as_ref().map_or(0, |rows| rows.get_distance(index));
        value.wrapping_add(values.minimum).wrapping_add_unsigned(distance)
    }

    /// Visits the first value of each run of equal ones among the first `row_count`. For a constant
    /// column it takes constant time.
    pub fn visit_runs(&self, row_count: u32, mut visit: impl FnMut(i64)) {
        let row_count = if self.rows.is_some() { row_count } else { row_count.min(1) };
        let mut previous = None;
        for value in (0..row_count as usize).map(|index| self.get(index)) {
            if previous.replace(value) != Some(value) {
                visit(value);
            }
        }
    }

    pub fn get_width(&self) -> u8 {
        self.rows.as_ref().map_or(0, |rows| rows.width)
    }

    /// Without the baseline.
    pub fn get_heap_size(&self) -> usize {
        self.rows.as_ref().map_or(0, |rows| rows.bytes.len())
    }

    pub fn get_baseline(&self) -> Option<&Arc<Baseline>> {
        self.rows.as_ref()?.baseline.as_ref()
    }

    /// Leaves a column of the differences.
    pub fn detach_baseline(&mut self) -> Option<Arc<Baseline>> {
        self.rows.as_mut()?.baseline.take()
    }

    /// `baseline` has no baseline itself.
    pub fn attach_baseline(&mut self, baseline: Arc<Baseline>) {
        self.rows.get_or_insert_default().baseline = Some(baseline);
    }
}

impl Rows {
    #[inline]
    fn get_distance(&self, index: usize) -> u64 {
        if self.width == 0 {
            return 0;
        }
        let position = index * usize::from(self.width);
        let window = self.bytes[position / 8..].first_chunk().expect("the column has the index");
        (u128::from_le_bytes(*window) >> (position % 8)) as u64 & u64::MAX >> (64 - self.width)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_values_of_every_width() {
        for shift in 0..64 {
            let values: [i64; 70] = std::array::from_fn(|index| {
                [i64::MAX >> shift, -1, i64::MIN >> shift, 0, (i64::MAX >> shift) / 3][index % 5]
            });
            let column = Column::new(values.into_iter());
            assert_eq!(std::array::from_fn(|index| column.get(index)), values);
        }
    }

    #[test]
    fn visits_a_constant_column_once_and_otherwise_each_run() {
        let cases: [(&[i64], u32, &[i64]); 3] =
            [(&[], 0, &[]), (&[7], u32::MAX, &[7]), (&[3, 3, 5, 3], 4, &[3, 5, 3])];
        for (values, row_count, expected) in cases {
            let mut visited = Vec::new();
            Column::new(values.iter().copied()).visit_runs(row_count, |value| visited.push(value));
            assert_eq!(visited, expected);
        }
    }

    #[test]
    fn stores_only_the_differences_from_a_baseline() {
        let values = Column::new([i64::MIN, 1 << 40, i64::MAX].into_iter());
        let baseline = Arc::new(Baseline { id: 1, row_count: 3, values });
        for (values, width) in
            [([i64::MIN + 5, (1 << 40) - 2, i64::MIN], 3), ([i64::MIN, 1 << 40, i64::MAX], 0)]
        {
            let column = Column::with_baseline(&values, baseline.clone());
            assert_eq!(std::array::from_fn(|index| column.get(index)), values);
            assert_eq!((column.get_width(), baseline.measure_width(&values)), (width, width));
        }
    }

    #[test]
    fn constant_column_stores_nothing() {
        let column = Column::new([i64::MIN; 100].into_iter());
        assert_eq!((column.get(99), column.get_heap_size()), (i64::MIN, 0));
    }
}
