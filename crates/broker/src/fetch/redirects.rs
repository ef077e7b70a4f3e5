//! A leader's choice of the replica that a consumer should read (KIP-392): one in the consumer's rack,
//! or any if a hot partition loads this node. See `journal/decisions/follower-reads.md`.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_cluster::{ClusterView, TrafficClass};
use forklog_core::{Feature, NodeId, ShardId};
use forklog_logs::Target;
use tokio::time::Instant;

use super::pass::{Content, Pass};
use super::session::FetchSession;
use crate::client::Client;

const FIRST_REDIRECT_VERSION: i16 = 11;
/// A client that returns sooner cannot use the follower. librdkafka backs off at a shorter interval.
const MIN_REDIRECT_INTERVAL: Duration = Duration::from_secs(120);
const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Of one consumer that keeps up with one partition.
const MIN_HOT_BYTES_PER_S: f64 = 25e6;
/// Of all production consumers of the node.
const MIN_LOADED_BYTES_PER_S: f64 = 125e6;

#[derive(Default)]
pub(super) struct Redirects {
    is_enabled: bool,
    client_rack: String,
    /// Whether the node's setting and the client allow a redirect.
    is_allowed: bool,
    /// The followers to which this connection has been directed.
    follower_ids: BTreeSet<NodeId>,
    /// When the slots' `sampled_bytes` were reset, and the node's fetched bytes at that time.
    sample_start: Option<(Instant, u64)>,
    /// Of the last finished sample.
    hot_slots: Vec<u32>,
}

impl Redirects {
    /// Call it for each request, before it resolves its topics.
    pub fn record_request(&mut self, client: &Client, version: i16, client_rack: &str) {
        self.is_enabled = version >= FIRST_REDIRECT_VERSION
            && client.get_class() == TrafficClass::Production
            && !client.access.cluster.config.is_replay_node();
        self.is_allowed = client.access.cluster.config.follower_reads_enabled
            && client.profile.returns_from_followers(version);
        client_rack.clone_into(&mut self.client_rack);
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    pub fn is_in_own_rack(&self, client: &Client) -> bool {
        !self.client_rack.is_empty()
            && client.access.cluster.config.rack.as_ref() == Some(&self.client_rack)
    }

    /// Ends the load sample if that is due, and then returns the `sampled_bytes` of a hot slot.
    fn finish_sample(&mut self, client: &Client, now: Instant) -> Option<u64> {
        if self.sample_start.is_some_and(|(time, _)| now < time + LOAD_SAMPLE_INTERVAL) {
            return None;
        }
        let bytes = client.access.metrics.get_class(TrafficClass::Production).fetched_bytes.get();
        let (start_time, start_bytes) = self.sample_start.replace((now, bytes))?;
        let duration_s = (now - start_time).as_secs_f64();
        let is_loaded = (bytes - start_bytes) as f64 >= MIN_LOADED_BYTES_PER_S * duration_s;
        Some(if is_loaded { (MIN_HOT_BYTES_PER_S * duration_s) as u64 } else { u64::MAX })
    }

    /// The result can be this node.
    fn select_replica(
        &self,
        client: &Client,
        view: &ClusterView,
        shard_id: ShardId,
    ) -> Option<NodeId> {
        let map = client.access.cluster.map.load();
        let replicas = view.get_shard(shard_id).in_sync_replicas.iter();
        let mut replicas =
            replicas.filter(|id| !map.slow_nodes.contains_key(id)).filter(|node_id| {
                view.live_nodes.get(node_id).is_some_and(|report| {
                    self.client_rack.is_empty() || report.rack.as_ref() == Some(&self.client_rack)
                })
            });
        let count = Some(replicas.clone().count()).filter(|&count| count > 0)?;
        replicas.nth(client.broker.redirect_count.fetch_add(1, Ordering::Relaxed) % count).copied()
    }
}

/// Sets `preferred_replica` for the slots of `pass` that another replica should serve, and removes
/// their records, which librdkafka would discard. Returns whether there is one.
pub(super) fn redirect_slots(
    client: &Client,
    session: &mut FetchSession,
    pass: &mut Pass,
    now: Instant,
) -> bool {
    let FetchSession { redirects, slots, topics, follower_tokens, .. } = session;
    if let Some(min_hot_bytes) = redirects.finish_sample(client, now) {
        let byte_counts = slots.iter_mut().map(|slot| std::mem::take(&mut slot.sampled_bytes));
        let hot_slots = (0..).zip(byte_counts).filter(|(_, bytes)| *bytes >= min_hot_bytes);
        redirects.hot_slots = hot_slots.map(|(slot_index, _)| slot_index).collect();
    }
    let has_rack = !redirects.client_rack.is_empty();
    let may_redirect = match has_rack {
        true => !redirects.is_in_own_rack(client),
        false => !redirects.hot_slots.is_empty() && client.profile.follows_redirects(),
    };
    let (cluster, mut has_redirect) = (&client.access.cluster, false);
    if may_redirect
        && redirects.is_enabled
        && redirects.is_allowed
        && cluster.supports(Feature::FollowerReads)
    {
        let view = cluster.gossip.get_view();
        let mut kept_count: usize = topics.iter().map(|topic| topic.member_count).sum();
        // So the kept partition is the highest, in whatever order the client lists them.
        let mut contents = Vec::from_iter(&mut pass.contents);
        contents.sort_by_key(|(slot_index, _)| slots[*slot_index as usize].partition);
        for (slot_index, content) in contents {
            let slot = &mut slots[*slot_index as usize];
            if (has_rack || redirects.hot_slots.contains(slot_index))
                && slot.redirect_time.is_none_or(|time| now >= time + MIN_REDIRECT_INTERVAL)
                && !matches!(content, Content::Failed(_))
                && matches!(topics[slot.topic_index].target, Ok(Target::Topic(_)))
                && let Some((shard_id, _)) = slot.source
                && !follower_tokens.contains_key(&shard_id)
                && let Some(node_id) = redirects.select_replica(client, &view, shard_id)
            {
                slot.redirect_time = Some(now);
                // If one follower had all the partitions and went silent, no node would have a Fetch
                // in which to tell the client. One partition alone depends on one node anyway.
                let is_last_partition =
                    kept_count <= 1 && redirects.follower_ids.iter().eq([&node_id]);
                if node_id != cluster.config.node_id && !is_last_partition {
                    kept_count = kept_count.saturating_sub(1);
                    redirects.follower_ids.insert(node_id);
                    (slot.preferred_replica, has_redirect) = (Some(node_id), true);
                    if !matches!(content, Content::Empty) {
                        pass.byte_count -= content.count_bytes();
                        *content = Content::Batches(Vec::new());
                    }
                }
            }
        }
    }
    has_redirect
}
