//! The steps by which a leader changes its group's members.

use std::collections::BTreeSet;

use forklog_core::NodeId;
use forklog_core::membership::{Assignment, Configuration, Target};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

const NODE_COUNT: u32 = 7;

fn is_in_set(node_set: u32) -> impl Fn(NodeId) -> bool {
    move |node_id| node_set >> (node_id - 1) & 1 == 1
}

fn have_disjoint_quorums(left: &Configuration, right: &Configuration) -> bool {
    (0..1 << NODE_COUNT).any(|node_set| {
        left.has_quorum(is_in_set(node_set)) && right.has_quorum(is_in_set(!node_set))
    })
}

fn choose_voters(random: &mut SmallRng) -> Vec<NodeId> {
    let voter_count = [1, 3, 3, 5][random.random_range(0..4)];
    (1..=NODE_COUNT).choose_multiple(random, voter_count)
}

#[test]
fn steps_keep_quorums_overlapping_and_promote_only_complete_replicas() {
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let Assignment { mut configuration, mut target } =
            Assignment::new(choose_voters(&mut random));
        for _ in 0..60 {
            if random.random_bool(0.2) {
                target = Target { epoch: target.epoch + 1, voters: choose_voters(&mut random) };
            }
            let is_caught_up = is_in_set(random.random::<u32>() | random.random::<u32>());
            let Some(next) = configuration.plan_next(&target, &is_caught_up, random.random())
            else {
                continue;
            };
            assert!(next.is_valid() && next.version == configuration.version + 1, "{next:?}");
            assert!(!have_disjoint_quorums(&configuration, &next), "{configuration:?} {next:?}");
            for voter in next.voters.iter().filter(|&&voter| !configuration.is_voter(voter)) {
                assert!(configuration.learners.contains(voter) && is_caught_up(*voter));
            }
            if next.is_joint() || configuration.is_joint() {
                let voters = Configuration { outgoing_voters: Vec::new(), ..next.clone() };
                assert!(voters.has_quorum(&is_caught_up), "{next:?} could not commit");
            }
            configuration = next;
        }
        // Leaving a joint configuration, and then one whole move.
        for _ in 0..4 {
            configuration =
                configuration.plan_next(&target, |_| true, false).unwrap_or(configuration);
        }
        assert!(configuration.has_reached(&target), "seed {seed}: {configuration:?} {target:?}");
    }
}

#[test]
fn leader_with_an_outdated_target_changes_nothing() {
    let Assignment { configuration, target: outdated } = Assignment::new(vec![1, 2, 3]);
    let target = Target { epoch: 1, voters: vec![1, 2, 4] };
    let configuration = configuration.plan_next(&target, |_| true, false).unwrap();
    assert_eq!(configuration.learners, [4]);
    assert_eq!(configuration.plan_next(&outdated, |_| true, true), None);
}

#[test]
fn promotion_of_a_replica_that_fails_is_undone() {
    let (voters, outgoing_voters) = (vec![1, 2, 4], vec![1, 2, 3]);
    let joint =
        Configuration { voters: voters.clone(), outgoing_voters, ..Configuration::default() };
    let (target, is_caught_up) = (Target { epoch: 0, voters }, |node_id| node_id != 4);
    assert_eq!(joint.plan_next(&target, is_caught_up, false), None);
    let next = joint.plan_next(&target, is_caught_up, true).unwrap();
    assert_eq!((BTreeSet::from_iter(next.voters), next.learners), ([1, 2, 3].into(), vec![4]));
}
