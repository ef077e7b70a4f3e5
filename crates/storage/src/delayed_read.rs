//! A read that may wait for the object store gives up its shared permit after a short time, so that
//! reads of local records never queue behind it. It holds little memory while it waits, and its
//! blocks go to a cache.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

/// A read that may need the store counts as delayed after this long.
pub const DELAYED_READ_THRESHOLD: Duration = Duration::from_millis(250);
/// A read of records that only the store has fails after this long without its response.
pub const STORE_READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Counts a node's slow reads of the store. A local copy can turn out to be missing or corrupt, and
/// readers share one read of a block, so no reader knows whether it waits for the store.
#[derive(Default)]
pub struct SlowStoreReads(Arc<()>);

impl SlowStoreReads {
    pub async fn track_read<T>(&self, read: impl Future<Output = T>) -> T {
        let mut read = pin!(read);
        // It counts before the reader's own threshold has passed.
        if let Ok(result) = timeout(DELAYED_READ_THRESHOLD * 4 / 5, &mut read).await {
            return result;
        }
        let _token = self.0.clone();
        read.await
    }

    /// Takes no lock.
    pub fn is_empty(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

/// Awaits `read`, and returns `permit` too unless `may_need_store` and the read was delayed.
pub async fn release_permit_if_delayed<P, T>(
    may_need_store: bool,
    permit: P,
    read: impl Future<Output = T>,
) -> (Option<P>, T) {
    let mut read = pin!(read);
    if !may_need_store {
        return (Some(permit), read.await);
    }
    if let Ok(result) = timeout(DELAYED_READ_THRESHOLD, &mut read).await {
        return (Some(permit), result);
    }
    drop(permit);
    (None, read.await)
}

/// Returns the result of `read` with a permit of `acquire_permit`. The result of a delayed read is
/// covered by no permit, so it is dropped, and read again from the cache.
pub async fn read_with_permit<P: Future, T, E, R: Future<Output = Result<T, E>>>(
    may_need_store: bool,
    acquire_permit: impl Fn() -> P,
    read: impl Fn() -> R,
) -> Result<(P::Output, T), E> {
    match release_permit_if_delayed(may_need_store, acquire_permit().await, read()).await {
        (Some(permit), result) => return Ok((permit, result?)),
        (None, result) => drop(result?),
    }
    Ok((acquire_permit().await, read().await?))
}
