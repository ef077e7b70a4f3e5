//! Evens out the preferred leaders over the nodes, by the potential that balances replicas.
//!
//! A leadership can pass only to a follower, which may have no room for it. So a move is a *chain*, in
//! which each node takes one leadership and passes another on.

use std::collections::BTreeMap;

use super::Group;
use super::balancing::list_movable_shards;
use super::layout::{Layout, Load};
use super::scale::{MARGIN, Scale};
use crate::NodeId;

/// Clients notice each transfer.
const MAX_CHAIN_LENGTH: usize = 6;

#[derive(Clone, Default)]
struct Chain {
    /// Each shard with its new leader.
    transfers: Vec<(Group, NodeId)>,
    /// The normalized load of the last shard.
    load: Load,
    /// By how much more than the margin the potential of each dimension falls.
    gains: Load,
    has_short_rate_window: bool,
}

impl Chain {
    fn get_gain(&self) -> f64 {
        self.gains.iter().sum()
    }

    fn is_worthwhile(&self) -> bool {
        Scale::sum_gains(self.gains, !self.has_short_rate_window).is_some()
    }

    fn add_transfer(
        &self,
        layout: &Layout,
        scale: &Scale,
        group: Group,
        [from, to]: [NodeId; 2],
    ) -> Self {
        let [shard_count, rate, _, partition_count] = layout.get_load(group);
        let load = scale.normalize([shard_count, rate, 0.0, partition_count], &layout.nodes[&from]);
        let [source, destination] = [from, to].map(|id| scale.get_levels(&layout.nodes[&id]));
        // The margin is that of the largest load, or a light shard could start an exchange of heavy ones.
        let gains = std::array::from_fn(|i| {
            self.gains[i] + load[i] * (source[i] + self.load[i] - destination[i] - load[i])
                - MARGIN * (load[i] - self.load[i]).max(0.0)
        });
        Self {
            transfers: self.transfers.iter().copied().chain([(group, to)]).collect(),
            load,
            gains,
            has_short_rate_window: self.has_short_rate_window
                || !layout.get_observation(group).has_full_rate_window,
        }
    }
}

/// Returns the best of the shortest worthwhile chains that start at `source`.
fn find_chain(
    layout: &Layout,
    scale: &Scale,
    groups_by_leader: &BTreeMap<NodeId, Vec<Group>>,
    source: NodeId,
) -> Option<Chain> {
    let (mut visited, mut chains) = (Vec::new(), BTreeMap::from([(source, Chain::default())]));
    for _ in 0..MAX_CHAIN_LENGTH {
        visited.extend(chains.keys().copied());
        let mut best: Option<Chain> = None;
        for (from, chain) in std::mem::take(&mut chains) {
            for &group in groups_by_leader.get(&from).into_iter().flatten() {
                let followers = layout.iter_running_voters(group);
                for to in
                    followers.filter(|id| !visited.contains(id) && layout.nodes[id].can_lead())
                {
                    let next = chain.add_transfer(layout, scale, group, [from, to]);
                    let is_worse = |other: &Chain| other.get_gain() <= next.get_gain();
                    if next.is_worthwhile() && best.as_ref().is_none_or(is_worse) {
                        best = Some(next.clone());
                    }
                    if chains.get(&to).is_none_or(is_worse) {
                        chains.insert(to, next);
                    }
                }
            }
        }
        if best.is_some() {
            return best;
        }
    }
    None
}

/// Each node gives up at most one leadership in a plan.
pub(super) fn balance_leaders(layout: &mut Layout) {
    let scale = Scale::for_leaders(layout);
    let mut groups_by_leader = BTreeMap::<NodeId, Vec<Group>>::new();
    for group in list_movable_shards(layout) {
        if let Some(leader) = layout.iter_running_voters(group).next() {
            groups_by_leader.entry(leader).or_default().push(group);
        }
    }
    for mut from in Vec::from_iter(groups_by_leader.keys().copied()) {
        for (group, to) in
            find_chain(layout, &scale, &groups_by_leader, from).unwrap_or_default().transfers
        {
            groups_by_leader.remove(&std::mem::replace(&mut from, to));
            layout.set_preferred_leader(group, to);
        }
    }
}

/// The second voter takes over from a failed leader. This swaps it with the third where that spreads a
/// leader's shards more evenly, which transfers nothing.
pub(super) fn spread_successors(layout: &mut Layout) {
    let groups = list_movable_shards(layout);
    let mut counts = BTreeMap::<[NodeId; 2], usize>::new();
    let shards = layout.targets.range(Group::Shard(0)..);
    shards
        .filter_map(|(_, voters)| voters.first_chunk())
        .for_each(|pair| *counts.entry(*pair).or_default() += 1);
    for group in groups {
        if let [leader, second, third] = layout.targets[&group][..]
            && counts[&[leader, second]] > counts.get(&[leader, third]).unwrap_or(&0) + 1
            && [leader, third].iter().all(|id| layout.nodes[id].can_lead())
        {
            *counts.entry([leader, second]).or_default() -= 1;
            *counts.entry([leader, third]).or_default() += 1;
            layout.set_target(group, vec![leader, third, second]);
        }
    }
}
