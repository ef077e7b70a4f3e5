//! Shows each node as several brokers to a librdkafka producer that needs more requests in flight. With
//! idempotence, it sends five requests to a broker, each for one partition.
//!
//! All aliases of a node have its address, so the node cannot tell their connections apart, and serves
//! any request on each. `journal/decisions/broker-aliases.md` has the measurements.

use std::io;
use std::time::Duration;

use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::{Feature, NodeId, TopicId, compute_digest};
use forklog_env::IndexMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::client::Client;

/// Alias 0 is the node's ID, and each further one adds this.
const ALIAS_ID_STEP: i32 = 1_000_000;
const MAX_ALIAS_COUNT: i32 = 8;
/// librdkafka starts a thread for each broker.
const MAX_BROKER_COUNT: usize = 256;
/// Of a client's five requests or their responses, one is usually in the network.
const FULL_WINDOW_SIZE: usize = 4;
/// After this many full windows, the client's next Metadata response has aliases. Any node can get that
/// request, so it is far below the count at which one node makes the client send it.
const MIN_FULL_WINDOWS_FOR_ALIASES: u32 = 8;
const MIN_FULL_WINDOWS_FOR_REFRESH: u32 = 64;
/// It doubles with each refresh, which delays one batch by the client's `retry.backoff.ms`.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(256);
/// A client that has listed groups gets no aliases for this long.
const LISTING_EXCLUSION_DURATION: Duration = Duration::from_secs(600);
const MAX_CLIENT_COUNT: usize = 4096;
/// With aliases, nearly every record of these producers is a request and a packet. A node that gets more
/// offers none: a full window then saves more time in the network than it costs in the client.
const MAX_RECORDS_PER_S: f64 = 15_000.0;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// One sample above the limit counts for this long, so that a rate near it does not switch aliases on and off.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);

pub(crate) fn get_alias_id(node_id: i32, alias_index: i32) -> i32 {
    node_id + alias_index * ALIAS_ID_STEP
}

pub(crate) fn is_broker_id_of(node_id: NodeId, broker_id: i32) -> bool {
    broker_id == node_id as i32
        || broker_id < MAX_ALIAS_COUNT * ALIAS_ID_STEP
            && broker_id % ALIAS_ID_STEP == node_id as i32
}

/// It hashes the partition, since a node's partitions can have any stride.
pub(crate) fn select_alias(topic_id: TopicId, partition: i32, alias_count: i32) -> i32 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = ((topic_id << 32) ^ partition as u64).wrapping_mul(MULTIPLIER);
    ((hash ^ (hash >> 32)).wrapping_mul(MULTIPLIER) >> 48) as i32 % alias_count
}

/// The aliases of each node, including alias 0.
fn count_aliases(cluster: &Cluster) -> i32 {
    let map = cluster.map.load();
    let node_ids = || map.topology.iter_members().map(|(node_id, _)| node_id);
    if !map.supports(Feature::BrokerAliases) || node_ids().any(|id| id >= ALIAS_ID_STEP as u32) {
        return 1;
    }
    let max_count = cluster.config.max_broker_ids_per_node;
    (MAX_BROKER_COUNT / node_ids().count().max(1)).clamp(1, max_count) as i32
}

/// Measures the records that a node gets from all producers that can use aliases.
#[derive(Default)]
struct RecordMeter {
    sample_start_time: Option<Instant>,
    sampled_count: u32,
    /// When a sample last exceeded [`MAX_RECORDS_PER_S`].
    overload_time: Option<Instant>,
}

impl RecordMeter {
    fn add_records(&mut self, record_count: u32, now: Instant) {
        if self.sample_start_time.is_none_or(|time| now >= time + SAMPLE_INTERVAL) {
            (self.sample_start_time, self.sampled_count) = (Some(now), 0);
        }
        self.sampled_count = self.sampled_count.saturating_add(record_count);
        if f64::from(self.sampled_count) > MAX_RECORDS_PER_S * SAMPLE_INTERVAL.as_secs_f64() {
            self.overload_time = Some(now);
        }
    }

    fn has_headroom(&self, now: Instant) -> bool {
        self.overload_time.is_none_or(|time| now >= time + OVERLOAD_DURATION)
    }
}

/// Only production's threads take its locks.
#[derive(Default)]
pub(crate) struct AliasClients {
    /// The clients that have filled their window, each with the time at which it last listed groups.
    /// Processes can share a key, so a connection must also have produced.
    listing_times: Mutex<IndexMap<[u8; 8], Option<Instant>>>,
    meter: Mutex<RecordMeter>,
}

/// Returns `None` for a connection that never gets aliases. They would count against a quota.
fn compute_client_key(client: &Client) -> Option<[u8; 8]> {
    let get_quotas = || client.access.cluster.get_quotas(client.principal.get_owner_name());
    let host = client.remote_address.rsplit_once(':').map(|(host, _)| host);
    (client.can_use_aliases && get_quotas().connections.is_none())
        .then(|| compute_digest(&(&*client.client_id, host, client.principal.key)))
}

