//! Collection and forced recovery act on the records that a fork reads, not on bounds.

use std::ops::Range;

use forklog_core::catalog::{
    CatalogCommand, CatalogError, RECOVERY_DROP_ACTION, ShardHoldings, ShardRewind, UsageTable,
};
use forklog_core::shard::{HeldChunk, ReadError, Shard, ShardCommand};
use forklog_core::{LogId, TopicId};

use crate::cluster::{Cluster, describe_fork};
use crate::continuous_forks::create_continuous_fork;

/// Each record is a chunk, and `owner_ids` get the timestamps in turn.
fn append_chunks(cluster: &mut Cluster, owner_ids: &[TopicId], timestamps: Range<i64>) {
    for (timestamp, &owner_id) in timestamps.zip(owner_ids.iter().cycle()) {
        cluster.append_timestamps(owner_id, &[timestamp]);
        cluster.flush();
    }
}

#[test]
fn severed_descendant_of_continuous_forks_pins_only_what_it_reads() {
    for offsets in [0..30, 0..1, 1..2, 7..20, 29..30] {
        let (mut cluster, topic_id) = Cluster::with_chunks(0);
        let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
        let child_id = create_continuous_fork(&mut cluster, "child", parent_id);
        append_chunks(&mut cluster, &[topic_id, parent_id, child_id], 0..30);
        let fork_id = cluster.create_fork("snapshot", child_id, offsets.clone());
        append_chunks(&mut cluster, &[topic_id, parent_id, child_id], 30..90);
        cluster.drop_name("parent");
        cluster.drop_name("child");
        cluster.advance_start(topic_id, 0, 30);
        cluster.collect_garbage();
        cluster.restart();
        assert_eq!(cluster.read_timestamps(fork_id), Vec::from_iter(offsets.clone()));
        assert_eq!(cluster.count_chunks(), offsets.count());
    }
}

#[test]
fn continuous_descendant_pins_nothing_below_its_start() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
    append_chunks(&mut cluster, &[parent_id], 0..10);
    append_chunks(&mut cluster, &[topic_id, parent_id], 10..30);
    let parent = cluster.get_target(parent_id);
    let shard = &cluster.get_replica(&parent, 0).shard;
    let mut prefix =
        shard.get_continuous_prefix(&parent.get_source(0), parent.catalog_index).unwrap();
    prefix.restrict(25..30);
    let fork_id = cluster.commit_fork(describe_fork("recent", parent_id, &[(0, prefix)])).unwrap();
    append_chunks(&mut cluster, &[topic_id, parent_id], 30..34);
    cluster.drop_name("parent");
    cluster.advance_start(topic_id, 0, 12);
    cluster.collect_garbage();
    assert_eq!(cluster.read_timestamps(fork_id), Vec::from_iter(25..34));
    assert_eq!(cluster.count_chunks(), 9);
}

#[test]
fn usage_counts_no_chunk_that_only_another_fork_reads() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
    append_chunks(&mut cluster, &[topic_id, parent_id], 0..10);
    cluster.create_fork("early", parent_id, 0..4);
    cluster.create_fork("late", parent_id, 3..10);
    cluster.drop_name("parent");
    let list_chunks = |owner_id| {
        let create_chunk = |offset| HeldChunk { offsets: offset..offset + 1, byte_count: 1 };
        (LogId { owner_id, partition: 0 }, (0..5).map(create_chunk).collect())
    };
    let held_chunks = [topic_id, parent_id].map(list_chunks).into();
    let (forks, shard) = (cluster.catalog.take_snapshot().forks, &cluster.shards[0][0].shard);
    let mut table = UsageTable::new(&forks, Default::default());
    let mut pass = table.start_shard(0, ShardHoldings { held_chunks, ..Default::default() });
    pass.defer_merged_sources();
    while pass.add_next_forks() {
        let sources = pass.list_deferred_sources();
        pass.add_deferred_extents(
            sources.iter().map(|s| shard.list_inherited_extents(s)).collect(),
        );
    }
    let usages = table.into_usages().into_iter().map(|u| (u.pinned_bytes, u.exclusive_bytes));
    assert_eq!(Vec::from_iter(usages), [(4, 3), (7, 6)]);
}

