//! Decides from a replay node's heartbeats whether clients are routed to it.

pub const HEARTBEAT_INTERVAL_MS: u64 = 200;
const HEARTBEAT_TIMEOUT_MS: u64 = 1200;
/// A running node reconnects with its next heartbeat.
const DISCONNECTED_TIMEOUT_MS: u64 = HEARTBEAT_INTERVAL_MS + 100;
/// A node that has failed returns after heartbeats for this long. Each further failure doubles it.
const MIN_RETURN_DELAY_MS: u64 = 500;
const MAX_RETURN_DELAY_MS: u64 = 16_000;
/// Heartbeats for this long cancel the earlier failures.
const FAILURE_MEMORY_MS: u64 = 30_000;

/// All times are on one monotonic clock.
pub struct AvailabilityDetector {
    last_heartbeat_ms: u64,
    /// Since when the heartbeats have had no gap.
    healthy_since_ms: Option<u64>,
    is_stopping: bool,
    is_disconnected: bool,
    return_delay_ms: u64,
}

impl AvailabilityDetector {
    /// A new leader of the controller gives each node a full timeout to find it.
    pub fn new(now_ms: u64) -> Self {
        Self {
            last_heartbeat_ms: now_ms,
            healthy_since_ms: None,
            is_stopping: false,
            is_disconnected: false,
            return_delay_ms: 0,
        }
    }

    fn is_silent(&self, now_ms: u64) -> bool {
        let timeout_ms =
            if self.is_disconnected { DISCONNECTED_TIMEOUT_MS } else { HEARTBEAT_TIMEOUT_MS };
        now_ms - self.last_heartbeat_ms > timeout_ms
    }

    /// The connection that carries the heartbeats ends as soon as the node's process does.
    pub fn record_disconnection(&mut self) {
        self.is_disconnected = true;
    }

    /// A gap after a heartbeat with `is_stopping` does not count as a failure.
    pub fn record_heartbeat(&mut self, now_ms: u64, is_stopping: bool) {
        if self.is_silent(now_ms) && self.healthy_since_ms.take().is_some() {
            self.return_delay_ms =
                (2 * self.return_delay_ms).clamp(MIN_RETURN_DELAY_MS, MAX_RETURN_DELAY_MS);
        }
        self.is_disconnected = false;
        (self.last_heartbeat_ms, self.is_stopping) = (now_ms, is_stopping);
        self.healthy_since_ms = self.healthy_since_ms.or(Some(now_ms)).filter(|_| !is_stopping);
        if self.healthy_since_ms.is_some_and(|since_ms| now_ms - since_ms >= FAILURE_MEMORY_MS) {
            self.return_delay_ms = 0;
        }
    }

    /// Without `has_substitute`, no other node serves, so this one returns without a delay.
    pub fn is_available(&self, now_ms: u64, was_available: bool, has_substitute: bool) -> bool {
        let delay_ms = if has_substitute { self.return_delay_ms } else { 0 };
        let is_stable = self.healthy_since_ms.is_some_and(|since_ms| now_ms - since_ms >= delay_ms);
        !self.is_stopping && !self.is_silent(now_ms) && (was_available || is_stable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends heartbeats from `start_ms`, and returns how long the node took to become available.
    fn measure_return_delay_ms(detector: &mut AvailabilityDetector, start_ms: u64) -> u64 {
        let is_available_after = |delay_ms: &u64| {
            detector.record_heartbeat(start_ms + delay_ms, false);
            detector.is_available(start_ms + delay_ms, false, true)
        };
        (0..).step_by(100).find(is_available_after).unwrap()
    }

    #[test]
    fn each_failure_doubles_the_return_delay() {
        let mut detector = AvailabilityDetector::new(0);
        let delays_ms = (0..8).map(|index| measure_return_delay_ms(&mut detector, index * 20_000));
        assert_eq!(Vec::from_iter(delays_ms), [0, 500, 1000, 2000, 4000, 8000, 16_000, 16_000]);
        assert!(!detector.is_available(160_000, true, true));
        detector.record_heartbeat(160_000, false);
        assert!(detector.is_available(160_000, false, false));
        (160..=190).for_each(|second| detector.record_heartbeat(second * 1000, false));
        assert_eq!(measure_return_delay_ms(&mut detector, 200_000), 500);
    }

    #[test]
    fn disconnection_shortens_the_timeout_until_the_next_heartbeat() {
        let mut detector = AvailabilityDetector::new(0);
        detector.record_disconnection();
        assert!(detector.is_available(200, true, true) && !detector.is_available(400, true, true));
        detector.record_heartbeat(200, false);
        assert!(detector.is_available(1000, true, true));
    }

    #[test]
    fn announced_stop_takes_effect_at_once_and_is_no_failure() {
        let mut detector = AvailabilityDetector::new(0);
        assert!(detector.is_available(100, true, true) && !detector.is_available(100, false, true));
        detector.record_heartbeat(100, false);
        detector.record_heartbeat(200, true);
        assert!(!detector.is_available(200, true, true));
        assert_eq!(measure_return_delay_ms(&mut detector, 10_000), 0);
    }
}
