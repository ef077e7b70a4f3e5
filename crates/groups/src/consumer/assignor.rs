//! The server-side assignors, which compute each member's target assignment.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Assignor, PartitionId, Partitions, SubscribedTopic};

/// One member's input to an assignor.
pub struct Subscriber<'a> {
    pub topics: &'a [SubscribedTopic],
    pub previous_target: &'a Partitions,
}

#[derive(Default)]
struct TopicSubscribers {
    partition_count: u32,
    /// In ascending order.
    member_indexes: Vec<usize>,
}

impl Assignor {
    pub(crate) const ALL: [Self; 2] = [Self::Uniform, Self::Range];

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Uniform => "uniform",
            Self::Range => "range",
        }
    }

    /// Returns one target for each of `members`. Every subscribed partition is in exactly one.
    pub(crate) fn assign_partitions(self, members: &[Subscriber<'_>]) -> Vec<Partitions> {
        let mut topics = BTreeMap::<u64, TopicSubscribers>::new();
        for (member_index, member) in members.iter().enumerate() {
            for topic in member.topics {
                let entry = topics.entry(topic.reference.id).or_default();
                // Members notice added partitions at different times.
                entry.partition_count = entry.partition_count.max(topic.reference.partition_count);
                entry.member_indexes.push(member_index);
            }
        }
        match self {
            Self::Uniform => assign_uniformly(&topics, members),
            Self::Range => assign_ranges(&topics, members.len()),
        }
    }
}

/// Gives each subscriber one contiguous range of each topic, so that topics with equal partition
/// counts and subscribers are co-partitioned.
fn assign_ranges(topics: &BTreeMap<u64, TopicSubscribers>, member_count: usize) -> Vec<Partitions> {
    let mut targets = vec![Partitions::new(); member_count];
    for (&topic_id, topic) in topics {
        let subscriber_count = topic.member_indexes.len() as u32;
        let mut partitions = list_partitions(topic_id, topic.partition_count);
        for (rank, &member_index) in (0..).zip(&topic.member_indexes) {
            let has_extra = rank < topic.partition_count % subscriber_count;
            let length = topic.partition_count / subscriber_count + u32::from(has_extra);
            targets[member_index].extend(partitions.by_ref().take(length as usize));
        }
    }
    targets
}