/// The state of shard 0 now.
fn copy_survivor(cluster: &mut Cluster) -> Shard {
    cluster.flush();
    Shard::restore(0, cluster.shards[0][0].entries.clone()).unwrap()
}

fn prepare_rewind(cluster: &Cluster, survivor: &Shard) -> CatalogCommand {
    let list_ends = |(owner_id, _)| {
        let logs = survivor.get_logs(owner_id).iter();
        logs.map(move |&(partition, ref log)| (LogId { owner_id, partition }, log.get_end_offset()))
    };
    let (sources, last_id) = cluster.restarted_catalog.list_inexact_sources(0, 0);
    let lost_sources = sources.iter().filter(|source| survivor.lacks_inherited_records(source));
    let rewind = ShardRewind {
        shard_id: 0,
        forced_version: 1000,
        end_offsets: survivor.iter_owners(0).flat_map(list_ends).collect(),
        last_checked_id: last_id.unwrap(),
        lost_fork_ids: lost_sources.map(|source| source.log_id.owner_id).collect(),
        time_ms: 0,
    };
    CatalogCommand::RewindCheckedShard(Box::new(rewind))
}

/// Returns the dropped forks' names from the audit log.
fn recover_shard(cluster: &mut Cluster, survivor: &Shard) -> Vec<String> {
    let sequence = cluster.commit(prepare_rewind(cluster, survivor)).unwrap();
    let events = cluster.catalog.list_audit_events(sequence, usize::MAX);
    for event in &events {
        assert_eq!(event.action, RECOVERY_DROP_ACTION);
        assert!(cluster.catalog.get_fork(&event.resource).is_none());
    }
    events.into_iter().map(|event| event.resource).collect()
}

#[test]
fn rewind_of_an_outdated_recovery_is_refused() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    cluster.create_fork("whole", topic_id, 0..1);
    let rewind = ShardRewind {
        shard_id: 0,
        forced_version: cluster.catalog.get_map().topology.shards[0].configuration.version,
        end_offsets: Vec::new(),
        last_checked_id: 0,
        lost_fork_ids: Vec::new(),
        time_ms: 0,
    };
    assert!(cluster.commit(CatalogCommand::RewindCheckedShard(Box::new(rewind))).is_err());
    assert!(cluster.catalog.get_fork("whole").is_some());
}

#[test]
fn recovery_drops_exactly_the_forks_whose_point_is_past_the_survivor() {
    for lost_owner_index in 0..3 {
        let (mut cluster, topic_id) = Cluster::with_chunks(0);
        let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
        let child_id = create_continuous_fork(&mut cluster, "child", parent_id);
        let owner_ids = [topic_id, parent_id, child_id];
        append_chunks(&mut cluster, &owner_ids, 0..12);
        let survivor = copy_survivor(&mut cluster);
        let snapshot_id = cluster.create_fork("snapshot", child_id, 0..12);
        cluster.create_fork("variant", snapshot_id, 3..12);
        create_continuous_fork(&mut cluster, "follower-of-snapshot", snapshot_id);
        create_continuous_fork(&mut cluster, "follower-of-child", child_id);
        append_chunks(&mut cluster, &[owner_ids[lost_owner_index]], 12..14);
        cluster.create_fork("earlier-point", child_id, 0..12);
        cluster.create_fork("lost", child_id, 0..13);
        create_continuous_fork(&mut cluster, "lost-follower", child_id);
        assert_eq!(recover_shard(&mut cluster, &survivor), ["lost", "lost-follower"]);
    }
}

