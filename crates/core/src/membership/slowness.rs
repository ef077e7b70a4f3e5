//! Finds the nodes that answer, but more slowly than the others, and selects those that stop leading.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_encoding::wire_format;

use crate::NodeId;

pub const LATENCY_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// A sample is slow if it exceeds the median by this much, and by the median itself.
const MIN_EXCESS: Duration = Duration::from_millis(12);
const SAMPLE_COUNT: u32 = 6;
/// A node becomes slow with this many slow samples among its last [`SAMPLE_COUNT`], and recovers with none.
const MIN_SLOW_SAMPLES: u32 = 5;
/// In an overload, a round trip counts only above this multiple of those of other saturated links.
const OVERLOAD_FACTOR: u32 = 2;
/// The rounds for which a node that has recovered does not lead. Its leaderships may have been the
/// cause, so the number doubles with each recurrence.
const MIN_PENALTY_ROUNDS: u64 = 60;
const MAX_PENALTY_ROUNDS: u64 = 7200;
/// One node at most displaces another in this many rounds. Nodes that their leaderships make slow
/// would otherwise take turns every few seconds, whatever their penalties.
const MIN_TURN_ROUNDS: u64 = 60;
/// At most one of this many nodes is demoted or down.
const NODES_PER_DEMOTION: usize = 5;

/// What a node has measured since its previous report.
#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct LatencyReport {
    /// The mean round trip of its heartbeats to each follower.
    pub round_trips: BTreeMap<NodeId, Duration>,
    pub mean_sync_latency: Duration,
    /// The longest time for which a production task waited to run.
    pub max_scheduling_delay: Duration,
}

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlowResource {
    Network = 0,
    Disk = 1,
    Cpu = 2,
}

const RESOURCES: [SlowResource; 3] = [SlowResource::Network, SlowResource::Disk, SlowResource::Cpu];

/// A latency for each of [`RESOURCES`].
type Sample = [Duration; RESOURCES.len()];

/// A round trip includes the delays of both ends, so each node is judged by its fastest one.
fn create_samples(reports: &BTreeMap<NodeId, LatencyReport>) -> BTreeMap<NodeId, Sample> {
    let mut samples = BTreeMap::<NodeId, Sample>::new();
    for (&leader, report) in reports {
        for (&follower, &round_trip) in &report.round_trips {
            for node_id in [leader, follower] {
                let initial = [round_trip, Duration::ZERO, Duration::ZERO];
                let [network, ..] = samples.entry(node_id).or_insert(initial);
                *network = round_trip.min(*network);
            }
        }
    }
    for (&node_id, report) in reports {
        let [_, disk, cpu] = samples.entry(node_id).or_default();
        (*disk, *cpu) = (report.mean_sync_latency, report.max_scheduling_delay);
    }
    samples
}

