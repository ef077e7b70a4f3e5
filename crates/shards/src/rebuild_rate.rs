//! How fast a node sends the copies that replace a dead node's replicas. Only its few peers have them,
//! so each takes what production leaves of its link. See `journal/decisions/rebuild-rate.md`.

use std::time::Duration;

use tokio::time::Instant;

/// A peer has 12 of the dead node's 24 shards, and sends half of each copy.
const MAX_FACTOR: f64 = 6.0;
/// The link is then congested about once in a minute, if it limits the rate.
const GROWTH_PER_S: f64 = 1.0 / 32.0;
/// One congestion lasts less than this, and halves the factor once.
const MIN_DECREASE_INTERVAL: Duration = Duration::from_secs(1);
/// After a longer pause, a rebuild starts from `move_rate_mb` again.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);

/// Additive increase and multiplicative decrease of a factor on `move_rate_mb`.
#[derive(Default)]
pub(crate) struct RebuildRate {
    /// With the time of its update.
    factor: Option<(f64, Instant)>,
    decrease_time: Option<Instant>,
}

impl RebuildRate {
    /// Call it for each transfer.
    pub fn update_factor(&mut self, is_congested: bool, now: Instant) -> f64 {
        let recent = self.factor.filter(|(_, time)| now - *time < MAX_IDLE_DURATION);
        let (mut factor, time) = recent.unwrap_or((1.0, now));
        if !is_congested {
            factor += GROWTH_PER_S * (now - time).as_secs_f64();
        } else if self.decrease_time.is_none_or(|time| now - time >= MIN_DECREASE_INTERVAL) {
            (factor, self.decrease_time) = (factor / 2.0, Some(now));
        }
        self.factor.insert((factor.clamp(1.0, MAX_FACTOR), now)).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_grows_without_congestion_and_halves_once_for_each() {
        let (mut rate, mut now) = (RebuildRate::default(), Instant::now());
        for (step_count, step_ms, is_congested, expected_factor) in [
            (33, 1000, false, 2.0),
            (200, 1000, false, MAX_FACTOR),
            (5, 100, true, 3.0),
            (32, 1000, false, 4.0),
            (1, 60_000, false, 1.0),
            (5, 1000, true, 1.0),
        ] {
            let factors = (0..step_count).map(|_| {
                now += Duration::from_millis(step_ms);
                rate.update_factor(is_congested, now)
            });
            assert_eq!(Vec::from_iter(factors).pop(), Some(expected_factor));
        }
    }
}
