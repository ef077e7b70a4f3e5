//! Which nodes count as slow, and which of them stop leading.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_core::NodeId;
use forklog_core::membership::{LatencyReport, SlowResource, SlownessDetector};

/// Returns the demoted nodes after rounds in which the disk of node `i + 1` takes `latencies_ms[i]`.
fn add_rounds(detector: &mut SlownessDetector, count: u32, latencies_ms: &[u64]) -> Vec<NodeId> {
    add_rounds_with_shards(detector, count, latencies_ms, &[])
}

fn add_rounds_with_shards(
    detector: &mut SlownessDetector,
    count: u32,
    latencies_ms: &[u64],
    voter_sets: &[&[NodeId]],
) -> Vec<NodeId> {
    let create_report = |&latency_ms| LatencyReport {
        mean_sync_latency: Duration::from_millis(latency_ms),
        ..LatencyReport::default()
    };
    let reports = BTreeMap::from_iter((1..).zip(latencies_ms.iter().map(create_report)));
    let (up_ids, mut demoted_ids) = (BTreeSet::from_iter(reports.keys().copied()), BTreeSet::new());
    for _ in 0..count {
        detector.add_round(&reports, &[]);
        demoted_ids = detector.select_demoted_nodes(&up_ids, up_ids.len(), voter_sets).clone();
    }
    Vec::from_iter(demoted_ids)
}

#[test]
fn slowness_needs_a_persistent_outlier_and_a_recurrence_extends_the_penalty() {
    let detector = &mut SlownessDetector::default();
    assert_eq!(add_rounds(detector, 20, &[400, 300, 200]), [0; 0], "all nodes are slow");
    assert_eq!(add_rounds(detector, 20, &[12, 1, 1]), [0; 0], "the outlier is fast enough");
    assert_eq!(add_rounds(detector, 4, &[21, 1, 1]), [0; 0]);
    assert_eq!(add_rounds(detector, 1, &[21, 1, 1]), [1]);
    assert_eq!(add_rounds(detector, 200, &[12, 1, 1]), [1], "it is still near the limit");
    assert_eq!(detector.list_slow_nodes(), [(1, SlowResource::Disk)].into());
    assert_eq!(add_rounds(detector, 60, &[1, 1, 1]), [1]);
    assert_eq!(detector.list_slow_nodes(), [].into());
    assert_eq!(add_rounds(detector, 10, &[1, 1, 1]), [0; 0]);
    assert_eq!(add_rounds(detector, 5, &[400, 1, 1]), [1]);
    assert_eq!(add_rounds(detector, 120, &[1, 1, 1]), [1]);
    assert_eq!(add_rounds(detector, 10, &[1, 1, 1]), [0; 0]);
}

#[test]
fn slow_link_is_attributed_to_the_node_without_a_fast_round_trip() {
    let create_report = |leader: NodeId| {
        let measure = |follower| {
            (follower, Duration::from_millis(if leader == 2 || follower == 2 { 22 } else { 2 }))
        };
        let round_trips = [leader % 6 + 1, (leader + 1) % 6 + 1].map(measure).into();
        (leader, LatencyReport { round_trips, ..LatencyReport::default() })
    };
    let (reports, mut detector) =
        ((1..=6).map(create_report).collect(), SlownessDetector::default());
    (0..5).for_each(|_| detector.add_round(&reports, &[]));
    assert_eq!(detector.list_slow_nodes(), [(2, SlowResource::Network)].into());
}

/// Returns the slow nodes among six, each of which leads towards the next two. Round trips take 150 ms,
/// except for those of `slow_ids`, and 2 s between nodes 1 and 2.
fn find_slow_ids(
    slow_ids: &[NodeId],
    slow_round_trip_ms: u64,
    is_saturated: impl Fn(&(NodeId, NodeId)) -> bool,
) -> Vec<NodeId> {
    let list_followers = |leader: NodeId| [leader % 6 + 1, (leader + 1) % 6 + 1];
    let create_report = |leader: NodeId| {
        let get_round_trip_ms = |follower| match [leader, follower] {
            ends if ends.iter().any(|id| slow_ids.contains(id)) => slow_round_trip_ms,
            [1, 2] => 2000,
            _ => 150,
        };
        let measure = |follower| (follower, Duration::from_millis(get_round_trip_ms(follower)));
        let round_trips = list_followers(leader).map(measure).into();
        (leader, LatencyReport { round_trips, ..LatencyReport::default() })
    };
    let links = (1..=6).flat_map(|leader| list_followers(leader).map(|id| (leader, id)));
    let links = Vec::from_iter(links.filter(is_saturated));
    let (reports, mut detector) =
        ((1..=6).map(create_report).collect(), SlownessDetector::default());
    (0..20).for_each(|_| detector.add_round(&reports, &links));
    detector.list_slow_nodes().into_keys().collect()
}

#[test]
fn overload_makes_no_node_slow_whose_round_trips_are_like_those_of_other_saturated_links() {
    assert_eq!(find_slow_ids(&[5], 3000, |_| false), [5], "no link is saturated");
    assert_eq!(find_slow_ids(&[5], 3000, |_| true), [0; 0]);
    assert_eq!(find_slow_ids(&[5], 5000, |_| true), [5], "it is far above all other links");
}

