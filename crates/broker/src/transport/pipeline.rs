//! Runs consecutive requests of one API key concurrently, and returns their outcomes in order.

use std::collections::VecDeque;

use forklog_admission::MemoryPermit;
use forklog_kafka::protocol::messages::ApiKey;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;

/// librdkafka sends one partition in each request.
pub(crate) const MAX_PIPELINED_REQUESTS: usize = 1024;
const MAX_PIPELINED_BYTES: usize = 16 << 20;

/// The memory of a request's frame, and of its decoded form.
type RequestPermits = [Option<MemoryPermit>; 2];

pub(crate) struct Pipeline<T> {
    /// That of a request without another beside it, which so skips the allocation and the wakers of `outcomes`.
    sole_outcome: Option<BoxFuture<'static, T>>,
    outcomes: FuturesOrdered<BoxFuture<'static, T>>,
    /// The size of each request, and its memory.
    requests: VecDeque<(usize, RequestPermits)>,
    byte_count: usize,
    /// That of the requests since the last [`Self::clear_api_key`].
    api_key: Option<i16>,
}

impl<T> Pipeline<T> {
    pub fn new() -> Self {
        Self {
            sole_outcome: None,
            outcomes: FuturesOrdered::new(),
            requests: VecDeque::new(),
            byte_count: 0,
            api_key: None,
        }
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_capacity(&self) -> bool {
        self.len() < MAX_PIPELINED_REQUESTS && self.byte_count < MAX_PIPELINED_BYTES
    }

    pub fn get_api_key(&self) -> Option<i16> {
        self.api_key
    }

    /// Call it once the pipeline is empty.
    pub fn clear_api_key(&mut self) {
        self.api_key = None;
    }

    pub fn push_request(
        &mut self,
        key: ApiKey,
        size: usize,
        permits: RequestPermits,
        outcome: BoxFuture<'static, T>,
    ) {
        self.api_key = Some(key as i16);
        self.byte_count += size;
        if self.is_empty() {
            self.sole_outcome = Some(outcome);
        } else {
            self.outcomes.extend(self.sole_outcome.take().into_iter().chain([outcome]));
        }
        self.requests.push_back((size, permits));
    }

    /// Cancel-safe. Releases the oldest request's memory, or returns `None` if there is no request.
    pub async fn wait_for_outcome(&mut self) -> Option<T> {
        let outcome = match &mut self.sole_outcome {
            Some(outcome) => outcome.await,
            None => self.outcomes.next().await?,
        };
        self.sole_outcome = None;
        self.byte_count -= self.requests.pop_front().expect("each request has a size").0;
        Some(outcome)
    }
}
