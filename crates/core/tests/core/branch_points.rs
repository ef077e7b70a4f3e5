//! The encoding, storage and thinning of branch points.

use forklog_core::branch_point::{
    BranchPoint, BranchPointChange, PointSize, TopicOffsets, list_excess_points,
};
use forklog_core::catalog::{Branch, CatalogCommand, CatalogError, NewBranch};
use forklog_core::fork::Prefix;
use forklog_core::{LogId, TopicId, encode};
use forklog_groups::PartitionId;

use crate::cluster::{Cluster, describe_fork};

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;

fn create_offsets(group_id: &str, end_offset: i64) -> TopicOffsets {
    let groups = [(group_id.to_owned(), vec![(0, end_offset - 1)])].into();
    TopicOffsets { end_offsets: vec![end_offset], groups, ..TopicOffsets::default() }
}

fn commit_change(cluster: &mut Cluster, change: BranchPointChange) {
    cluster.commit(CatalogCommand::ChangeBranchPoints(Box::new(change))).unwrap();
    cluster.restart_catalog();
}

/// Its topic has points at the times 10, 20 and 30, with the same end offsets.
fn create_cluster() -> (Cluster, TopicId) {
    let (mut cluster, topic_id) = Cluster::with_chunks(3);
    for (time_ms, group_id) in [(10, "router"), (20, "router"), (30, "billing")] {
        let topics = [(topic_id, create_offsets(group_id, time_ms).encode())].into();
        let added_point = Some(BranchPoint { time_ms, topics });
        commit_change(&mut cluster, BranchPointChange { added_point, ..Default::default() });
    }
    (cluster, topic_id)
}

fn find_offsets(cluster: &Cluster, time_ms: i64) -> Option<TopicOffsets> {
    let [table, restored] =
        [&cluster.catalog, &cluster.restarted_catalog].map(|catalog| catalog.get_branch_points());
    let point = table.find_point(time_ms, |_| true);
    assert_eq!(point, restored.find_point(time_ms, |_| true));
    assert_eq!(table.get_byte_count(), restored.get_byte_count());
    point?.topics.values().next().map(|offsets| offsets.decode().unwrap())
}

fn advance_start(cluster: &mut Cluster, owner_id: TopicId, offset: i64) {
    let starts = vec![(LogId { owner_id, partition: 0 }, offset)];
    cluster.commit(CatalogCommand::AdvanceStarts { map_version: None, starts }).unwrap();
}

/// Adds a point of 100 bytes at each of `times_ms`, and returns the times that remain.
fn thin_points(times_ms: impl IntoIterator<Item = i64>, budget: u64) -> Vec<i64> {
    let mut points = Vec::<PointSize>::new();
    for time_ms in times_ms {
        let excess_bytes = (100 * (points.len() as u64 + 1)).saturating_sub(budget);
        let removed_times_ms = list_excess_points(points.clone(), time_ms, excess_bytes);
        points.retain(|point| !removed_times_ms.contains(&point.time_ms));
        points.push(PointSize { time_ms, byte_count: 100 });
        assert!(100 * points.len() as u64 <= budget);
    }
    points.into_iter().map(|point| point.time_ms).collect()
}

#[test]
fn encoding_keeps_offsets_on_both_sides_of_the_end() {
    let groups = [
        ("ahead".to_owned(), vec![(0, i64::MAX), (2, 8)]),
        ("behind".to_owned(), vec![(1, 0), (2, 7)]),
    ];
    let offsets = TopicOffsets {
        end_offsets: vec![0, i64::MAX, 7],
        groups: groups.into(),
        metadata: [("behind".to_owned(), [(1, "stream-time=5".to_owned())].into())].into(),
        cuts: vec![(
            2,
            forklog_core::fork::TransactionCut { owner_id: 1, producer_id: 9, first_offset: 5 },
        )],
    };
    assert_eq!(offsets.encode().decode().unwrap(), offsets);
}

