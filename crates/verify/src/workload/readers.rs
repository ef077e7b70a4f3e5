//! Clients that read records, offsets and group offsets.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kafka_protocol::ResponseError;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::client::{Client, is_absent};
use super::connection::NodeConnection;
use super::fetch::Fetcher;
use super::shared::{Acknowledgement, Topic};
use crate::history::Records;

const GROUPS: [&str; 2] = ["verify-a", "verify-b"];
pub const LARGE_READ_BYTES: i32 = 256 << 10;
/// A prober keeps its connection through a pause of this many request timeouts.
const PROBE_TIMEOUT_FACTOR: u32 = 4;
const FOLLOWER_PROBE_PERIOD: i64 = 4;
const FOLLOWER_PROBE_DISTANCE: i64 = 20;

impl Client {
    /// Reads from a random offset, which is sometimes just outside the readable range.
    pub async fn read_randomly(&mut self, topic: &Topic) -> bool {
        let partition = self.choose_partition();
        let outcome = match self.random.random_range(0..6) {
            0 => self.get_start_offset(topic, partition).await,
            1 => self.get_end_offset(topic, partition).await,
            _ => {
                let offset =
                    self.choose_offset(topic, partition) + self.random.random_range(-1..=1);
                let max_bytes = *[1, 2000, 20_000].choose(&mut self.random).expect("not empty");
                self.read(topic, partition, offset.max(0), max_bytes).await
            }
        };
        if outcome.has_error(ResponseError::OffsetOutOfRange) {
            self.get_start_offset(topic, partition).await;
        }
        !is_absent(&outcome)
    }

    /// Reads up to the last `record_limit` records. Retries until it succeeds or the topic is gone.
    pub async fn read_to_end(&mut self, topic: &Topic, partition: i32, record_limit: i64) {
        let mut unread: Option<Range<i64>> = None;
        while unread.as_ref().is_none_or(|unread| !unread.is_empty()) {
            let outcome = match &mut unread {
                Some(unread) => {
                    let outcome = self.read(topic, partition, unread.start, LARGE_READ_BYTES).await;
                    if let Some(end_offset) =
                        outcome.get_records().and_then(Records::get_end_offset)
                        && end_offset > unread.start
                    {
                        unread.start = end_offset;
                        continue;
                    }
                    outcome
                }
                None => {
                    let start = self.get_start_offset(topic, partition).await;
                    let end = self.get_end_offset(topic, partition).await;
                    if let Some((start, end)) = start.get_offset().zip(end.get_offset()) {
                        unread = Some(start.max(end.saturating_sub(record_limit))..end);
                        continue;
                    }
                    end
                }
            };
            if is_absent(&outcome) && topic.can_be_absent() {
                return;
            }
            // Retention has passed the offset, or the name denotes another fork.
            if outcome.is_ok() || outcome.has_error(ResponseError::OffsetOutOfRange) {
                unread = None;
            }
            self.wait_before_retry().await;
        }
    }

    /// Fetches a group offset and sometimes commits one. Returns whether all of it succeeded.
    pub async fn use_group_offset(&mut self, topic: &Topic) -> bool {
        let group = GROUPS[self.random.random_range(0..GROUPS.len())];
        let partition = self.random.random_range(0..self.shared.options.partition_count.min(2));
        let Some(node) = self.connect_to_coordinator(group).await else { return false };
        let offset = self.shared.allocate_ids(1) as i64;
        node.fetch_offset(topic, partition, group).await.is_ok()
            && node.commit_offset(topic, partition, group, offset).await.is_ok()
    }
}

pub async fn run_random_reader(mut client: Client) {
    while client.wait_for_next_step().await {
        client.choose_node_role();
        let topic = client.choose_topic_or_fork();
        client.read_randomly(&topic).await;
    }
}

pub async fn run_committer(mut client: Client) {
    while client.wait_for_next_step().await {
        client.choose_node_role();
        let topic = client.choose_topic_or_fork();
        client.use_group_offset(&topic).await;
    }
}

/// Follows the partitions of a topic or fork that one node leads, until an error, then another.
pub async fn run_tail_reader(mut client: Client) {
    while client.wait_for_next_step().await {
        client.choose_node_role();
        let topic = client.choose_topic_or_fork();
        follow_tail(&mut client, &topic).await;
    }
}

