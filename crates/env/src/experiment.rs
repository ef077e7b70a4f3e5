//! Switches of an experiment with fork appends; see `journal/replay-measurements.md`. They are
//! reread while the node runs, so that variants can alternate on one cluster.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// The value 0 turns a switch off.
#[derive(Clone, Copy)]
pub enum Switch {
    /// KiB that a replay node has in flight to one leader.
    ForwardWindow,
    /// MB a second that a replay node forwards to one leader.
    ForwardRate,
    /// KiB of fork appends that a leader has uncommitted.
    UncommittedSize,
    /// KiB of an entry of fork appends.
    EntrySize,
    /// Milliseconds for which a fork's proposal waits for a production proposal, whose sync and
    /// Raft frames it then shares.
    CoalescingDelay,
    /// Probes follow each node's own clock.
    UnalignedProbes,
    /// All reads of a replay node count as one principal.
    SingleReadPrincipal,
}

static VALUES: [AtomicUsize; 7] = [const { AtomicUsize::new(0) }; 7];

/// The file at `EXPERIMENT_FILE` has the values in the order of [`Switch`].
static RELOADER: LazyLock<()> = LazyLock::new(|| {
    let Some(path) = std::env::var_os("EXPERIMENT_FILE") else { return };
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for (value, word) in VALUES.iter().zip(text.split_whitespace()) {
                value.store(word.parse().unwrap_or(0), Ordering::Relaxed);
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    });
});

impl Switch {
    pub fn get_value(self) -> Option<usize> {
        LazyLock::force(&RELOADER);
        Some(VALUES[self as usize].load(Ordering::Relaxed)).filter(|value| *value > 0)
    }

    /// Returns what to reserve of `capacity` bytes, so that the switch's KiB are the limit.
    pub fn scale_reservation(self, byte_count: usize, capacity: usize) -> usize {
        self.get_value().map_or(byte_count, |limit_kb| byte_count * capacity / (limit_kb << 10))
    }
}
