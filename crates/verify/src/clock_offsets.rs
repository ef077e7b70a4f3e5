//! The wall clocks of separate machines differ, so those of a test cluster's nodes do too.

use rand::Rng;

/// Returns an offset of 1 to 50 ms, in either direction, for each node.
pub fn generate_clock_offsets_ms(random: &mut impl Rng, node_count: usize) -> Vec<i64> {
    let generate_offset = |_| random.random_range(1..=50) * if random.random() { 1 } else { -1 };
    (0..node_count).map(generate_offset).collect()
}
