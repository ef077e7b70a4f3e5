//! Creation, appends, retention and drops, in each order.

use forklog_core::catalog::{CatalogCommand, CatalogError, NewFork, TopicConfig};
use forklog_core::shard::{AppendError, ReadError};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::{Cluster, build_batch, describe_fork};

#[test]
fn fork_after_retention_passed_its_point_is_refused() {
    let (mut cluster, topic_id) = Cluster::with_chunks(5);
    let fork = cluster.prepare_fork("fork", topic_id, 0..25);
    cluster.advance_start(topic_id, 0, 30);
    let expected = CatalogError::BelowStart { partition: 0, offset: 25, start_offset: 30 };
    assert_eq!(cluster.commit_fork(fork), Err(expected));
}

#[test]
fn fork_after_retention_passed_its_start_begins_at_the_new_start() {
    let (mut cluster, topic_id) = Cluster::with_chunks(5);
    let fork = cluster.prepare_fork("fork", topic_id, 0..25);
    cluster.advance_start(topic_id, 0, 15);
    cluster.collect_garbage();
    let fork_id = cluster.commit_fork(fork).unwrap();
    assert_eq!(cluster.read_timestamps(fork_id), Vec::from_iter(15..25));
}

#[test]
fn fork_before_retention_stays_whole_and_pins_nothing_newer() {
    let (mut cluster, topic_id) = Cluster::with_chunks(5);
    let fork_id = cluster.create_fork("fork", topic_id, 0..25);
    cluster.advance_start(topic_id, 0, 50);
    cluster.collect_garbage();
    assert_eq!(cluster.read_timestamps(fork_id), Vec::from_iter(0..25));
    assert_eq!(cluster.count_chunks(), 3);
}

#[test]
fn retention_that_saw_an_older_config_is_refused() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let map_version = Some(cluster.catalog.get_map().version);
    let config = TopicConfig { retention_ms: Some(-1), ..TopicConfig::default() };
    let expected = TopicConfig::default();
    cluster.commit(CatalogCommand::AlterTopic { topic_id, expected, config }).unwrap();
    let starts = vec![(cluster.get_target(topic_id).get_source(0).log_id, 10)];
    let result = cluster.commit(CatalogCommand::AdvanceStarts { map_version, starts });
    assert_eq!(result, Err(CatalogError::Conflict));
}

#[test]
fn retention_is_refused_only_after_a_change_of_its_own_topic() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let command = CatalogCommand::ExpireRecords {
        configs: vec![(topic_id, TopicConfig::default())],
        starts: vec![(cluster.get_target(topic_id).get_source(0).log_id, 10)],
    };
    cluster
        .commit(CatalogCommand::AddPartitions {
            topic_id,
            partition_count: 50,
            time_ms: 0,
            expiry_time_ms: None,
        })
        .unwrap();
    cluster.commit(command.clone()).unwrap();
    let config = TopicConfig { retention_ms: Some(-1), ..TopicConfig::default() };
    let expected = TopicConfig::default();
    cluster.commit(CatalogCommand::AlterTopic { topic_id, expected, config }).unwrap();
    assert_eq!(cluster.commit(command), Err(CatalogError::Conflict));
}

#[test]
fn append_before_collection_leaves_no_orphan_tail() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let fork_id = cluster.create_fork("fork", topic_id, 0..10);
    let old_target = cluster.get_target(fork_id);
    cluster.drop_name("fork");
    cluster.collect_garbage();
    let version = cluster.shards[0][0].shard.get_collection_version();
    cluster.append(&old_target, 0, build_batch(&[0], ProducerStamp::NONE)).unwrap().unwrap();
    assert_ne!(cluster.shards[0][0].shard.get_collection_version(), version);
    cluster.collect_garbage();
    assert!(cluster.shards[0][0].shard.get_logs(fork_id).is_empty());
}