#[test]
fn recovery_drops_a_continuous_fork_whose_point_is_above_the_end() {
    let (mut cluster, topic_id) = Cluster::with_chunks(2);
    let survivor = copy_survivor(&mut cluster);
    create_continuous_fork(&mut cluster, "kept", topic_id);
    append_chunks(&mut cluster, &[topic_id], 20..25);
    create_continuous_fork(&mut cluster, "whole", topic_id);
    cluster.advance_start(topic_id, 0, 25);
    create_continuous_fork(&mut cluster, "empty", topic_id);
    assert_eq!(recover_shard(&mut cluster, &survivor), ["whole", "empty"]);
}

#[test]
fn recovery_takes_no_record_after_a_stop_for_a_lost_own_record() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
    append_chunks(&mut cluster, &[topic_id, parent_id], 0..4);
    cluster.commit_to_shard(0, &ShardCommand::StopForks { topic_id, stop_ids: vec![parent_id] });
    append_chunks(&mut cluster, &[topic_id], 4..10);
    let survivor = copy_survivor(&mut cluster);
    append_chunks(&mut cluster, &[parent_id], 10..12);
    cluster.create_fork("kept", parent_id, 0..4);
    cluster.create_fork("lost", parent_id, 0..5);
    assert_eq!(recover_shard(&mut cluster, &survivor), ["lost"]);
}

#[test]
fn recovery_keeps_a_fork_whose_timestamp_resolves_on_the_survivor() {
    let (mut cluster, topic_id) = Cluster::with_chunks(2);
    let survivor = copy_survivor(&mut cluster);
    append_chunks(&mut cluster, &[topic_id], 20..25);
    for (name, timestamp) in [("kept", 15), ("lost", 22)] {
        let mut prefix = cluster.get_contents(&cluster.get_target(topic_id), 0).unwrap();
        prefix.end_at_timestamp(timestamp);
        cluster.commit_fork(describe_fork(name, topic_id, &[(0, prefix)])).unwrap();
    }
    assert_eq!(recover_shard(&mut cluster, &survivor), ["lost"]);
}

#[test]
fn recovery_keeps_a_fork_that_precedes_all_own_records_of_its_ancestor() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
    append_chunks(&mut cluster, &[topic_id], 0..2);
    let survivor = copy_survivor(&mut cluster);
    append_chunks(&mut cluster, &[parent_id], 2..3);
    let fork_id = cluster.create_fork("kept", parent_id, 0..2);
    cluster.create_fork("lost", parent_id, 0..3);
    create_continuous_fork(&mut cluster, "lost-follower", parent_id);
    assert_eq!(recover_shard(&mut cluster, &survivor), ["lost", "lost-follower"]);
    cluster.restart_catalog();
    assert_eq!(cluster.get_target(fork_id).prefixes.get(0).merges[0].record_count, 0);
}

#[test]
fn recovery_limits_a_stopped_ancestor_to_its_stop_offset() {
    for own_record_count in [0, 1] {
        let (mut cluster, topic_id) = Cluster::with_chunks(0);
        let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
        append_chunks(&mut cluster, &[parent_id], 0..own_record_count);
        append_chunks(&mut cluster, &[topic_id], own_record_count..4);
        let stop = ShardCommand::StopForks { topic_id, stop_ids: vec![parent_id] };
        cluster.commit_to_shard(0, &stop);
        append_chunks(&mut cluster, &[topic_id], 4..10);
        let survivor = copy_survivor(&mut cluster);
        append_chunks(&mut cluster, &[parent_id], 10..12);
        cluster.create_fork("kept", parent_id, 0..4);
        let lost_id = cluster.create_fork("lost", parent_id, 0..5);
        create_continuous_fork(&mut cluster, "lost-follower", lost_id);
        assert_eq!(recover_shard(&mut cluster, &survivor), ["lost", "lost-follower"]);
    }
}

#[test]
fn lagging_replica_locates_no_batch_past_the_stop_of_a_fork() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let fork_id = create_continuous_fork(&mut cluster, "fork", topic_id);
    append_chunks(&mut cluster, &[topic_id], 0..4);
    cluster.commit_to_shard(0, &ShardCommand::StopForks { topic_id, stop_ids: vec![fork_id] });
    append_chunks(&mut cluster, &[topic_id], 4..10);
    let follower = copy_survivor(&mut cluster);
    append_chunks(&mut cluster, &[fork_id], 10..12);
    let source = cluster.get_target(fork_id).get_source(0);
    assert!(follower.locate_batches(&source, 3, 1).is_ok());
    for offset in [4, 5] {
        assert!(matches!(follower.locate_batches(&source, offset, 1), Err(ReadError::Unavailable)));
    }
}

