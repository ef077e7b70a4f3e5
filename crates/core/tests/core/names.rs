//! Retired names and continued offsets.

use forklog_core::catalog::{
    Branch, CatalogCommand, CatalogError, CatalogResult, NameHistory, NameReuse, NewBranch, NewFork,
};
use forklog_core::shard::{AppendError, ShardCommand};
use forklog_core::{Feature, TopicId};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::{Cluster, build_batch, describe_fork};

impl Cluster {
    pub fn enable_retired_names(&mut self) {
        let version = Feature::RetiredNames.get_version();
        self.commit(CatalogCommand::RaiseProtocolVersion { version }).unwrap();
    }

    /// The branch `test` has a fork `test/INDEX` for each of `parent_ids`.
    fn create_test_branch(
        &mut self,
        parent_ids: &[TopicId],
        name_reuse: NameReuse,
    ) -> CatalogResult {
        let branch = Branch { name: "test".into(), ..Branch::default() };
        let describe = |(index, &id)| describe_fork(&format!("test/{index}"), id, &[]);
        let forks = parent_ids.iter().enumerate().map(describe).collect();
        let branch = NewBranch { branch, lease_ms: -1, forks, name_reuse, ..NewBranch::default() };
        self.commit(CatalogCommand::CreateBranch(Box::new(branch)))
    }

    fn get_name_history(&self, fork_id: TopicId) -> NameHistory {
        self.restarted_catalog.get_fork_by_id(fork_id).unwrap().descriptor.name_history
    }
}

fn create_cluster() -> (Cluster, TopicId) {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    cluster.enable_retired_names();
    (cluster, topic_id)
}

#[test]
fn new_name_has_no_predecessor_after_many_drops() {
    let (mut cluster, topic_id) = create_cluster();
    let names = Vec::from_iter((0..15_000).map(|index| format!("fork-{index}")));
    for name in &names {
        let fork_id = cluster.commit_fork(describe_fork(name, topic_id, &[])).unwrap();
        assert_eq!(cluster.get_name_history(fork_id), NameHistory::New);
        cluster.drop_name(name);
    }
    cluster.restart_catalog();
    for name in &names {
        assert_eq!(
            cluster.commit_fork(describe_fork(name, topic_id, &[])),
            Err(CatalogError::NameRetired)
        );
    }
}

#[test]
fn tombstones_become_retired_names_that_anybody_can_reuse() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    cluster.commit(CatalogCommand::RaiseProtocolVersion { version: 5 }).unwrap();
    cluster.create_fork("fork", topic_id, 0..10);
    let deleted_id = cluster.create_topic("deleted", 1);
    let forks = ["fork", "deleted"].map(|name| describe_fork(name, topic_id, &[]));
    for fork in &forks {
        cluster.drop_name(&fork.name);
    }
    cluster.finish_topic_deletion(deleted_id);
    cluster.restart_catalog();
    for fork in &forks {
        let command = CatalogCommand::CreateFork(Box::new(fork.clone()));
        assert!(cluster.restarted_catalog.reuses_tombstone(&command));
    }
    cluster.enable_retired_names();
    cluster.restart_catalog();
    for fork in forks {
        assert_eq!(cluster.commit_fork(fork.clone()), Err(CatalogError::NameRetired));
        let fork_id = cluster.commit_fork(NewFork { name_reuse: NameReuse::OwnName, ..fork });
        assert_eq!(cluster.get_name_history(fork_id.unwrap()), NameHistory::Reused);
    }
}

#[test]
fn only_a_branch_that_has_existed_retires_its_name() {
    let (mut cluster, topic_id) = create_cluster();
    let result = cluster.create_test_branch(&[topic_id, 999], NameReuse::Refused);
    assert_eq!(result, Err(CatalogError::ParentNotFound));
    let branch_id = cluster.create_test_branch(&[topic_id], NameReuse::Refused).unwrap();
    cluster.commit(CatalogCommand::DropBranch { branch_id }).unwrap();
    cluster.restart_catalog();
    assert_eq!(
        cluster.create_test_branch(&[topic_id], NameReuse::Refused),
        Err(CatalogError::NameRetired)
    );
    let branch_id = cluster.create_test_branch(&[topic_id], NameReuse::OwnName).unwrap();
    assert_eq!(cluster.get_name_history(branch_id + 1), NameHistory::Reused);
    cluster.create_fork("test", topic_id, 0..10);
}

#[test]
fn private_topic_keeps_its_name_and_its_logs_until_it_is_closed() {
    let (mut cluster, topic_id) = create_cluster();
    let branch_id = cluster.create_test_branch(&[topic_id], NameReuse::Refused).ok();
    let fork = Box::new(NewFork { branch_id, ..describe_fork("test/private", 0, &[]) });
    let creation = CatalogCommand::CreatePrivateTopic { fork, partition_count: 1 };
    let fork_id = cluster.commit(creation.clone()).unwrap();
    let target = cluster.get_target(fork_id);
    let append_late = |cluster: &mut Cluster| {
        cluster.append(&target, 0, build_batch(&[0], ProducerStamp::NONE)).unwrap()
    };
    cluster.append_timestamps(fork_id, &[1, 2]);
    cluster.drop_name("test/private");
    let drop_index = cluster.catalog.get_index();
    cluster.restart();
    cluster.collect_garbage();
    assert_eq!(cluster.commit(creation.clone()), Err(CatalogError::BeingDeleted));
    assert_eq!(append_late(&mut cluster).unwrap().base_offset, 2);

    cluster.commit_to_shard(
        target.get_shard_index(0),
        &ShardCommand::CloseFork { fork_id, drop_index },
    );
    cluster.restart();
    assert_eq!(append_late(&mut cluster), Err(AppendError::Dropped));
    cluster.commit(CatalogCommand::FinishForkClosure { fork_id, end_offset: 3 }).unwrap();
    cluster.collect_garbage();
    cluster.restart();
    assert_eq!(cluster.count_chunks(), 1);
    assert_eq!(append_late(&mut cluster), Err(AppendError::StaleCatalog));
    let next_id = cluster.commit(creation).unwrap();
    let contents = cluster.get_contents(&cluster.get_target(next_id), 0).unwrap();
    assert_eq!(contents.start..contents.end, 3..3);
}
