//! The replicated state, through its checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use forklog_groups::{
    CommittedOffset, GroupCommand, GroupKey, GroupStore, MemberRecord, Membership, PartitionId,
    Scope,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const DAY_MS: i64 = 24 * 60 * 60 * 1000;

fn create_key(group_index: u8) -> GroupKey {
    GroupKey { namespace: String::new(), group_id: format!("group-{group_index}") }
}

fn create_commit(key: GroupKey, topic_id: u64, index: u32, offset: i64) -> GroupCommand {
    let offset = CommittedOffset {
        offset,
        leader_epoch: 1,
        metadata: "m".repeat(offset as usize % 3),
        retention_ms: None,
        is_reset: false,
    };
    GroupCommand::CommitOffsets { key, offsets: vec![(PartitionId { topic_id, index }, offset)] }
}

fn create_membership(key: GroupKey, scope: Scope, has_member: bool) -> GroupCommand {
    let membership = Membership { members: vec![MemberRecord::default()], ..Membership::default() };
    GroupCommand::StoreMembership {
        key,
        scope,
        membership: has_member.then(|| Arc::new(membership)),
        records_history: false,
    }
}

fn update_checkpoint(checkpoint: &mut BTreeMap<Bytes, Bytes>, store: &mut GroupStore) {
    for (key, value) in store.take_changes() {
        match value {
            Some(value) => checkpoint.insert(key, value),
            None => checkpoint.remove(&key),
        };
    }
}

