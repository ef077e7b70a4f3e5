//! What each node has seen of a producer's connections. It shows that the producer has repeated a send.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::NodeId;
use forklog_core::shard::ProducerEpoch;
use forklog_encoding::wire_format;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::protocol::GetProducerEventAge;
use crate::remote_events::is_event_since;
use crate::routes::ClientRoutes;
use crate::traffic_class::TrafficClass;

const MAX_PRODUCERS_PER_CLASS: usize = 16_384;

#[wire_format]
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProducerKey {
    is_agent: bool,
    principal_key: u64,
    producer: (i64, i16),
}

impl ProducerKey {
    pub fn new(is_agent: bool, principal_key: u64, producer: ProducerEpoch) -> Self {
        Self { is_agent, principal_key, producer: (producer.producer_id, producer.epoch) }
    }
}

#[wire_format]
#[derive(Clone, Copy)]
pub enum ProducerEvent {
    /// The node has accepted a connection, which has later carried a batch of the producer.
    Connection = 0,
    /// Such a connection has ended, or has carried a retriable error.
    Failure = 1,
    /// The coordinator has received a request other than a successful AddPartitionsToTxn.
    Checkpoint = 2,
    /// The node has answered AddPartitionsToTxn with an error.
    FailedAddition = 3,
}

/// Indexed by [`ProducerEvent`].
type EventTimes = [Instant; 4];

struct ClassHistory {
    producers: BTreeMap<ProducerKey, EventTimes>,
    /// No evicted event, and none of an earlier process, is later.
    eviction_time: Instant,
}

impl ClassHistory {
    fn record_event(&mut self, key: ProducerKey, event: ProducerEvent, time: Instant) {
        if self.producers.len() >= MAX_PRODUCERS_PER_CLASS {
            let get_latest = |times: &EventTimes| times.iter().copied().fold(times[0], Ord::max);
            let mut times = Vec::from_iter(self.producers.values().map(get_latest));
            let median = *times.select_nth_unstable(MAX_PRODUCERS_PER_CLASS / 2).1;
            self.producers.retain(|_, times| get_latest(times) > median);
            self.eviction_time = median;
        }
        let times = self.producers.entry(key).or_insert([self.eviction_time; 4]);
        times[event as usize] = times[event as usize].max(time);
    }

    fn get_time(&self, key: ProducerKey, event: ProducerEvent) -> Instant {
        self.producers.get(&key).map_or(self.eviction_time, |times| times[event as usize])
    }
}

/// No agent evicts a producer of production.
pub(crate) struct ProducerHistory([Mutex<ClassHistory>; 2]);

impl ProducerHistory {
    pub fn new() -> Self {
        let create = || ClassHistory { producers: BTreeMap::new(), eviction_time: Instant::now() };
        Self([create(), create()].map(Mutex::new))
    }

    fn get_class(&self, key: ProducerKey) -> &Mutex<ClassHistory> {
        &self.0[usize::from(key.is_agent)]
    }
}

impl Cluster {
    pub fn record_producer_event(&self, key: ProducerKey, event: ProducerEvent, time: Instant) {
        self.producer_history.get_class(key).lock().record_event(key, event, time);
    }

    /// Returns `None` unless the history still has the event.
    pub fn find_producer_event_time(
        &self,
        key: ProducerKey,
        event: ProducerEvent,
    ) -> Option<Instant> {
        let history = self.producer_history.get_class(key).lock();
        Some(history.get_time(key, event)).filter(|&time| time > history.eviction_time)
    }

    pub fn get_producer_event_age(&self, key: ProducerKey, event: ProducerEvent) -> Duration {
        self.producer_history.get_class(key).lock().get_time(key, event).elapsed()
    }

    /// Whether a node of `routes` has a failed addition since `start_time`, or cannot be asked.
    pub async fn may_have_failed_addition(
        &self,
        (routes, class): (&ClientRoutes, TrafficClass),
        key: ProducerKey,
        start_time: Instant,
    ) -> bool {
        let node_ids = routes.list_brokers().into_iter().map(|broker| broker.node_id);
        let calls = node_ids.map(|node_id| async move {
            let event = ProducerEvent::FailedAddition;
            let get_age = || self.call(node_id, class, GetProducerEventAge { key, event });
            is_event_since(start_time, get_age).await.map_or(true, |order| order == Some(true))
        });
        join_all(Vec::from_iter(calls)).await.contains(&true)
    }

    /// Whether a node of `routes` has a failure since `start_time`, has a connection since its entry
    /// in `addition_times`, or cannot tell. It needs [`forklog_core::Feature::TransactionGuards`].
    pub async fn may_have_interrupted_producer(
        &self,
        (routes, class): (&ClientRoutes, TrafficClass),
        key: ProducerKey,
        start_time: Instant,
        addition_times: &BTreeMap<NodeId, Instant>,
    ) -> bool {
        let failures = routes.list_brokers().into_iter();
        let failures = failures.map(|broker| (broker.node_id, ProducerEvent::Failure, start_time));
        let connections =
            addition_times.iter().map(|(&id, &time)| (id, ProducerEvent::Connection, time));
        let checks = Vec::from_iter(failures.chain(connections));
        let calls = checks.into_iter().map(|(node_id, event, time)| async move {
            let get_age = || self.call(node_id, class, GetProducerEventAge { key, event });
            // A first connection is just before its addition, and a second one a backoff after it.
            let is_failure = matches!(event, ProducerEvent::Failure);
            is_event_since(time, get_age).await.map_or(true, |order| order.unwrap_or(is_failure))
        });
        join_all(Vec::from_iter(calls)).await.contains(&true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_makes_no_event_look_older() {
        let start_time = Instant::now();
        let mut history = ClassHistory { producers: BTreeMap::new(), eviction_time: start_time };
        let events = (0..2 * MAX_PRODUCERS_PER_CLASS as u64).map(|index| {
            let key = ProducerKey::new(false, index, ProducerEpoch::default());
            (key, start_time + Duration::from_millis(index))
        });
        for (key, time) in events.clone() {
            history.record_event(key, ProducerEvent::Failure, time);
        }
        assert!(history.producers.len() <= MAX_PRODUCERS_PER_CLASS);
        for (key, time) in events {
            assert!(history.get_time(key, ProducerEvent::Failure) >= time);
        }
    }
}
