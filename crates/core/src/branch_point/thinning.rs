//! Chooses the branch points to remove as they age.

const MINUTE_MS: i64 = 60_000;
/// Younger points all stay. Of the older ones, the last of each minute does.
const THINNING_AGE_MS: i64 = 60 * MINUTE_MS;
/// 34 days at one point a minute. It bounds the work of one call.
const MAX_POINT_COUNT: usize = 50_000;

#[derive(Clone, Copy, Debug)]
pub struct PointSize {
    pub time_ms: i64,
    pub byte_count: u64,
}

/// Returns the times of those `points` that must go before one of `now_ms` is added, and that free
/// at least `excess_bytes`. `points` is ascending by time.
pub fn list_excess_points(points: Vec<PointSize>, now_ms: i64, excess_bytes: u64) -> Vec<i64> {
    let excess_count = (points.len() + 1).saturating_sub(MAX_POINT_COUNT);
    let mut removal = Removal { times_ms: Vec::new(), excess_bytes, excess_count };
    // The last point before an idle period stands for all of it, so it is the one that stays.
    let is_same_old_minute = |point: &PointSize, next: &PointSize| {
        next.time_ms < now_ms - THINNING_AGE_MS
            && point.time_ms / MINUTE_MS == next.time_ms / MINUTE_MS
    };
    let mut remaining = Vec::new();
    for (last, others) in points.chunk_by(is_same_old_minute).filter_map(<[_]>::split_last) {
        others.iter().for_each(|point| removal.add_point(point));
        remaining.push(*last);
    }
    while !removal.is_sufficient() && !remaining.is_empty() {
        remaining = remove_densest_points(&remaining, now_ms, &mut removal);
    }
    removal.times_ms
}

struct Removal {
    times_ms: Vec<i64>,
    excess_bytes: u64,
    excess_count: usize,
}

impl Removal {
    fn add_point(&mut self, point: &PointSize) {
        self.times_ms.push(point.time_ms);
        self.excess_bytes = self.excess_bytes.saturating_sub(point.byte_count);
        self.excess_count = self.excess_count.saturating_sub(1);
    }

    fn is_sufficient(&self) -> bool {
        self.excess_bytes == 0 && self.excess_count == 0
    }
}

/// Removes the points that leave the smallest gaps for their age, but no two neighbors, and the
/// oldest only if it is the last. Returns the others.
fn remove_densest_points(
    points: &[PointSize],
    now_ms: i64,
    removal: &mut Removal,
) -> Vec<PointSize> {
    let compute_relative_gap = |index: usize| {
        let next_time_ms = points.get(index + 1).map_or(now_ms, |next| next.time_ms);
        let previous_time_ms = points[index.saturating_sub(1)].time_ms;
        let age_ms = now_ms.abs_diff(previous_time_ms).max(1);
        (next_time_ms.abs_diff(previous_time_ms) as f64 / age_ms as f64, index)
    };
    let first_index = usize::from(points.len() > 1);
    let mut candidates = Vec::from_iter((first_index..points.len()).map(compute_relative_gap));
    candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut is_removed = vec![false; points.len() + 1];
    for (_, index) in candidates {
        if !(removal.is_sufficient()
            || is_removed[index.saturating_sub(1)]
            || is_removed[index + 1])
        {
            is_removed[index] = true;
            removal.add_point(&points[index]);
        }
    }
    let remaining = points.iter().zip(is_removed).filter(|(_, is_removed)| !is_removed);
    remaining.map(|(point, _)| *point).collect()
}