fn generate_command() -> impl Strategy<Value = GroupCommand> {
    (0..13u8, 0..3u8, 0..3u64, 0..2u32, any::<i64>()).prop_map(
        |(kind, group, topic_id, index, offset)| {
            let key = create_key(group);
            let scope = if index == 0 { Scope::Primary } else { Scope::Fork(1) };
            match kind {
                0 => GroupCommand::DeleteGroup { key },
                1 => GroupCommand::DeleteOffsets {
                    key,
                    partitions: vec![PartitionId { topic_id, index }],
                },
                2 => GroupCommand::ExpireGroups,
                11 => GroupCommand::RecordTopicDeletion { topic_id, name: index.to_string() },
                12 => GroupCommand::ClearTopicDeletions { key, names: vec![index.to_string()] },
                3 | 4 => create_membership(key, scope, kind == 3),
                5 | 6 => {
                    let changes =
                        vec![(format!("member-{topic_id}"), (kind == 5).then(Arc::default))];
                    let silences = [(format!("member-{index}"), 7000)].into();
                    match offset % 2 {
                        0 => GroupCommand::StoreConsumers { key, scope, changes, group_epoch: 0 },
                        _ => GroupCommand::StoreConsumersWithSilences {
                            group_epoch: 0,
                            key,
                            scope,
                            changes,
                            silences,
                        },
                    }
                }
                10 => {
                    let (metadata, retention_ms) = (String::new(), Some(offset as u32 % 3 * 1000));
                    let offset = CommittedOffset {
                        offset,
                        leader_epoch: 1,
                        metadata,
                        retention_ms,
                        is_reset: offset % 2 == 0,
                    };
                    let offsets = vec![(PartitionId { topic_id, index }, offset)];
                    GroupCommand::CommitOffsets { key, offsets }
                }
                _ => create_commit(key, topic_id, index, offset),
            }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn checkpoint_restores_an_identical_store(
        steps in prop::collection::vec((generate_command(), 0..30i64, 0..12u64, any::<bool>()), 0..60),
    ) {
        let mut store = GroupStore::default();
        let mut checkpoint = BTreeMap::new();
        for (command, day, dropped_topic_id, is_checkpointed) in steps {
            let encoded_command = forklog_encoding::encode(&command);
            store.apply(forklog_encoding::decode(&encoded_command).unwrap(), day * DAY_MS);
            store.remove_topics(&[dropped_topic_id]);
            if is_checkpointed {
                update_checkpoint(&mut checkpoint, &mut store);
                let (mut forward, mut backward) = (GroupStore::default(), GroupStore::default());
                for (first, last) in checkpoint.iter().zip(checkpoint.iter().rev()) {
                    forward.restore_entry(first.0, first.1.clone()).unwrap();
                    backward.restore_entry(last.0, last.1.clone()).unwrap();
                }
                prop_assert_eq!(&forward, &store);
                prop_assert_eq!(&backward, &store);
            }
        }
        for group_index in 0..3 {
            store.apply(GroupCommand::DeleteGroup { key: create_key(group_index) }, 0);
        }
        update_checkpoint(&mut checkpoint, &mut store);
        prop_assert_eq!(store, GroupStore::default());
        prop_assert!(checkpoint.is_empty());
    }
}

#[test]
fn member_history_outlives_its_group_in_checkpoints_and_snapshots() {
    let (mut store, key) = (GroupStore::default(), create_key(0));
    let (scope, membership) = (Scope::Primary, None);
    store.apply(GroupCommand::StoreMembership { key, scope, membership, records_history: true }, 0);
    assert!(store.get_group(&create_key(0)).is_none());
    for entries in [Vec::from_iter(store.take_changes()), store.encode_all_entries().collect()] {
        let mut restored = GroupStore::default();
        for (key, value) in entries {
            assert_eq!(GroupStore::decode_group_key(&key).unwrap(), None);
            restored.restore_entry(&key, value.unwrap()).unwrap();
        }
        let results = [0, 1].map(|index| restored.may_have_had_members(&create_key(index)));
        assert_eq!(results, [true, false]);
    }
}

#[test]
fn changes_contain_only_the_committed_partition() {
    let mut store = GroupStore::default();
    store.apply(create_membership(create_key(0), Scope::Primary, true), 0);
    (0..100).for_each(|index| store.apply(create_commit(create_key(0), 1, index, 5), 0));
    drop(store.take_changes());
    (6..10).for_each(|offset| store.apply(create_commit(create_key(0), 1, 7, offset), offset));
    assert_eq!(store.take_changes().count(), 1);
    assert_eq!(store.take_changes().count(), 0);
}

#[test]
fn retention_starts_when_the_last_member_leaves() {
    let mut store = GroupStore::default();
    store.apply(create_membership(create_key(0), Scope::Primary, true), 0);
    store.apply(create_commit(create_key(0), 1, 0, 5), 0);
    store.apply(GroupCommand::ExpireGroups, 30 * DAY_MS);
    store.apply(create_membership(create_key(0), Scope::Primary, false), 30 * DAY_MS);
    store.apply(GroupCommand::ExpireGroups, 37 * DAY_MS - 1);
    assert_eq!(store.list_topic_ids(), [1]);
    store.apply(GroupCommand::ExpireGroups, 37 * DAY_MS);
    assert!(store.list_topic_ids().is_empty());
}

#[test]
fn removing_topics_frees_groups_without_offsets() {
    let mut store = GroupStore::default();
    store.apply(create_commit(create_key(0), 1, 0, 5), 0);
    store.apply(create_commit(create_key(0), 2, 0, 5), 0);
    store.remove_topics(&[1, 9]);
    assert_eq!(store.list_topic_ids(), [2]);
    store.remove_topics(&[2]);
    assert!(store.take_changes().all(|(_, value)| value.is_none()));
    assert_eq!(store, GroupStore::default());
}

#[test]
fn truncated_checkpoint_entries_are_rejected() {
    let mut store = GroupStore::default();
    store.apply(create_commit(create_key(0), 1, 0, 5), 0);
    for (key, value) in store.take_changes() {
        assert!(store.restore_entry(&key[..3], value.unwrap()).is_err());
        assert!(store.restore_entry(&key, Bytes::new()).is_err());
    }
}

#[test]
fn checkpoint_keeps_the_epoch_of_a_group_that_is_gone() {
    let (mut store, mut checkpoint) = (GroupStore::default(), BTreeMap::new());
    let (key, scope, changes) = (create_key(0), Scope::Primary, Vec::new());
    store.apply(GroupCommand::StoreConsumers { key, scope, changes, group_epoch: 7 }, 0);
    update_checkpoint(&mut checkpoint, &mut store);
    let mut restored = GroupStore::default();
    for (key, value) in &checkpoint {
        restored.restore_entry(key, value.clone()).unwrap();
    }
    assert_eq!(restored, store);
    assert_ne!(restored, GroupStore::default());
}

#[test]
fn branches_keep_only_their_latest_topic_deletions() {
    let mut store = GroupStore::default();
    let create_key = |topic_id: u64| GroupKey {
        namespace: format!("branch-{topic_id}"),
        group_id: "billing".into(),
    };
    for topic_id in 1..=1030 {
        let (key, scope) = (create_key(topic_id), Scope::Primary);
        let members = vec![MemberRecord { log_ids: vec![topic_id, 0], ..Default::default() }];
        let membership = Some(Arc::new(Membership { members, ..Default::default() }));
        store.apply(
            GroupCommand::StoreMembership {
                key: key.clone(),
                scope,
                membership,
                records_history: false,
            },
            0,
        );
        let (namespace, name) = (key.namespace.clone(), "orders".into());
        store.apply(GroupCommand::RecordBranchTopicDeletion { namespace, topic_id, name }, 0);
        store.apply(
            GroupCommand::StoreMembership { key, scope, membership: None, records_history: false },
            0,
        );
    }
    let kept_ids = (1..=1030).filter(|&id| store.get_group(&create_key(id)).is_some());
    assert!(kept_ids.eq(7..=1030));
}