pub async fn follow_tail(client: &mut Client, topic: &Topic) {
    let partition = client.choose_partition();
    let accepts_follower = !topic.is_fork && client.random.random_ratio(1, 2);
    let node = match accepts_follower {
        true => client.connect_to_any_node().await,
        false => client.connect_to_leader(topic, partition).await,
    };
    let routes = topic.lock_routes(client.node_role).clone();
    let partitions = (0..)
        .zip(routes)
        .filter(|(index, route)| *index == partition || route.leader == Some(node.node_id));
    let mut fetcher = Fetcher {
        offsets: partitions.map(|(index, _)| (index, topic.get_range(index).end)).collect(),
        max_wait_ms: client.random.random_range(0..300),
        partition_max_bytes: LARGE_READ_BYTES,
        uses_session: client.random.random_ratio(2, 3),
        accepts_follower,
        ..Fetcher::default()
    };
    for _ in 0..client.random.random_range(1..30) {
        let outcomes = node.fetch(topic, &mut fetcher).await;
        if !outcomes.iter().all(|outcome| outcome.is_ok()) || !client.wait_for_next_step().await {
            break;
        }
    }
}

/// Asks one node about the latest acknowledgement in a log that the node leads or has led.
///
/// It does not wait for replies. So a paused leader finds requests in its socket that were sent
/// after its successor's acknowledgements, before it can learn that it was deposed.
pub async fn run_prober(mut client: Client, node_index: usize) {
    client.timeout *= PROBE_TIMEOUT_FACTOR;
    let mut probes = FuturesUnordered::new();
    loop {
        // The interval grows with the backlog, which bounds it.
        let step_count = 1 + probes.len() / 2;
        let delay = async {
            for _ in 0..step_count {
                client.wait_for_next_step().await;
            }
        };
        let replies =
            probes.by_ref().for_each(|()| async {}).then(|()| std::future::pending::<()>());
        futures::future::select(std::pin::pin!(delay), std::pin::pin!(replies)).await;
        if client.shared.is_stopping() {
            return;
        }
        if let Some(node) = client.connect_to_node_at(node_index).await
            && let Some(acknowledgement) = choose_acknowledgement(&mut client, node.node_id)
        {
            let acknowledgements = &client.shared.registry.lock().acknowledgements;
            let latest = acknowledgements.iter().rfind(|entry| !entry.topic.is_fork).cloned();
            let probe = send_probe(node.clone(), acknowledgement, client.random.random_range(0..8));
            probes.push(futures::future::join(probe, probe_follower(node, latest)).map(drop));
        }
    }
}

fn choose_acknowledgement(client: &mut Client, node_id: i32) -> Option<Acknowledgement> {
    let shared = Arc::clone(&client.shared);
    let acknowledgements = &shared.registry.lock().acknowledgements;
    let prefers_previous_leader = client.random.random_bool(0.7);
    let find_latest = |is_previous: bool| {
        acknowledgements.iter().rev().find(|acknowledgement| {
            let route = acknowledgement.topic.lock_routes(client.node_role)
                [acknowledgement.partition as usize];
            Some(node_id) == if is_previous { route.previous_leader } else { route.leader }
        })
    };
    let preferred =
        find_latest(prefers_previous_leader).or_else(|| find_latest(!prefers_previous_leader));
    preferred.or(acknowledgements.back()).cloned()
}

/// Reads from a little before the acknowledged end, which a follower that lags can serve too.
async fn probe_follower(node: NodeConnection, acknowledgement: Option<Acknowledgement>) {
    let Some(Acknowledgement { topic, partition, end_offset }) = acknowledgement else { return };
    if end_offset % FOLLOWER_PROBE_PERIOD == 0 {
        let offsets = [(partition, (end_offset - FOLLOWER_PROBE_DISTANCE).max(0))].into();
        let mut fetcher = Fetcher {
            offsets,
            partition_max_bytes: 1,
            accepts_follower: true,
            ..Fetcher::default()
        };
        node.fetch(&topic, &mut fetcher).await;
    }
}

async fn send_probe(node: NodeConnection, acknowledgement: Acknowledgement, kind: usize) {
    let Acknowledgement { topic, partition, end_offset } = acknowledgement;
    match kind {
        0 | 1 => node.get_end_offset(&topic, partition).await,
        2 | 3 => node.read(&topic, partition, end_offset - 1, 1).await,
        4 => node.read(&topic, partition, end_offset, 1).await,
        5 => node.get_metadata(&topic).await,
        _ => node.fetch_offset(&topic, partition % 2, GROUPS[kind % 2]).await,
    };
}