fn is_excluded(listing_time: Option<Instant>) -> bool {
    listing_time.is_some_and(|time| time.elapsed() < LISTING_EXCLUSION_DURATION)
}

/// The aliases of each node in a Metadata response to `client`.
pub(crate) fn get_alias_count(client: &Client) -> i32 {
    let find_entry = |key| client.broker.alias_clients.listing_times.lock().get(&key).copied();
    let has_headroom = || client.broker.alias_clients.meter.lock().has_headroom(Instant::now());
    match compute_client_key(client).and_then(find_entry) {
        Some(listing_time) if !is_excluded(listing_time) && has_headroom() => {
            count_aliases(&client.access.cluster)
        }
        _ => 1,
    }
}

/// Fails for a ListGroups request of a producer that can know aliases: it asks each, and would repeat the
/// node's groups. The end of the connection makes it refresh its metadata, which then has none.
pub(crate) fn check_group_listing(client: &Client) -> io::Result<()> {
    if let Some(key) = compute_client_key(client)
        && let Some(listing_time) = client.broker.alias_clients.listing_times.lock().get_mut(&key)
    {
        let previous_time = listing_time.filter(|&time| is_excluded(Some(time)));
        if *listing_time.insert(previous_time.unwrap_or_else(Instant::now)) >= client.accept_time {
            return Err(io::Error::other("a producer with broker aliases has sent ListGroups"));
        }
    }
    Ok(())
}

/// A batch for a topic that has a producer ID, and is in no transaction.
pub(crate) struct IdempotentBatch {
    pub topic_id: TopicId,
    pub partition: i32,
    pub record_count: u32,
}

/// Counts how often a connection's window is full of requests that aliases would separate.
#[derive(Default)]
pub(crate) struct WindowTracker {
    in_flight_count: usize,
    /// The topics and partitions of the latest requests.
    recent_partitions: [(TopicId, i32); FULL_WINDOW_SIZE],
    full_window_count: u32,
    /// The earliest time of the next refresh, and the interval that ends then.
    next_refresh: Option<(Instant, Duration)>,
}

impl WindowTracker {
    /// `batch` is present if the request starts with such a one. Returns the error that makes the client
    /// refresh its metadata, if that is due.
    pub fn record_request(
        &mut self,
        client: &mut Client,
        batch: Option<IdempotentBatch>,
    ) -> Result<()> {
        self.in_flight_count += 1;
        let is_eligible = client.profile.accepts_broker_aliases()
            && client.get_class() == TrafficClass::Production
            && !client.access.cluster.config.is_replay_node();
        let Some(batch) = batch.filter(|_| is_eligible) else { return Ok(()) };
        client.broker.alias_clients.meter.lock().add_records(batch.record_count, Instant::now());
        client.can_use_aliases = true;
        self.recent_partitions.rotate_right(1);
        self.recent_partitions[0] = (batch.topic_id, batch.partition);
        if self.in_flight_count < FULL_WINDOW_SIZE {
            return Ok(());
        }
        let alias_count = count_aliases(&client.access.cluster);
        let aliases =
            self.recent_partitions.map(|(id, index)| select_alias(id, index, alias_count));
        if aliases == [aliases[0]; FULL_WINDOW_SIZE] {
            return Ok(());
        }
        self.record_full_window(client)
    }

    fn record_full_window(&mut self, client: &Client) -> Result<()> {
        self.full_window_count += 1;
        if self.full_window_count == MIN_FULL_WINDOWS_FOR_ALIASES
            && let Some(key) = compute_client_key(client)
        {
            let mut clients = client.broker.alias_clients.listing_times.lock();
            if clients.len() >= MAX_CLIENT_COUNT {
                clients.drain(..MAX_CLIENT_COUNT / 4);
            }
            clients.entry(key).or_default();
        }
        let now = Instant::now();
        let (time, interval) =
            *self.next_refresh.get_or_insert((now + MIN_REFRESH_INTERVAL, MIN_REFRESH_INTERVAL));
        if self.full_window_count < MIN_FULL_WINDOWS_FOR_REFRESH || now < time {
            return Ok(());
        }
        let interval = MAX_REFRESH_INTERVAL.min(2 * interval);
        (self.full_window_count, self.next_refresh) = (0, Some((now + interval, interval)));
        match get_alias_count(client) {
            1 => Ok(()),
            _ => Err(RequestError::not_leader(
                "the nodes have more broker IDs for this producer; refresh the metadata, and retry",
            )),
        }
    }

    pub fn record_response(&mut self) {
        self.in_flight_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headroom_returns_only_after_a_lasting_low_rate() {
        let (mut meter, mut now) = (RecordMeter::default(), Instant::now());
        for (records_per_ms, duration_ms, expected) in
            [(14, 2000, true), (16, 500, false), (14, 4000, false), (14, 1500, true)]
        {
            for _ in 0..duration_ms {
                now += Duration::from_millis(1);
                meter.add_records(records_per_ms, now);
            }
            assert_eq!(meter.has_headroom(now), expected, "{records_per_ms} a millisecond");
        }
    }
}
