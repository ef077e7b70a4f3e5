//! Leader lookup for the partitions of a producer or a consumer.

use std::sync::Arc;
use std::time::Duration;

use forklog_env::HashMap;
use forklog_kafka::protocol::protocol::StrBytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::{Client, Retry, TopicMetadata};
use crate::Result;

/// The backoff restarts after this many times `max_backoff` without a failure.
const BACKOFF_RESET_FACTOR: u32 = 3;

type LookupResult = Result<Arc<TopicMetadata>>;

/// Holds items that wait for their topic's metadata. All partitions of a topic that fail together
/// share one backoff and one lookup.
pub(crate) struct Router<T> {
    client: Client,
    topics: HashMap<StrBytes, TopicState<T>>,
    lookups: FuturesUnordered<BoxFuture<'static, (StrBytes, LookupResult)>>,
}

struct TopicState<T> {
    /// Non-empty exactly while the topic has a lookup.
    waiting: Vec<T>,
    failure_count: u32,
    last_lookup_time: Instant,
}

impl<T> Router<T> {
    pub fn new(client: Client) -> Self {
        Self { client, topics: HashMap::default(), lookups: FuturesUnordered::new() }
    }

    /// If `has_failed`, the lookup waits for a backoff and bypasses the cache.
    pub fn add_item(&mut self, topic: &StrBytes, item: T, has_failed: bool) {
        let state = self.topics.entry(topic.clone()).or_insert_with(|| TopicState {
            waiting: Vec::new(),
            failure_count: 0,
            last_lookup_time: Instant::now(),
        });
        state.waiting.push(item);
        if state.waiting.len() > 1 {
            return;
        }
        let reset_time = self.client.get_config().max_backoff * BACKOFF_RESET_FACTOR;
        if state.last_lookup_time.elapsed() > reset_time {
            state.failure_count = 0;
        }
        let backoff = has_failed.then(|| self.client.compute_backoff(state.failure_count));
        state.failure_count = state.failure_count.saturating_add(has_failed.into());
        self.lookups.push(Box::pin(look_up_topic(self.client.clone(), topic.clone(), backoff)));
    }

    /// Returns the items of one topic with its metadata. It stays pending while no item waits.
    /// Cancel-safe.
    pub async fn wait_for_lookup(&mut self) -> (Vec<T>, LookupResult) {
        let Some((topic, result)) = self.lookups.next().await else {
            return std::future::pending().await;
        };
        let state = self.topics.get_mut(&topic).expect("a topic with a lookup has a state");
        state.last_lookup_time = Instant::now();
        (std::mem::take(&mut state.waiting), result)
    }
}

async fn look_up_topic(
    client: Client,
    topic: StrBytes,
    backoff: Option<Duration>,
) -> (StrBytes, LookupResult) {
    if let Some(delay) = backoff {
        sleep(delay).await;
        client.invalidate_topic_metadata(&topic);
    }
    // Only an unknown topic is retried here; the caller applies its own deadline to other errors.
    let mut retry = Retry::new(&client);
    loop {
        match client.try_get_topic_metadata(&topic).await {
            Err(error) if error.is_unknown_topic() => {
                if let Err(error) = retry.back_off(error).await {
                    return (topic, Err(error));
                }
            }
            result => return (topic, result),
        }
    }
}