#[test]
fn append_after_collection_does_not_recreate_the_tail() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let fork_id = cluster.create_fork("fork", topic_id, 0..10);
    let old_target = cluster.get_target(fork_id);
    cluster.append_timestamps(fork_id, &[100]);
    cluster.drop_name("fork");
    cluster.collect_garbage();
    cluster.restart();
    let result = cluster.append(&old_target, 0, build_batch(&[0], ProducerStamp::NONE));
    assert_eq!(result, Ok(Err(AppendError::StaleCatalog)));
    assert_eq!(cluster.get_contents(&old_target, 0), Err(ReadError::Unavailable));
}

#[test]
fn child_after_its_parent_was_dropped_is_refused() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let parent_id = cluster.create_fork("parent", topic_id, 0..10);
    let child = cluster.prepare_fork("child", parent_id, 0..10);
    cluster.drop_name("parent");
    cluster.create_fork("parent", topic_id, 0..5);
    assert_eq!(cluster.commit_fork(child), Err(CatalogError::ParentNotFound));
}

#[test]
fn child_before_its_ancestors_were_dropped_stays_whole() {
    let (mut cluster, topic_id) = Cluster::with_chunks(2);
    let parent_id = cluster.create_fork("parent", topic_id, 0..2);
    for timestamps in [[100, 101], [102, 103]] {
        cluster.append_timestamps(parent_id, &timestamps);
        cluster.flush();
    }
    let child_id = cluster.create_fork("child", parent_id, 0..3);
    let old_parent = cluster.get_target(parent_id);
    cluster.drop_name("parent");
    cluster.drop_name("events");
    cluster.finish_topic_deletion(topic_id);
    cluster.collect_garbage();
    cluster.restart();
    assert_eq!(cluster.read_timestamps(child_id), [0, 1, 100]);
    assert_eq!(cluster.count_chunks(), 2);
    let result = cluster.append(&old_parent, 0, build_batch(&[0], ProducerStamp::NONE));
    assert_eq!(result, Ok(Err(AppendError::Dropped)));
}

#[test]
fn deleted_topic_keeps_its_name_until_shards_refuse_it() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let old_target = cluster.get_target(topic_id);
    cluster.drop_name("events");
    assert_eq!(cluster.catalog.check_name_is_free("events"), Err(CatalogError::BeingDeleted));
    cluster.finish_topic_deletion(topic_id);
    cluster.collect_garbage();
    cluster.restart();
    assert_ne!(cluster.create_topic("events", 1), topic_id);
    let result = cluster.append(&old_target, 0, build_batch(&[0], ProducerStamp::NONE));
    assert_eq!(result, Ok(Err(AppendError::Dropped)));
}

#[test]
fn reused_name_gets_a_new_id_and_invalidates_caches() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let old_id = cluster.create_fork("fork", topic_id, 0..10);
    let validated_index = cluster.catalog.get_index();
    cluster.drop_name("fork");
    cluster.restart();
    assert!(cluster.create_fork("fork", topic_id, 0..10) > old_id);
    assert!(cluster.catalog.may_have_changed_any_fork_after(validated_index));
    let restored = forklog_core::catalog::Catalog::restore(cluster.catalog_entries.clone());
    assert!(restored.unwrap().may_have_changed_any_fork_after(validated_index));
    let command = CatalogCommand::Drop { name: "fork".to_owned(), expected_id: Some(old_id) };
    assert_eq!(cluster.commit(command), Err(CatalogError::NotFound));
}

#[test]
fn leader_epochs_rise_across_name_reuse_and_continue_the_parent() {
    let mut cluster = Cluster::new();
    // Each topic's shard has its own term.
    let roots = [(cluster.create_topic("a", 1), 50), (cluster.create_topic("b", 1), 1)];
    let mut last_epoch = 0;
    for root_index in [0, 0, 1, 1, 0, 1] {
        let (root_id, term) = roots[root_index];
        let fork = NewFork { highest_term: 50, ..describe_fork("reused", root_id, &[]) };
        let fork_id = cluster.commit_fork(fork).unwrap();
        cluster.commit_fork(describe_fork("child", fork_id, &[])).unwrap();
        let get_epoch = |name| cluster.catalog.get_fork(name).unwrap().descriptor.epoch_base + term;
        assert!(get_epoch("reused") > last_epoch);
        last_epoch = get_epoch("reused");
        assert!(get_epoch("child") >= last_epoch);
        cluster.drop_name("child");
        cluster.drop_name("reused");
        cluster.restart_catalog();
    }
    for _ in 0..2 {
        let topic_id = cluster.create_topic("reused", 1);
        let epoch = cluster.catalog.get_map().get_topic("reused").unwrap().epoch_base + 1;
        assert!(epoch > std::mem::replace(&mut last_epoch, epoch));
        cluster.drop_name("reused");
        cluster.finish_topic_deletion(topic_id);
    }
}

