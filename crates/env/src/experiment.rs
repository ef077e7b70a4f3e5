//! Switches that turn off one isolation mechanism each. See `journal/isolation-mechanisms.md`.

use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// In the order of `MECHANISMS` in `scripts/compare_mechanisms.py`.
#[derive(Clone, Copy)]
pub enum Mechanism {
    ReplayQueue,
    Refusal,
    Pacer,
    PacerFeedback,
    Surplus,
    Charges,
    Credits,
    Disk,
    DiskFeedback,
    SyncStall,
    HigherClass,
    ForkHeads,
    Slicing,
    Socket,
    IdlePriority,
    HostQueues,
    InFlight,
    Staged,
    WindowCheck,
    Recovery,
}

static DISABLED_MASK: AtomicU64 = AtomicU64::new(0);

impl Mechanism {
    /// The file that `EXPERIMENT_MASK_FILE` names has a bit for each disabled mechanism.
    pub fn is_disabled(self) -> bool {
        static START: Once = Once::new();
        START.call_once(|| {
            let Some(path) = std::env::var_os("EXPERIMENT_MASK_FILE") else { return };
            std::thread::spawn(move || {
                loop {
                    if let Ok(Ok(mask)) = std::fs::read_to_string(&path).map(|text| text.parse()) {
                        DISABLED_MASK.store(mask, Ordering::Relaxed);
                    }
                    std::thread::sleep(Duration::from_millis(200));
                }
            });
        });
        DISABLED_MASK.load(Ordering::Relaxed) >> self as u32 & 1 == 1
    }
}
