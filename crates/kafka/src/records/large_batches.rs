//! Bounds the memory of decompression on the threads of low priority. A batch of 3 KB can hold
//! 64 MiB, so those threads decompress one large batch at a time.

use std::sync::OnceLock;

use parking_lot::{ReentrantMutex, ReentrantMutexGuard};

/// A batch is large if its records exceed this size after decompression.
pub const MAX_SMALL_BATCH_SIZE: usize = 4 << 20;

static IS_LIMITED_THREAD: OnceLock<fn() -> bool> = OnceLock::new();
static LOCK: ReentrantMutex<()> = ReentrantMutex::new(());

/// It is not `Send`, so no task holds it while it waits.
pub(super) type LargeBatchGuard = ReentrantMutexGuard<'static, ()>;

/// Applies the limit to the threads on which `is_limited_thread` returns true. No other thread
/// ever waits for them.
pub fn limit_large_batches(is_limited_thread: fn() -> bool) {
    IS_LIMITED_THREAD.get_or_init(|| is_limited_thread);
}

pub(super) fn is_limited_thread() -> bool {
    IS_LIMITED_THREAD.get().is_some_and(|is_limited_thread| is_limited_thread())
}

pub(super) fn lock_large_batches() -> Option<LargeBatchGuard> {
    is_limited_thread().then(|| LOCK.lock())
}
