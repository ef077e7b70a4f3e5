//! Orders another node's event and a local instant, without a comparison of clocks.

use std::time::Duration;

use tokio::time::Instant;

use crate::Result;

const MAX_CALL_COUNT: usize = 3;

/// Whether the event whose age `get_age` requests has happened since `start`. Returns `None` if the
/// latency of each call hides the order.
pub(crate) async fn is_event_since<F: Future<Output = Result<Duration>>>(
    start: Instant,
    get_age: impl Fn() -> F,
) -> Result<Option<bool>> {
    for _ in 0..MAX_CALL_COUNT {
        let elapsed_before_call = start.elapsed();
        let age = get_age().await?;
        if age <= elapsed_before_call || age > start.elapsed() {
            return Ok(Some(age <= elapsed_before_call));
        }
    }
    Ok(None)
}