fn compute_median(latencies: impl Iterator<Item = Duration>) -> Duration {
    let mut sorted = Vec::from_iter(latencies);
    sorted.sort_unstable();
    sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

#[derive(Default)]
struct History {
    /// One bit for each of the last [`SAMPLE_COUNT`] samples, set for a slow one.
    samples: u8,
    /// Set while the node is slow.
    resource: Option<SlowResource>,
    /// By how much its latest slow sample exceeded the median.
    excess: Duration,
    penalty_rounds: u64,
    penalty_end_round: u64,
    last_demoted_round: Option<u64>,
}

impl History {
    fn extend_penalty(&mut self, round: u64) {
        if round >= self.penalty_end_round {
            let is_recurrence = round < self.penalty_end_round + MAX_PENALTY_ROUNDS;
            let round_count = if is_recurrence { 2 * self.penalty_rounds } else { 0 };
            self.penalty_rounds = round_count.clamp(MIN_PENALTY_ROUNDS, MAX_PENALTY_ROUNDS);
        }
        self.penalty_end_round = round + self.penalty_rounds;
    }
}

#[derive(Default)]
pub struct SlownessDetector {
    round: u64,
    histories: BTreeMap<NodeId, History>,
    demoted_ids: BTreeSet<NodeId>,
    /// Before this round, no node displaces a demoted one.
    turn_end_round: u64,
    /// By sender and receiver: the last round in which the link was saturated, and its round trip.
    saturated_links: BTreeMap<(NodeId, NodeId), (u64, Duration)>,
}

impl SlownessDetector {
    /// Continues from an earlier detector's [`Self::list_slow_nodes`].
    pub fn new(slow_nodes: &BTreeMap<NodeId, SlowResource>) -> Self {
        let create_history = |(&node_id, &resource)| {
            let (samples, resource) = ((1 << SAMPLE_COUNT) - 1, Some(resource));
            (node_id, History { samples, resource, ..History::default() })
        };
        // A displacement can have moved the controller's leadership too.
        let turn_end_round = if slow_nodes.is_empty() { 0 } else { MIN_TURN_ROUNDS };
        let histories = slow_nodes.iter().map(create_history).collect();
        Self { histories, turn_end_round, ..Self::default() }
    }

    /// Returns the longest round trip of the saturated links between nodes that do not look slow, if at
    /// least half of those nodes have one. The load is then too high for healthy links too.
    fn find_overload_round_trip(&self, samples: &BTreeMap<NodeId, Sample>) -> Option<Duration> {
        let median = compute_median(samples.values().map(|sample| sample.iter().sum()));
        let is_typical = |(id, sample): &(&NodeId, &Sample)| {
            sample.iter().sum::<Duration>() <= median + MIN_EXCESS.max(median)
                && self.histories.get(id).is_none_or(|history| history.resource.is_none())
        };
        let typical_ids = BTreeSet::from_iter(samples.iter().filter(is_typical).map(|(id, _)| *id));
        let links = self.saturated_links.iter();
        let links = links.filter(|((a, b), _)| typical_ids.contains(a) && typical_ids.contains(b));
        let end_ids = BTreeSet::from_iter(links.clone().flat_map(|(&(a, b), _)| [a, b]));
        let longest = links.map(|(_, (_, round_trip))| *round_trip).max();
        longest.filter(|_| 2 * end_ids.len() >= typical_ids.len())
    }

    /// Takes the reports of the nodes that have answered, and the (sender, receiver) of each
    /// saturated link.
    pub fn add_round(
        &mut self,
        reports: &BTreeMap<NodeId, LatencyReport>,
        saturated_links: &[(NodeId, NodeId)],
    ) {
        self.round += 1;
        self.saturated_links.retain(|_, (round, _)| self.round < *round + u64::from(SAMPLE_COUNT));
        self.saturated_links.extend(saturated_links.iter().filter_map(|&(sender, receiver)| {
            let round_trip = *reports.get(&sender)?.round_trips.get(&receiver)?;
            Some(((sender, receiver), (self.round, round_trip)))
        }));
        let mut samples = create_samples(reports);
        // In an overload, a round trip shows the batches that are queued, and not the link's rate.
        if let Some(round_trip) = self.find_overload_round_trip(&samples) {
            for [network, ..] in samples.values_mut() {
                *network = network.saturating_sub(OVERLOAD_FACTOR * round_trip);
            }
        }
        let median = compute_median(samples.values().map(|sample| sample.iter().sum()));
        let medians: Sample =
            std::array::from_fn(|index| compute_median(samples.values().map(|s| s[index])));
        for &node_id in samples.keys() {
            self.histories.entry(node_id).or_default();
        }
        for (node_id, history) in &mut self.histories {
            let sample = samples.get(node_id).copied().unwrap_or_default();
            let excess = sample.iter().sum::<Duration>().saturating_sub(median);
            // With one limit, a node near it would recover and become slow in turn.
            let limit = MIN_EXCESS.max(median) / if history.resource.is_some() { 2 } else { 1 };
            history.samples =
                (history.samples << 1 | u8::from(excess > limit)) % (1 << SAMPLE_COUNT);
            if excess > limit {
                history.excess = excess;
            }
            if history.samples == 0 {
                history.resource = None;
            } else if history.samples.count_ones() >= MIN_SLOW_SAMPLES && history.resource.is_none()
            {
                let get_excess = |&index: &usize| sample[index].saturating_sub(medians[index]);
                // A round trip or a sync also includes a wait for the CPU.
                let cpu_index = SlowResource::Cpu as usize;
                let get_own_excess = |index: &usize| match *index == cpu_index {
                    true => get_excess(index),
                    false => get_excess(index).saturating_sub(get_excess(&cpu_index)),
                };
                history.resource =
                    (0..sample.len()).max_by_key(get_own_excess).map(|i| RESOURCES[i]);
            }
            if history.resource.is_some() {
                history.extend_penalty(self.round);
            }
        }
    }

    pub fn list_slow_nodes(&self) -> BTreeMap<NodeId, SlowResource> {
        self.histories.iter().filter_map(|(&id, history)| Some((id, history.resource?))).collect()
    }

    /// Returns the nodes that must not lead. `up_ids` are those of the `member_count` nodes that are up,
    /// and `voter_sets` has the voters of each shard.
    ///
    /// Two voters of each shard stay able to lead. With one, that node would take up to three times its
    /// share, and its quorum would still need a slow node.
    pub fn select_demoted_nodes(
        &mut self,
        up_ids: &BTreeSet<NodeId>,
        member_count: usize,
        voter_sets: &[&[NodeId]],
    ) -> &BTreeSet<NodeId> {
        let down_count = member_count.saturating_sub(up_ids.len());
        let max_count = (member_count / NODES_PER_DEMOTION).max(1).saturating_sub(down_count);
        let select_in_order = |ordered_ids: &[NodeId]| {
            let mut selected_ids = BTreeSet::new();
            for node_id in ordered_ids {
                let mut peer_ids =
                    voter_sets.iter().filter(|voters| voters.contains(node_id)).copied().flatten();
                if selected_ids.len() < max_count
                    && peer_ids.all(|id| up_ids.contains(id) && !selected_ids.contains(id))
                {
                    selected_ids.insert(*node_id);
                }
            }
            selected_ids
        };
        let is_demoted = |node_id: &NodeId| self.demoted_ids.contains(node_id);
        let mut candidate_ids = Vec::from_iter(up_ids.iter().copied().filter(|node_id| {
            self.histories
                .get(node_id)
                .is_some_and(|history| self.round < history.penalty_end_round)
        }));
        // A node displaces a demoted one that has recovered, or whose excess is half of its own.
        candidate_ids.sort_by_key(|node_id| {
            let (history, weight) = (&self.histories[node_id], 1 + u32::from(is_demoted(node_id)));
            Reverse((history.resource.is_some(), history.excess * weight))
        });
        let (best_ids, mut ordered_ids) = (select_in_order(&candidate_ids), candidate_ids.clone());
        ordered_ids.sort_by_key(|node_id| !is_demoted(node_id));
        let mut selected_ids = select_in_order(&ordered_ids);
        let is_excluded = |id: &NodeId| best_ids.contains(id) && !selected_ids.contains(id);
        if let Some(displacing_id) = candidate_ids.into_iter().find(is_excluded)
            && (self.round >= self.turn_end_round || self.has_only_slow_link(displacing_id))
        {
            ordered_ids.sort_by_key(|node_id| *node_id != displacing_id);
            selected_ids = select_in_order(&ordered_ids);
            self.turn_end_round = self.round + MIN_TURN_ROUNDS;
        }
        for node_id in &selected_ids {
            self.histories.entry(*node_id).or_default().last_demoted_round = Some(self.round);
        }
        self.demoted_ids = selected_ids;
        &self.demoted_ids
    }

    /// Whether the network of `node_id` is the only slow resource, and that node has not just had its
    /// turn. Such a link can stop its shards' appends, so the node does not wait for a turn.
    fn has_only_slow_link(&self, node_id: NodeId) -> bool {
        let last_round = self.histories[&node_id].last_demoted_round;
        self.list_slow_nodes() == [(node_id, SlowResource::Network)].into()
            && last_round.is_none_or(|round| self.round >= round + MIN_TURN_ROUNDS)
    }
}
