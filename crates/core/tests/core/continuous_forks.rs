//! Continuous forks at sizes that the random model does not reach.

use forklog_core::TopicId;
use forklog_core::shard::{AppendError, MAX_RUN_COUNT};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::{Cluster, build_batch, describe_fork};

pub fn create_continuous_fork(cluster: &mut Cluster, name: &str, parent_id: TopicId) -> TopicId {
    let parent = cluster.get_target(parent_id);
    let shard = &cluster.get_replica(&parent, 0).shard;
    let prefix = shard.get_continuous_prefix(&parent.get_source(0), parent.catalog_index).unwrap();
    cluster.commit_fork(describe_fork(name, parent_id, &[(0, prefix)])).unwrap()
}

#[test]
fn thousands_of_alternations_survive_checkpoints_and_are_searched_by_timestamp() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let fork_id = create_continuous_fork(&mut cluster, "fork", topic_id);
    for timestamp in 0..3000 {
        cluster.append_timestamps([topic_id, fork_id][timestamp as usize % 2], &[timestamp]);
        if timestamp % 700 == 0 {
            cluster.restart();
        }
    }
    cluster.restart();
    assert_eq!(cluster.read_timestamps(fork_id), Vec::from_iter(0..3000));
    let target = cluster.get_target(fork_id);
    let (replica, source) = (cluster.get_replica(&target, 0), target.get_source(0));
    let contents = cluster.get_contents(&target, 0).unwrap();
    for timestamp in [0, 255, 256, 257, 1400, 2999, 3000] {
        let expected = Some(timestamp).filter(|&offset| offset < 3000);
        assert_eq!(replica.find_timestamp(&source, &contents, timestamp), Ok(expected));
        let mut prefix = contents.clone();
        prefix.start_at_timestamp(timestamp);
        replica.shard.tighten_bounds(&source, &mut prefix).unwrap();
        assert_eq!(replica.resolve_prefix(&source, prefix).unwrap().start, timestamp);
    }

    cluster.drop_name("fork");
    cluster.collect_garbage();
    cluster.restart();
    let key_count = cluster.shards[0][0].entries.len();
    assert_eq!(key_count, 2 + cluster.count_chunks(), "the counters, one log and its chunks");
}

#[test]
fn append_to_a_parent_changes_nothing_for_its_idle_forks() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let names = (0..1000).map(|index| format!("fork-{index}"));
    let fork_ids =
        Vec::from_iter(names.map(|name| create_continuous_fork(&mut cluster, &name, topic_id)));
    fork_ids[..500].iter().for_each(|&fork_id| cluster.append_timestamps(fork_id, &[10]));
    cluster.flush();
    let before = cluster.shards[0][0].entries.clone();
    cluster.append_timestamps(topic_id, &[11]);
    cluster.flush();
    let entries = cluster.shards[0][0].entries.iter();
    let changed_count = entries.filter(|(key, value)| before.get(*key) != Some(value)).count();
    assert_eq!(changed_count, 2, "the topic's log and its new chunk");
    assert_eq!(cluster.read_timestamps(fork_ids[0])[9..], [9, 10, 11]);
    assert_eq!(cluster.read_timestamps(fork_ids[999])[9..], [9, 11]);
}

#[test]
fn append_that_needs_a_run_above_the_limit_is_refused() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let fork_id = create_continuous_fork(&mut cluster, "fork", topic_id);
    let [topic, fork] = [topic_id, fork_id].map(|id| cluster.get_target(id));
    let batch = build_batch(&[0], ProducerStamp::NONE);
    let mut append = |target| cluster.append(target, 0, batch.clone()).unwrap().map(drop);
    for _ in 0..MAX_RUN_COUNT {
        assert_eq!((append(&topic), append(&fork)), (Ok(()), Ok(())));
    }
    assert_eq!(append(&fork), Ok(()), "it extends the last run");
    assert_eq!((append(&topic), append(&fork)), (Ok(()), Err(AppendError::TooManyRuns)));
}
