//! Chooses the region to evict, by how often each is read. A new region displaces an old one only if
//! it is read far more, so a repeated scan that exceeds the cache keeps a fixed part of it.
//! `journal/decisions/replay-cache.md` compares the alternatives.

use std::collections::BTreeMap;

use super::entries::Region;

/// The newest regions, this fraction of all, are not evicted.
const PROBATION_DIVISOR: usize = 4;
const ADMISSION_FACTOR: f64 = 16.0;
/// Reads count half after the cache's capacity has been written, in this many steps.
const DECAY_STEP_COUNT: u64 = 16;

/// A miss counts as a read. So a region that was only prefetched, or not read since a restart, has none.
#[derive(Default)]
pub(super) struct Usage {
    /// It decays.
    read_bytes: f64,
}

impl Usage {
    pub fn record_read(&mut self, byte_count: usize) {
        self.read_bytes += byte_count as f64;
    }
}

fn compute_score((_, region): (&u32, &Region)) -> f64 {
    region.get_live_share() * region.usage.read_bytes / region.byte_count.max(1) as f64
}

#[derive(Default)]
pub(super) struct EvictionPolicy {
    /// Since the last decay.
    written_bytes: u64,
}

impl EvictionPolicy {
    pub fn record_write(
        &mut self,
        regions: &mut BTreeMap<u32, Region>,
        byte_count: u64,
        capacity: u64,
    ) {
        self.written_bytes += byte_count;
        if self.written_bytes >= capacity / DECAY_STEP_COUNT {
            let share = std::mem::take(&mut self.written_bytes) as f64 / capacity.max(1) as f64;
            let factor = (-share).exp2();
            for Region { usage, .. } in regions.values_mut() {
                usage.read_bytes *= factor;
            }
        }
    }

    pub fn choose_victim(&self, regions: &BTreeMap<u32, Region>) -> Option<u32> {
        let old_regions = regions.iter().rev().skip(regions.len() / PROBATION_DIVISOR);
        let candidate = old_regions.clone().next()?;
        let least_used =
            old_regions.min_by(|&a, &b| compute_score(a).total_cmp(&compute_score(b)))?;
        let is_admitted = compute_score(least_used) * ADMISSION_FACTOR < compute_score(candidate);
        Some(*if is_admitted { least_used.0 } else { candidate.0 })
    }
}
