//! Reads from the first of several origins that answers. An origin with a hung disk or store still
//! sends keepalives, so only the time of its responses shows that it has failed.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::NodeId;
use forklog_storage::SegmentError;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// The next origin is asked too after [`LATENCY_FACTOR`] times the usual latency, within these
/// bounds. So reads that are all slow, as under pacing, are not multiplied.
const HEDGE_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];
const LATENCY_FACTOR: u32 = 4;
/// The weight of the average latency against one new sample.
const LATENCY_WEIGHT: u32 = 7;
/// An origin that a later one has overtaken is asked last for this long.
const DEMOTION_DURATION: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    Store,
    Node(NodeId),
}

#[derive(Default)]
struct State {
    demotion_ends: BTreeMap<Origin, Instant>,
    average_latency: Duration,
}

#[derive(Default)]
pub(crate) struct Hedger(Mutex<State>);

impl Hedger {
    /// `origins` are in their order of preference. If all fail, it returns the store's error unless
    /// that is `Missing`, and otherwise the last one.
    pub async fn read_any<T, F: Future<Output = Result<T, SegmentError>>>(
        &self,
        mut origins: Vec<Origin>,
        read: impl Fn(Origin) -> F,
    ) -> Result<T, SegmentError> {
        let hedge_delay = {
            let mut state = self.0.lock();
            state.demotion_ends.retain(|_, end_time| Instant::now() < *end_time);
            origins.sort_by_key(|origin| state.demotion_ends.contains_key(origin));
            (state.average_latency * LATENCY_FACTOR).clamp(HEDGE_DELAYS[0], HEDGE_DELAYS[1])
        };
        let start_read = |origin| {
            let (start_time, read) = (Instant::now(), read(origin));
            async move { (origin, read.await, start_time.elapsed()) }
        };
        let (mut origins, mut reads) = (origins.into_iter(), FuturesUnordered::new());
        let (mut pending, mut store_error, mut error) = (Vec::new(), None, SegmentError::Missing);
        loop {
            if let Some(origin) = origins.next() {
                pending.push(origin);
                reads.push(start_read(origin));
            }
            let Ok(outcome) = timeout(hedge_delay, reads.next()).await else { continue };
            let Some((origin, result, latency)) = outcome else {
                return Err(store_error.unwrap_or(error));
            };
            match result {
                Ok(value) => {
                    let overtaken = pending.into_iter().take_while(|&earlier| earlier != origin);
                    let (mut state, end_time) = (self.0.lock(), Instant::now() + DEMOTION_DURATION);
                    state.demotion_ends.extend(overtaken.map(|earlier| (earlier, end_time)));
                    state.average_latency =
                        (state.average_latency * LATENCY_WEIGHT + latency) / (LATENCY_WEIGHT + 1);
                    return Ok(value);
                }
                Err(SegmentError::Missing) => {}
                Err(new_error) if origin == Origin::Store => store_error = Some(new_error),
                Err(new_error) => error = new_error,
            }
            pending.retain(|&other| other != origin);
        }
    }
}