#[test]
fn removal_keeps_a_shared_layout_and_frees_the_last_one() {
    let (mut cluster, _) = create_cluster();
    assert_eq!(find_offsets(&cluster, 9), None);
    assert_eq!(find_offsets(&cluster, 19), Some(create_offsets("router", 10)));
    let remove_points =
        |removed_times_ms| BranchPointChange { removed_times_ms, ..Default::default() };
    commit_change(&mut cluster, remove_points(vec![10]));
    assert_eq!(find_offsets(&cluster, 19), None);
    assert_eq!(find_offsets(&cluster, 20), Some(create_offsets("router", 20)));
    assert_eq!(find_offsets(&cluster, 99), Some(create_offsets("billing", 30)));
    commit_change(&mut cluster, remove_points(vec![10, 20, 30]));
    assert_eq!(find_offsets(&cluster, 99), None);
    assert_eq!(cluster.catalog.get_branch_points().get_byte_count(), 0);
}

#[test]
fn point_is_pruned_once_its_fork_point_is_trimmed() {
    let (mut cluster, topic_id) = create_cluster();
    advance_start(&mut cluster, topic_id, 20);
    let can_prune = [10, 20, 30].map(|time_ms| cluster.catalog.can_prune_branch_point(time_ms));
    assert_eq!(can_prune, [true, false, false]);
    let pruned_times_ms = vec![10, 20, 30];
    commit_change(&mut cluster, BranchPointChange { pruned_times_ms, ..Default::default() });
    assert_eq!(find_offsets(&cluster, 19), None);
    assert_eq!(find_offsets(&cluster, 20), Some(create_offsets("router", 20)));
}

#[test]
fn forced_recovery_removes_the_points_with_lost_records() {
    let (mut cluster, owner_id) = create_cluster();
    let end_offsets = vec![(LogId { owner_id, partition: 0 }, 20)];
    for (shard_id, end_offsets, expected) in [
        (1, Vec::new(), create_offsets("billing", 30)),
        (0, end_offsets, create_offsets("router", 20)),
    ] {
        cluster.commit(CatalogCommand::RewindShard { shard_id, end_offsets }).unwrap();
        assert_eq!(find_offsets(&cluster, 99), Some(expected));
    }
}

#[test]
fn creation_fails_if_a_trim_has_passed_a_copied_offset_since_its_preparation() {
    let (mut cluster, topic_id) = create_cluster();
    advance_start(&mut cluster, topic_id, 20);
    let mut create_branch = |offset: i64| {
        let offsets = encode(&vec![(PartitionId { topic_id, index: 0 }, offset)]);
        let rows = [(0, Prefix { end: 30, ..Prefix::default() })];
        let branch = Branch {
            rerun_topics: Vec::new(),
            uncommitted_record_count: None,
            has_reused_name: false,
            descends_from_rerun: false,
            id: 0,
            name: "rewind".into(),
            owner: "agent-1".into(),
            owner_id: None,
            parent: None,
            created_at_ms: 0,
            password_hash: Default::default(),
            point_time_ms: Some(30),
        };
        cluster.commit(CatalogCommand::CreateBranch(Box::new(NewBranch {
            name_reuse: Default::default(),
            input_offsets: None,
            branch,
            lease_ms: -1,
            copied_offsets: [("router".to_owned(), offsets)].into(),
            forks: vec![describe_fork("rewind:events", topic_id, &rows)],
        })))
    };
    let expected = CatalogError::BelowStart { partition: 0, offset: 19, start_offset: 20 };
    assert_eq!(create_branch(19), Err(expected));
    create_branch(20).unwrap();
}

#[test]
fn thinning_keeps_the_last_hour_and_the_last_point_of_each_earlier_minute() {
    let times_ms = thin_points((0..=3 * HOUR_MS).step_by(5000), u64::MAX);
    let expected = (55_000..2 * HOUR_MS).step_by(MINUTE_MS as usize);
    let expected = expected.chain((2 * HOUR_MS..=3 * HOUR_MS).step_by(5000));
    assert_eq!(times_ms, Vec::from_iter(expected));
    assert_eq!(thin_points([0, 5000, 10_000, 9 * HOUR_MS], u64::MAX), [10_000, 9 * HOUR_MS]);
}

#[test]
fn exhausted_budget_widens_the_gaps_with_their_age() {
    let now_ms = 12 * HOUR_MS;
    let times_ms = thin_points((0..=now_ms).step_by(5000), 200 * 100);
    assert!(times_ms[0] < MINUTE_MS && times_ms.len() == 200, "{times_ms:?}");
    for pair in times_ms.windows(2) {
        assert!(pair[1] - pair[0] <= 5000.max((now_ms - pair[0]) / 10), "{pair:?}");
    }
    assert_eq!(thin_points([0, 5000, 10_000], 100), [10_000]);
}