/// The topic's first follower stops at offset 2. `depth` continuous forks then follow it to offset 6,
/// where they stop if `is_stopped`. The survivor lacks the own records of the last of them.
fn recover_after_earlier_stop(version: u32, depth: u32, is_stopped: bool) -> Vec<String> {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    cluster.commit(CatalogCommand::RaiseProtocolVersion { version }).unwrap();
    let mut stop_ids = vec![create_continuous_fork(&mut cluster, "first", topic_id)];
    append_chunks(&mut cluster, &[topic_id], 0..2);
    cluster.commit_to_shard(0, &ShardCommand::StopForks { topic_id, stop_ids: stop_ids.clone() });
    let (mut parent_id, names) = (topic_id, (0..depth).map(|index| format!("ancestor-{index}")));
    for name in names.clone() {
        parent_id = create_continuous_fork(&mut cluster, &name, parent_id);
        stop_ids.push(parent_id);
    }
    append_chunks(&mut cluster, &[topic_id], 2..6);
    if is_stopped {
        stop_ids.truncate(2);
        cluster.commit_to_shard(0, &ShardCommand::StopForks { topic_id, stop_ids });
        append_chunks(&mut cluster, &[topic_id], 6..10);
    }
    let survivor = copy_survivor(&mut cluster);
    append_chunks(&mut cluster, &[parent_id], 10..12);
    for (name, end_offset) in [("whole", 6), ("lost", 7)] {
        let fork_id = cluster.create_fork(name, parent_id, 0..end_offset);
        cluster.create_fork(&format!("{name}-severed"), fork_id, 0..end_offset);
        create_continuous_fork(&mut cluster, &format!("{name}-continuous"), fork_id);
    }
    names.for_each(|name| _ = cluster.drop_name(&name));
    cluster.restart_catalog();
    let dropped_names = recover_shard(&mut cluster, &survivor);
    cluster.restart_catalog();
    dropped_names
}

#[test]
fn recovery_applies_only_the_stop_of_the_follower_of_a_fork() {
    for (depth, is_stopped) in (1..=3).flat_map(|depth| [(depth, false), (depth, true)]) {
        assert_eq!(
            recover_after_earlier_stop(5, depth, is_stopped),
            ["lost", "lost-severed", "lost-continuous"],
            "depth {depth}, is_stopped {is_stopped}"
        );
    }
}

#[test]
fn recovery_drops_a_lost_fork_whose_follower_is_unknown() {
    let dropped_names = recover_after_earlier_stop(4, 2, true);
    assert_eq!(dropped_names.iter().filter(|name| name.starts_with("lost")).count(), 3);
}

#[test]
fn rewind_is_refused_until_the_survivor_has_checked_a_new_fork() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let parent_id = create_continuous_fork(&mut cluster, "parent", topic_id);
    append_chunks(&mut cluster, &[topic_id, parent_id], 0..4);
    let survivor = copy_survivor(&mut cluster);
    append_chunks(&mut cluster, &[parent_id], 4..5);
    let rewind = prepare_rewind(&cluster, &survivor);
    cluster.create_fork("whole", parent_id, 0..4);
    cluster.create_fork("lost", parent_id, 0..5);
    assert_eq!(cluster.commit(rewind), Err(CatalogError::Superseded));

    let rewind = prepare_rewind(&cluster, &survivor);
    cluster.create_fork("exact", topic_id, 0..2);
    cluster.commit(rewind).unwrap();
    let is_live = |name| cluster.catalog.get_fork(name).is_some();
    assert_eq!(["whole", "lost", "exact"].map(is_live), [true, false, true]);
}