/// Keeps previous owners, then moves a partition only while its owner has at least two more than
/// another subscriber of its topic.
fn assign_uniformly(
    topics: &BTreeMap<u64, TopicSubscribers>,
    members: &[Subscriber<'_>],
) -> Vec<Partitions> {
    let mut previous_owners = BTreeMap::new();
    for (member_index, member) in members.iter().enumerate() {
        previous_owners.extend(member.previous_target.iter().map(|id| (*id, member_index)));
    }
    let mut loads = vec![0; members.len()];
    let mut pools = BTreeMap::<&[usize], PartitionPool>::new();
    for (&topic_id, topic) in topics {
        let pool = pools.entry(&topic.member_indexes).or_insert_with(|| PartitionPool {
            holdings: topic.member_indexes.iter().map(|index| (*index, Vec::new())).collect(),
            unassigned: Vec::new(),
        });
        for partition in list_partitions(topic_id, topic.partition_count) {
            let owner = previous_owners.get(&partition).copied();
            match owner.and_then(|index| Some((index, pool.holdings.get_mut(&index)?))) {
                Some((member_index, holding)) => {
                    holding.push(partition);
                    loads[member_index] += 1;
                }
                None => pool.unassigned.push(partition),
            }
        }
    }

    // The pools with the fewest choices come first.
    let mut pools = Vec::from_iter(pools.into_values());
    pools.sort_by_key(|pool| pool.holdings.len());
    for pool in &mut pools {
        pool.distribute_unassigned(&mut loads);
    }
    // Each move lowers the sum of the squared loads, so this ends.
    while pools.iter_mut().map(|pool| pool.balance_loads(&mut loads)).sum::<usize>() > 0 {}

    let mut targets = vec![Partitions::new(); members.len()];
    for (member_index, holding) in pools.into_iter().flat_map(|pool| pool.holdings) {
        targets[member_index].extend(holding);
    }
    targets
}

/// The partitions of all topics that have the same subscribers, which makes them interchangeable.
struct PartitionPool {
    /// By member index, with an entry for each subscriber.
    holdings: BTreeMap<usize, Vec<PartitionId>>,
    unassigned: Vec<PartitionId>,
}

impl PartitionPool {
    fn sort_by_load(&self, loads: &[usize]) -> BTreeSet<(usize, usize)> {
        self.holdings.keys().map(|&index| (loads[index], index)).collect()
    }

    fn get_holding(&mut self, member_index: usize) -> &mut Vec<PartitionId> {
        self.holdings.get_mut(&member_index).expect("the member subscribes to the pool")
    }

    fn distribute_unassigned(&mut self, loads: &mut [usize]) {
        let mut subscribers = self.sort_by_load(loads);
        for partition in std::mem::take(&mut self.unassigned) {
            let (load, member_index) = subscribers.pop_first().expect("a pool has a subscriber");
            self.get_holding(member_index).push(partition);
            loads[member_index] = load + 1;
            subscribers.insert((load + 1, member_index));
        }
        // Moves take from the end, so this order spreads them over the topics.
        for holding in self.holdings.values_mut() {
            holding.sort_unstable_by_key(|partition| (partition.index, partition.topic_id));
        }
    }

    /// Returns the number of moves.
    fn balance_loads(&mut self, loads: &mut [usize]) -> usize {
        let mut subscribers = self.sort_by_load(loads);
        let mut move_count = 0;
        while let Some((source_load, source)) = subscribers.pop_last()
            && let Some(&(target_load, target)) = subscribers.first()
            && source_load > target_load + 1
        {
            // A subscriber whose load comes from other pools can neither give nor take.
            let Some(partition) = self.get_holding(source).pop() else { continue };
            self.get_holding(target).push(partition);
            (loads[source], loads[target]) = (source_load - 1, target_load + 1);
            subscribers.pop_first();
            subscribers.extend([(loads[source], source), (loads[target], target)]);
            move_count += 1;
        }
        move_count
    }
}

fn list_partitions(topic_id: u64, partition_count: u32) -> impl Iterator<Item = PartitionId> {
    (0..partition_count).map(move |index| PartitionId { topic_id, index })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::TopicReference;

    fn create_topics(counts: impl IntoIterator<Item = (u64, u32)>) -> Vec<SubscribedTopic> {
        let create_topic = |(id, partition_count)| SubscribedTopic {
            name: String::new(),
            reference: TopicReference { id, is_fork: false, partition_count },
        };
        counts.into_iter().map(create_topic).collect()
    }

    fn run_assignor(
        assignor: Assignor,
        subscriptions: &[Vec<SubscribedTopic>],
        previous_targets: &[Partitions],
    ) -> Vec<Partitions> {
        let empty = Partitions::new();
        let members = subscriptions.iter().enumerate().map(|(index, topics)| Subscriber {
            topics,
            previous_target: previous_targets.get(index).unwrap_or(&empty),
        });
        assignor.assign_partitions(&Vec::from_iter(members))
    }

    #[test]
    fn range_assignor_co_partitions_topics() {
        let subscriptions = vec![create_topics([(1, 5), (2, 5)]); 2];
        let targets = run_assignor(Assignor::Range, &subscriptions, &[]);
        let expected = list_partitions(1, 3).chain(list_partitions(2, 3));
        assert_eq!(targets[0], expected.collect());
    }

    #[test]
    fn uniform_assignor_moves_only_the_share_of_a_new_member() {
        let subscriptions = vec![create_topics([(1, 2), (2, 1_998)]); 100];
        let before = run_assignor(Assignor::Uniform, &subscriptions[..99], &[]);
        let after = run_assignor(Assignor::Uniform, &subscriptions, &before);
        assert!(after.iter().all(|target| target.len() == 20));
        assert!(before.iter().zip(&after).all(|(before, after)| after.is_subset(before)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn assignment_is_complete_balanced_and_stable(
            counts in prop::collection::vec(1..20u32, 4),
            rounds in prop::collection::vec(prop::collection::vec(0..16u8, 1..8), 1..4),
        ) {
            let mut previous = Vec::new();
            for masks in rounds {
                let select_topics = |mask: u8| {
                    create_topics((0..).zip(counts.clone()).filter(|(id, _)| mask >> id & 1 == 1))
                };
                let subscriptions = Vec::from_iter(masks.iter().copied().map(select_topics));
                let expected: Partitions = (subscriptions.iter().flatten())
                    .flat_map(|t| list_partitions(t.reference.id, t.reference.partition_count))
                    .collect();
                for assignor in [Assignor::Range, Assignor::Uniform] {
                    let targets = run_assignor(assignor, &subscriptions, &previous);
                    let mut assigned = Vec::from_iter(targets.iter().flatten());
                    assigned.sort();
                    prop_assert_eq!(assigned, Vec::from_iter(&expected));
                    prop_assert_eq!(&run_assignor(assignor, &subscriptions, &targets), &targets);
                    for (target, mask) in targets.iter().zip(&masks) {
                        prop_assert!(target.iter().all(|id| mask >> id.topic_id & 1 == 1));
                    }
                }
                previous = run_assignor(Assignor::Uniform, &subscriptions, &previous);
                for target in &previous {
                    for (other, mask) in previous.iter().zip(&masks) {
                        let can_take = target.iter().any(|id| mask >> id.topic_id & 1 == 1);
                        prop_assert!(!can_take || target.len() <= other.len() + 1);
                    }
                }
            }
        }
    }
}