#[test]
fn recovery_of_an_empty_catalog_continues_above_the_ids_of_a_restored_cluster() {
    let mut cluster = Cluster::new();
    cluster.commit(CatalogCommand::RaiseProtocolVersion { version: 5 }).unwrap();
    for term in [1000, 2000, 3000, 4000] {
        let skip =
            forklog_core::membership::TopologyCommand::SkipAbandonedIds { term, random_value: 0 };
        cluster.commit(CatalogCommand::Topology(skip)).unwrap();
    }
    let topic_id = cluster.create_topic("orders", 1);
    let (seen_index, map) = (cluster.catalog.get_index(), cluster.catalog.get_map().clone());
    let mut recovered = Cluster::new();
    recovered.commit(CatalogCommand::SkipLostEntries { seen_index, map }).unwrap();
    assert!(topic_id > 1 << 29 && recovered.catalog.get_last_id() > topic_id);
}

#[test]
fn recovery_from_a_map_with_an_announced_split_records_the_split_once() {
    use forklog_core::membership::TopologyCommand::{FinishSplit, StartSplit};

    let (mut cluster, parent_id) = (Cluster::new(), 0);
    cluster.commit(CatalogCommand::RaiseProtocolVersion { version: 7 }).unwrap();
    cluster.create_topic("orders", 8);
    cluster.commit(CatalogCommand::Topology(StartSplit { parent_id, first_partition: 0 })).unwrap();
    let (seen_index, map) = (cluster.catalog.get_index(), cluster.catalog.get_map());
    let split = map.topology.pending_splits[&parent_id];
    let map = map.with_announced_split(parent_id, split).unwrap().into();
    let mut recovered = Cluster::new();
    recovered.commit(CatalogCommand::SkipLostEntries { seen_index, map }).unwrap();
    recovered.commit(CatalogCommand::Topology(FinishSplit { parent_id, split })).unwrap();
    assert_eq!(recovered.catalog.get_map().shard_table.get_splits(parent_id), [split]);
}

#[test]
fn log_gets_no_epoch_of_a_live_log_or_of_its_predecessor_after_the_ids_wrap() {
    const EPOCH_COUNT: u64 = 1 << 30;
    let mut cluster = Cluster::new();
    cluster.commit(CatalogCommand::RaiseProtocolVersion { version: 5 }).unwrap();
    let topic_id = cluster.create_topic("orders", 1);
    let old_id = cluster.commit_fork(describe_fork("reused", topic_id, &[])).unwrap();
    let skip_ids = |cluster: &mut Cluster, lost_count| {
        let (last_id, map) = (cluster.catalog.get_last_id(), cluster.catalog.get_map().clone());
        let seen_index = cluster.catalog.get_index() + 1 + lost_count;
        cluster.commit(CatalogCommand::SkipLostEntries { seen_index, map }).unwrap();
        cluster.catalog.get_last_id() - last_id
    };
    let margin = skip_ids(&mut Cluster::new(), 0);
    skip_ids(&mut cluster, EPOCH_COUNT - old_id - margin);
    assert_eq!(cluster.catalog.get_last_id(), EPOCH_COUNT);
    cluster.drop_name("reused");
    cluster.restart_catalog();
    for name in ["other", "reused"] {
        let new_id = cluster.commit_fork(describe_fork(name, topic_id, &[])).unwrap();
        assert!(
            ![topic_id, old_id].contains(&(new_id % EPOCH_COUNT)),
            "{name} has the ID {new_id}"
        );
        assert_eq!(cluster.catalog.has_other_name(old_id, name), name == "other");
    }
}