#[test]
fn saturated_links_of_slow_nodes_and_one_further_link_are_no_overload() {
    let has_end = |(a, b): &(NodeId, NodeId), ids: &[NodeId]| ids.contains(a) || ids.contains(b);
    assert_eq!(find_slow_ids(&[3, 6], 3000, |link| has_end(link, &[3, 6])), [3, 6]);
    assert_eq!(find_slow_ids(&[5], 3000, |link| has_end(link, &[5]) || *link == (1, 2)), [5]);
}

#[test]
fn at_most_a_fifth_of_the_nodes_are_demoted_or_down() {
    let detector = &mut SlownessDetector::default();
    assert_eq!(add_rounds(detector, 5, &[30, 50, 40, 20, 1, 1, 1, 1, 1, 1]), [2, 3]);
    assert_eq!(detector.list_slow_nodes().len(), 4);
    assert_eq!(add_rounds(detector, 9, &[60, 50, 40, 20, 1, 1, 1, 1, 1, 1]), [2, 3], "no flapping");
    assert_eq!(add_rounds(detector, 1, &[200, 50, 40, 20, 1, 1, 1, 1, 1, 1]), [1, 2]);
    assert_eq!(add_rounds(detector, 59, &[200, 1, 40, 20, 1, 1, 1, 1, 1, 1]), [1, 2], "one turn");
    assert_eq!(add_rounds(detector, 1, &[200, 1, 40, 20, 1, 1, 1, 1, 1, 1]), [1, 3]);
    assert_eq!(*detector.select_demoted_nodes(&(1..=9).collect(), 10, &[]), [1].into());
    assert_eq!(*detector.select_demoted_nodes(&(1..=7).collect(), 10, &[]), [].into());
}

#[test]
fn nodes_that_their_leaderships_make_slow_rarely_take_turns() {
    let (detector, mut demoted_ids) = (&mut SlownessDetector::default(), Vec::new());
    let mut change_count = 0;
    // In each of the rounds of a minute, node 1 is overloaded, or node 2 if that has its load.
    for _ in 0..120 {
        let latencies_ms = if demoted_ids == [1] { [1, 50, 1] } else { [50, 1, 1] };
        let previous_ids =
            std::mem::replace(&mut demoted_ids, add_rounds(detector, 1, &latencies_ms));
        change_count += u32::from(previous_ids != demoted_ids);
    }
    assert_eq!(change_count, 3);
}

#[test]
fn only_slow_link_displaces_a_recovered_node_at_once_unless_it_has_just_had_its_turn() {
    let detector = &mut SlownessDetector::new(&[(3, SlowResource::Network)].into());
    let mut add_link_rounds = |count, slow_id: NodeId| {
        let create_report = |leader: NodeId| {
            let measure = |id| {
                (id, Duration::from_millis(if [leader, id].contains(&slow_id) { 200 } else { 1 }))
            };
            let round_trips = (1..=3).filter(|&id| id != leader).map(measure).collect();
            (leader, LatencyReport { round_trips, ..LatencyReport::default() })
        };
        let (reports, mut demoted_ids) = ((1..=3).map(create_report).collect(), BTreeSet::new());
        for _ in 0..count {
            detector.add_round(&reports, &[]);
            demoted_ids = detector.select_demoted_nodes(&(1..=3).collect(), 3, &[]).clone();
        }
        Vec::from_iter(demoted_ids)
    };
    assert_eq!(add_link_rounds(1, 3), [3]);
    assert_eq!(add_link_rounds(6, 1), [1]);
    assert_eq!(add_link_rounds(50, 3), [1], "nodes must not take turns");
    assert_eq!(add_link_rounds(10, 3), [3]);
}

#[test]
fn two_voters_of_each_shard_stay_able_to_lead() {
    let (detector, mut latencies_ms) = (&mut SlownessDetector::default(), [1; 15]);
    let voter_sets: &[&[NodeId]] = &[&[1, 2, 3], &[4, 5, 6]];
    latencies_ms[..4].copy_from_slice(&[50, 40, 1, 30]);
    assert_eq!(add_rounds_with_shards(detector, 5, &latencies_ms, voter_sets), [1, 4]);
    latencies_ms[1] = 200;
    assert_eq!(add_rounds_with_shards(detector, 1, &latencies_ms, voter_sets), [2, 4]);
    let up_ids = (1..=15).filter(|node_id| *node_id != 3).collect();
    assert_eq!(*detector.select_demoted_nodes(&up_ids, 15, voter_sets), [4].into());
}

#[test]
fn large_cluster_whose_slow_nodes_keep_changing_displaces_one_in_each_turn() {
    let (detector, mut latencies_ms) = (&mut SlownessDetector::default(), [1; 60]);
    latencies_ms[..20].fill(50);
    let mut demoted_ids = add_rounds(detector, 5, &latencies_ms);
    let mut demotion_count = 0;
    // In each round of a minute, one node becomes slow and another recovers.
    for _ in 0..120 {
        latencies_ms.rotate_right(1);
        let previous_ids =
            std::mem::replace(&mut demoted_ids, add_rounds(detector, 1, &latencies_ms));
        demotion_count += demoted_ids.iter().filter(|id| !previous_ids.contains(id)).count();
    }
    assert_eq!(demotion_count, 2);
}

#[test]
fn new_controller_leader_keeps_a_slow_node_demoted() {
    let detector = &mut SlownessDetector::new(&[(3, SlowResource::Cpu)].into());
    assert_eq!(add_rounds(detector, 1, &[1, 1, 1]), [3]);
    assert_eq!(add_rounds(detector, 70, &[1, 1, 1]), [0; 0]);
}
